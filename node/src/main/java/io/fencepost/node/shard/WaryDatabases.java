package io.fencepost.node.shard;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Databases;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * Keeps a leader that wakes from a freeze away from the databases until it is confirmed. One of
 * them may have been paused meanwhile, and then restored without the mark of that pause.
 *
 * @param onceConfirmed never runs its task if the reign is over, when no answer is awaited either
 */
record WaryDatabases(Databases real, BooleanSupplier isInTouch, Consumer<Runnable> onceConfirmed)
    implements Databases {
  private static final long TRUST_NANOS = 1_000_000_000L;

  /** For a call that is let through now, and may be overtaken by a freeze. */
  static BooleanSupplier mayLeadFromNow(BooleanSupplier isInTouch, LongSupplier nanoClock) {
    long sentNanos = nanoClock.getAsLong();
    return () -> nanoClock.getAsLong() - sentNanos < TRUST_NANOS || isInTouch.getAsBoolean();
  }

  @Override
  public void offer(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    send(() -> real.offer(database, writes, answered, failed));
  }

  @Override
  public void offerWithOthers(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    send(() -> real.offerWithOthers(database, writes, answered, failed));
  }

  /** A read may stamp a fence. */
  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    send(() -> real.read(database, entities, withValues, answered, failed));
  }

  @Override
  public void mayHaveHad(
      Database database,
      List<AskedKey> keys,
      Consumer<List<Boolean>> answered,
      Consumer<String> failed) {
    send(() -> real.mayHaveHad(database, keys, answered, failed));
  }

  @Override
  public void epoch(
      Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
    real.epoch(database, answered, failed);
  }

  @Override
  public void followAddress(Database database) {
    real.followAddress(database);
  }

  @Override
  public Optional<String> objectionTo(Database database, ByteString part) {
    return real.objectionTo(database, part);
  }

  @Override
  public boolean matches(Database database, ByteString part, ByteString held) {
    return real.matches(database, part, held);
  }

  @Override
  public ByteString spelledAs(Database database, ByteString part, ByteString held) {
    return real.spelledAs(database, part, held);
  }

  private void send(Runnable call) {
    if (isInTouch.getAsBoolean()) {
      call.run();
    } else {
      onceConfirmed.accept(call);
    }
  }
}
