package io.fencepost.targets.jdbc.ties;

import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a server says of its tables' keys, and which code a write to them runs. */
public interface KeyCatalogue {
  /**
   * Without quotes.
   *
   * @param schema empty if it was left out
   */
  record Name(String schema, String name) {
    /** Takes it as the options spell it. */
    public static Name parse(String table) {
      int dot = table.indexOf('.');
      return new Name(table.substring(0, Math.max(dot, 0)), table.substring(dot + 1));
    }
  }

  /**
   * A unique, exclusion or foreign key. Its columns are in lower case.
   *
   * @param parent what a foreign key refers to, and null for the others
   * @param drawn those of its columns for which the server draws a new value, unless one is given
   * @param cascades whether a change of the parent's row changes or deletes this table's. Without a
   *     parent, it marks one of the {@link #otherIndexes}
   * @param deferrable its name for {@code SET CONSTRAINTS}, or empty if it cannot be deferred
   * @param reads all the columns that decide it, those of its expressions and its condition too. It
   *     has {@link #ANY_ROW} if even a row of nulls can be in another's way
   */
  record Key(
      Name table,
      String name,
      List<String> columns,
      @Nullable Name parent,
      List<String> parentColumns,
      List<String> drawn,
      boolean cascades,
      String deferrable,
      List<String> reads) {
    /** PostgreSQL's name for a row's address, which no other column can have there. */
    static final String ANY_ROW = "ctid";

    static List<String> deferrableAmong(Collection<Key> keys) {
      return keys.stream().map(Key::deferrable).filter(it -> !it.isEmpty()).toList();
    }
  }

  /**
   * @param code names all of the department's that a write runs: triggers, rules, policies, the
   *     functions of defaults and checks, and the table itself if it is a view
   * @param outlines for it and each of its partitions, a text that changes with the keys and the
   *     code. Only {@link #askWritten} needs them
   */
  record Table(Name name, List<Key> keys, List<String> code, Map<Name, String> outlines) {}

  interface WrittenCheck {
    void check(Map<Name, String> outlines) throws SQLException;
  }

  /** Every table that the name may stand for. */
  List<Table> tables(Connection connection, Name name) throws SQLException;

  /** The foreign keys that refer to the table, unless {@link #tables} gives those too. */
  default List<Key> keysTo(Connection connection, Name parent) throws SQLException {
    return List.of();
  }

  default boolean cascadesFireTriggers() {
    return true;
  }

  /** Its indexes that are not unique, where a foreign key may refer to such a one. */
  default List<Key> otherIndexes(Connection connection, Name table) throws SQLException {
    return List.of();
  }

  /** If not, a foreign key may lead to or from a table of which nothing is told. */
  default boolean showsAllKeys(Connection connection) throws SQLException {
    return true;
  }

  /** Whether a key refused the write, because of another row. */
  boolean isConflict(SQLException rejection);

  /**
   * Gives the check the outline of each table that the transaction has written so far, if the
   * server can tell.
   */
  default Optional<Step> askWritten(WrittenCheck check) {
    return Optional.empty();
  }

  /** The table whose unique or exclusion key refused a write. */
  default Optional<Name> tableOfDuplicate(SQLException failure) {
    return Optional.empty();
  }

  /** The table whose key of any kind refused a write, where keys can be deferred. */
  default Optional<Name> tableOfConflict(SQLException failure) {
    return Optional.empty();
  }

  /** Whether a row of those tables is being waited for, while none of them is locked as a whole. */
  default boolean hasQueueForRow(Connection connection, Set<String> tables) throws SQLException {
    return false;
  }
}
