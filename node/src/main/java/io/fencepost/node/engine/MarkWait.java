package io.fencepost.node.engine;

import com.google.protobuf.ByteString;
import io.fencepost.node.loop.Duty;
import io.fencepost.node.loop.Stage;
import io.fencepost.raft.Doubt;
import io.fencepost.raft.Glance;
import io.fencepost.raft.Position;
import java.util.concurrent.TimeUnit;

/**
 * Holds a replica back, when most of its group may have old disks, until the best log among them
 * reaches the databases' marks. The furthest mark then becomes a floor that nothing lowers. It also
 * takes the glances of a replica that was merely away.
 */
final class MarkWait {
  private static final long LOOK_AGAIN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

  private final ReplicaHost host;
  private final Duty looking;
  private long glancedNanos;

  MarkWait(ReplicaHost host) {
    this.host = host;
    looking = host.duty(Stage.SYNCS, this::look);
  }

  void begin() {
    looking.wake();
  }

  ByteString witnesses() {
    LogListener listener = host.feed.listener();
    return listener == null ? ByteString.EMPTY : listener.witnesses();
  }

  void beginGlance() {
    glancedNanos = System.nanoTime();
  }

  Glance glanceAt(Position last, boolean isBest) {
    LogListener listener = host.feed.listener();
    return listener == null ? Glance.UNFINISHED : listener.glanceAt(last, isBest, glancedNanos);
  }

  private void look() {
    Doubt doubt = host.replica.doubt();
    if (doubt == null) {
      return;
    }
    LogListener listener = host.feed.listener();
    if (listener != null && listener.databasesAllow(doubt)) {
      host.now(raft -> raft.marked(listener.furthestMark()));
    } else {
      looking.wakeIn(LOOK_AGAIN_NANOS);
    }
  }
}
