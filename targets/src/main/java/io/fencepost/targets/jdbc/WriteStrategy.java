package io.fencepost.targets.jdbc;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.ties.Foresight;
import io.fencepost.targets.jdbc.ties.TyingFields;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;

/** Where a database keeps its values. Its methods run within a transaction that others end. */
public interface WriteStrategy {
  FenceTable fence();

  /** Fails if its options allow no delivery. The updates are then kept, as in an outage. */
  default void requireUsable() throws SQLException {}

  /** Statements that make Fencepost's own tables, if they are missing. The last makes the fence. */
  default List<String> definition() {
    return fence().definition();
  }

  /** Statements that make those tables follow a change to the department's. */
  default List<String> alterations(Connection connection) throws SQLException {
    return List.of();
  }

  /** Whether any delivery is to look for {@link #alterations} first. */
  default boolean mayAwaitAlterations() {
    return false;
  }

  /** Where the tokens of updates that were given up go, if not into the fence. */
  default Optional<FenceTable> givenUpTokens() {
    return Optional.empty();
  }

  /** The statements on those tables that a delivery needs the rights for. */
  default List<String> ownStatements() {
    return fence().statements();
  }

  /** SQL that names all that a delivery itself writes or calls. It is never run. */
  default List<String> writing() {
    return List.of("UPDATE " + fence().name());
  }

  /** Empty if it cannot tell when others change its rows. */
  default Optional<AppliedTable> applied() {
    return Optional.empty();
  }

  /** Empty unless the fence has digests that show those fields. */
  default Optional<Foresight.Notes> notesOn(TyingFields tying) {
    return Optional.empty();
  }

  /** Whether the first update of an imported entity may have to insert its row. */
  default boolean mayLackImportedRows() {
    return false;
  }

  /** Empty unless it maps columns. */
  default Optional<KnownColumns> knownColumns() {
    return Optional.empty();
  }

  /** Brings those up to date, as every delivery does. */
  default void learnColumns(Connection connection) throws SQLException {}

  /** Begins a transaction's work on the data, once the writes' tokens are locked. */
  RowChanges changes(Connection connection, LockedTokens tokens, List<Write> writes)
      throws SQLException;

  /** Sees to it that pages list these entities, which have just got a token without data. */
  default void keepListed(Connection connection, List<String> entities) throws SQLException {}

  /** Which of these entities it is sure never to have delivered a deletion for. */
  default List<String> neverDeleted(Connection connection, List<String> entities)
      throws SQLException {
    return List.of();
  }

  /** Whether a resync may write a deletion for an entity that has no token. */
  default boolean deletesStrangers() {
    return true;
  }

  List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException;

  /** At the very start of a transaction that only reads. */
  default void beginReading(Connection connection) throws SQLException {}

  /** One that finds nothing, in the tables beyond the fence that values are read from. */
  default Optional<Step> queryOfValues() {
    return Optional.empty();
  }

  /** See {@link io.fencepost.targets.Target#ownKeys}. */
  default List<String> ownKeys(Connection connection, String after, int most) throws SQLException {
    return List.of();
  }

  /** See {@link io.fencepost.targets.Target#landmarks}. */
  default List<String> landmarks(Connection connection, String after, int apart, int most)
      throws SQLException {
    return List.of();
  }

  /** Fails if going on from the end of a page could skip rows. */
  default void requireOneOrder(Connection connection) throws SQLException {}

  List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException;

  /** Tests what lies beyond the fence table, which may not exist yet. */
  default List<Finding> check(Connection connection) throws SQLException {
    return List.of();
  }

  default List<String> columnsInUse(Connection connection, List<String> columns)
      throws SQLException {
    return List.of();
  }

  default String placeOfRows(Connection connection) throws SQLException {
    return "";
  }

  /** Judged by the first rows alone. */
  default boolean hasUnfencedRows(Connection connection, boolean hasFence) throws SQLException {
    return hasFence
        && page(connection, "", 1_000, false).stream().anyMatch(row -> row.getToken() == 0);
  }

  /** Whether what is held cannot have come from that part, under this or an earlier mapping. */
  default boolean contradicts(ByteString part, ByteString held) {
    return !matches(part, held);
  }

  default boolean matches(ByteString part, ByteString held) {
    return part.equals(held);
  }

  /** See {@link io.fencepost.targets.Target#spelledAs}. */
  default ByteString spelledAs(ByteString part, ByteString held) {
    return held;
  }
}
