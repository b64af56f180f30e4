package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** The rows of one transaction, for a way of writing that can tell when others change them. */
public interface LockedRows {
  /** An entity's row, or the lack of one. It is valid only while it is being visited. */
  interface Found extends Baseline.Seen {
    /** What the digest would be if the row held that part. Equal cells mean equal values. */
    RowDigest digestWith(ByteString part) throws SQLException;

    /** The places of the columns that {@linkplain ValueForm#holdsLettersOf hold its letters}. */
    default List<Integer> holdingLettersOf(ByteString part) {
      return List.of();
    }
  }

  /** It is told as the answers come, and so must not use the connection. */
  interface Listener {
    void found(String entity, RowDigest row) throws SQLException;
  }

  interface Visitor {
    void visit(String entity, Found row) throws SQLException;
  }

  /**
   * Visits each entity. Locking keeps others from changing its row until the transaction ends. A
   * row that is inserted after this is neither replaced nor deleted.
   */
  void visit(List<String> entities, boolean locking, Visitor visitor) throws SQLException;

  /** Queues a plain reading of each entity's row. */
  void readAgain(List<String> entities, Listener listener) throws SQLException;

  /**
   * Queues the change of rows that were locked. No entity comes twice, and {@link #readBack} must
   * come before its next write.
   *
   * @param spared the places of the columns that a write is to leave as they are
   */
  void write(List<Write> writes, Function<Write, Set<Integer>> spared) throws SQLException;

  /** Queues the check that each of these writes has left what it should. */
  void readBack(List<Write> written) throws SQLException;

  /** Whether the first change of a row fails as a surprise, unless that is as it was locked. */
  default boolean demandsRowsAsLocked() {
    return false;
  }

  /**
   * The entity's next write comes without a new reading of its row. It must fail as a surprise
   * rather than replace a child row that has changed since it was locked.
   */
  default void doubt(String entity) {}

  /** See {@link RowChanges#hasChildTables}. */
  default boolean hasChildTables() {
    return false;
  }

  /** See {@link RowChanges#keeping}. */
  default Optional<BiPredicate<Write, RowDigest>> keeping(List<JsonPointer> fields) {
    return fields.isEmpty() ? Optional.of((write, found) -> true) : Optional.empty();
  }

  /** See {@link RowChanges#foresee}. */
  default Optional<RowDigest> foresee(Write write) {
    return Optional.empty();
  }

  /** As of the answers so far. Null if it has not been written. */
  @Nullable RowDigest asReadBack(String entity);

  /** See {@link RowChanges#readBackAgain}. */
  void readBackAgain() throws SQLException;

  /** See {@link RowChanges#rowsWritten}. */
  long rowsWritten();

  /** Awaits the answers to all that was queued. */
  void finish() throws SQLException;

  /** As quoted. */
  String table();

  String nameOfColumn(int place);

  /** Whether its values are being brought into the parts. */
  default boolean isBeingAdopted(int place) {
    return false;
  }
}
