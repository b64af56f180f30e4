package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;

/** What one transaction finds in a database's data, and does to it. */
public interface RowChanges {
  /** The entities with a write that their data may stop. */
  Set<String> doubted();

  /** It need only be right for an entity with a first write, and without a token. */
  boolean hasRow(String entity);

  /** Those of the repeats that are known to have been applied, whatever their rows hold now. */
  default Set<Write> onceApplied(Set<Write> repeats) throws SQLException {
    return Set.of();
  }

  /** The answer to a write that has passed the fence, if it may not go on. */
  default Optional<Answer> refusal(Write write, long heldToken) {
    return Optional.empty();
  }

  /**
   * Tells whether a write's part has those fields as its entity had them when the transaction
   * began. Without a row they are null. Empty if only {@link WriteStrategy#read} can tell.
   */
  default Optional<Predicate<Write>> keeping(List<JsonPointer> fields) {
    return Optional.empty();
  }

  /** The table in which one statement can write several entities, if there is one. As quoted. */
  default Optional<String> table() {
    return Optional.empty();
  }

  /** Whether a part goes into further tables, whose writes nobody counts. */
  default boolean hasChildTables() {
    return false;
  }

  /** How many rows of that table it has written, as of the answers so far. */
  default long rowsWritten() {
    return 0;
  }

  /**
   * Fails as {@link Entangled}, now or when the answers come, unless the data that these writes
   * were judged by has been changed only by their own entities' earlier parts.
   */
  void requireUnchanged(List<Write> writes) throws SQLException;

  /**
   * For a {@link Lean} transaction. From now on, a row may be read back only before its entity's
   * next write, or by {@link #readBackTheRest}.
   *
   * @param isCounted whether the caller will learn if anything else has written the {@link #table}
   */
  default void putOffReading(boolean isCounted) {}

  default void readBackTheRest() throws SQLException {}

  /**
   * What {@link #finish} will give for that write, if its row keeps each field as it is spelled.
   */
  default Optional<Applied> foresee(Write write) {
    return Optional.empty();
  }

  /** Queues the change of the data, and its reading back. No entity comes twice. */
  void write(List<Write> withData) throws SQLException;

  /** Queues a check that each row still holds what was last written to it. */
  default void readBackAgain() throws SQLException {}

  /**
   * After the last write, where rows were judged without being locked. Fails as in a deadlock if
   * another has committed a change to one since.
   */
  default void requireNoneChangedMeanwhile() throws SQLException {}

  /**
   * After the last write. Returns what is to be noted of each entity, if anything is.
   *
   * @param passed the writes that have advanced their tokens, each entity's in order
   */
  SortedMap<String, Applied> finish(List<Write> passed) throws SQLException;
}
