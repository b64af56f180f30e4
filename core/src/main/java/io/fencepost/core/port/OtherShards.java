package io.fencepost.core.port;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/**
 * The way to the other shards' leaders, for a database that needs updates in the order of commits.
 * No update's safety rests on it.
 */
public interface OtherShards {
  /** A call that takes longer is answered as unavailable. */
  int CALL_MILLIS = 2_000;

  /** It may be wrong, and jump. */
  long wallMicros();

  CommitClock commitClock();

  /** Of the shards that this node has heard of. */
  List<Long> firstHashes();

  /** What all of this node's shards have lately offered that database, if the node counts it. */
  default double writesPerSecondHere(Database database) {
    return 0;
  }

  /** The highest token of those writes whose commit by this node has had no answer, or 0. */
  default long unansweredHere(Database database, List<Write> writes) {
    return 0;
  }

  /** What a reign shares with the others on this node. By default it has all to itself. */
  default Commons commons() {
    return new Commons();
  }

  /** Exactly one reply follows. */
  void call(MergeCall call, Consumer<MergeReply> replied);

  /** For a shard that has all the keys. */
  static OtherShards none(LongSupplier wallMillis) {
    CommitClock clock = CommitClock.alone(() -> wallMillis.getAsLong() * 1_000);
    return new OtherShards() {
      @Override
      public CommitClock commitClock() {
        return clock;
      }

      @Override
      public long wallMicros() {
        return wallMillis.getAsLong() * 1_000;
      }

      @Override
      public List<Long> firstHashes() {
        return List.of();
      }

      @Override
      public void call(MergeCall call, Consumer<MergeReply> replied) {
        replied.accept(MergeReply.getDefaultInstance());
      }
    };
  }
}
