package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;

/** The rows of one transaction, for a way of writing that can tell when others change them. */
interface LockedRows {
  /** An entity's row, or the lack of one. It is valid only while it is being visited. */
  interface Found extends Baseline.Seen {
    /** What the digest would be if the row held that part. Equal cells mean equal values. */
    RowDigest digestWith(ByteString part) throws SQLException;

    /** The places of the columns that {@linkplain ValueForm#holdsLettersOf hold its letters}. */
    default List<Integer> holdingLettersOf(ByteString part) {
      return List.of();
    }
  }

  interface Visitor {
    void visit(String entity, Found row) throws SQLException;
  }

  /**
   * Visits each entity. Locking keeps others from changing its row until the transaction ends. A
   * row that is inserted after this is neither replaced nor deleted.
   */
  void visit(List<String> entities, boolean locking, Visitor visitor) throws SQLException;

  /**
   * Changes the rows of entities that were locked, each in the order of its writes.
   *
   * @param spared the places of the columns that a write is to leave as they are
   */
  void write(List<Write> writes, Function<Write, Set<Integer>> spared) throws SQLException;

  /**
   * Takes all that was written, after the last of it. Returns those entities' rows, as read back.
   */
  Map<String, RowDigest> finish(List<Write> writes) throws SQLException;

  String nameOfColumn(int place);

  /** Whether its values are being brought into the parts. */
  default boolean isBeingAdopted(int place) {
    return false;
  }
}
