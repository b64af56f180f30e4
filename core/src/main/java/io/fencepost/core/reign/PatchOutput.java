package io.fencepost.core.reign;

import io.fencepost.core.patch.PatchTurn;
import io.fencepost.core.port.Commons.Share;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Bounds the parts that patches have made and the log has not yet taken. A patch of a few bytes can
 * make megabytes, and thousands may be with the workers by the time that the log is seen to be
 * full. So the worker itself looks, and a turn for which there is no room waits with its lock.
 */
final class PatchOutput {
  private static final int MAX_BYTES = 32 << 20;
  private static final int LEAST_BYTES = 2 << 20;
  private static final int RESUMED_AT_ONCE = 8;

  private final AtomicLong bytes = new AtomicLong();
  private final ArrayDeque<Runnable> putOff = new ArrayDeque<>();
  private final Share share;

  PatchOutput(Share share) {
    this.share = share;
  }

  /** For a worker. Empty if the turn has to wait. */
  Optional<PatchTurn> runIfRoom(Supplier<PatchTurn> turn) {
    if (!hasRoom()) {
      return Optional.empty();
    }
    PatchTurn outcome = turn.get();
    bytes.addAndGet(outcome.bytes());
    return Optional.of(outcome);
  }

  /** It has been replayed, or thrown away. */
  void release(PatchTurn outcome) {
    bytes.addAndGet(-outcome.bytes());
  }

  private boolean hasRoom() {
    return bytes.get() < share.of(MAX_BYTES, LEAST_BYTES);
  }

  void putOff(Runnable turn) {
    putOff.add(turn);
  }

  void resume() {
    for (int n = 0; n < RESUMED_AT_ONCE && !putOff.isEmpty() && hasRoom(); n++) {
      putOff.removeFirst().run();
    }
  }
}
