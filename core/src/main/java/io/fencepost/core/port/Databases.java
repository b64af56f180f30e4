package io.fencepost.core.port;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ServerEpoch;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/** The way to the department databases. */
public interface Databases {
  /**
   * Offers the writes in order. Within a bounded time exactly one callback follows: an answer for
   * each write, or why the database could not be reached.
   */
  void offer(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed);

  /** The same for writes that have had no trouble, and so may share a call with other shards'. */
  default void offerWithOthers(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    offer(database, writes, answered, failed);
  }

  /**
   * For writes that are lent to a merger, whose own shard's mark says nothing of them. Exactly one
   * callback follows, and {@code marked} perhaps at once.
   */
  default void onceMarked(
      Database database, List<Write> writes, Runnable marked, Consumer<String> failed) {
    marked.run();
  }

  /**
   * As for an offer, with what the database has committed for each entity, in order. While its rows
   * are compared after a restore or an override, they include the runs of updates that it has lost.
   */
  void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed);

  /**
   * Likewise, with whether it may have applied an update under each key. A database that cannot
   * tell says that it may have.
   */
  default void mayHaveHad(
      Database database,
      List<AskedKey> keys,
      Consumer<List<Boolean>> answered,
      Consumer<String> failed) {
    failed.accept("It cannot be asked about keys.");
  }

  /**
   * Likewise, with which server it has been within the last second, if it can prove a fail-over.
   */
  default void epoch(
      Database database, Consumer<Optional<ServerEpoch>> answered, Consumer<String> failed) {
    answered.accept(Optional.empty());
  }

  /**
   * Later calls go to whichever server its address leads to now. Otherwise one that has been
   * replaced may go on answering some, on the connections that it has.
   */
  default void followAddress(Database database) {}

  /** Why the database is sure to reject that part, as far as is known now. It is for workers. */
  default Optional<String> objectionTo(Database database, ByteString part) {
    return Optional.empty();
  }

  /** Whether a value that was read is what writing that part leaves. It is for workers. */
  default boolean matches(Database database, ByteString part, ByteString held) {
    return part.equals(held);
  }

  /** The value that was read, with the key of each child row spelled as that part has it. */
  default ByteString spelledAs(Database database, ByteString part, ByteString held) {
    return held;
  }
}
