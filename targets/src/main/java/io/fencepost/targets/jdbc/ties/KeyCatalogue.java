package io.fencepost.targets.jdbc.ties;

import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** What a server says of its tables' keys, and of the programs that may write those tables. */
public interface KeyCatalogue {
  /**
   * Without quotes.
   *
   * @param schema empty if it was left out
   */
  record Name(String schema, String name) {}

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
  }

  /**
   * @param columns in lower case, and in the order in which an insert takes them
   * @param programs all that a write sets off: triggers, rules, defaults, checks and policies
   * @param view its query if it is one, which is "" if the account may not read it
   * @param outlines for it and each of its partitions, a text that changes with the keys, triggers
   *     and rules. Only {@link #askWritten} needs them
   */
  record Table(
      Name name,
      List<String> columns,
      List<Key> keys,
      List<Routine> programs,
      Optional<String> view,
      Map<Name, String> outlines) {
    public Table(
        Name name,
        List<String> columns,
        List<Key> keys,
        List<Routine> programs,
        Optional<String> view) {
      this(name, columns, keys, programs, view, Map.of());
    }

    Table withoutPrograms() {
      return new Table(name, columns, keys, List.of(), view, outlines);
    }
  }

  /**
   * @param body empty if the account may not read it, or if it is not SQL
   * @param mayAlterRow not if it is known to be a trigger whose result the server ignores
   */
  record Routine(Name name, List<String> parameters, String body, boolean mayAlterRow) {
    /** How a row policy's name begins. A query sets that off too. */
    public static final String POLICY = "the policy ";

    public Routine(Name name, List<String> parameters, String body) {
      this(name, parameters, body, true);
    }

    boolean isPolicy() {
      return name.name().startsWith(POLICY);
    }
  }

  interface WrittenCheck {
    void check(Map<Name, String> outlines) throws SQLException;
  }

  /**
   * Every table that the name may stand for.
   *
   * @param home the schema of the program in which the name stands, or empty for a statement
   */
  List<Table> tables(Connection connection, Name name, String home) throws SQLException;

  /** The same for those of the department's routines that can touch tables. */
  List<Routine> routines(Connection connection, List<Name> names, String home) throws SQLException;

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

  /** Whether a program can use a table that {@link #tables} does not give. */
  default boolean mayHideTables() {
    return false;
  }

  /** If not, a foreign key may lead to or from a table of which nothing is told. */
  default boolean showsAllKeys(Connection connection) throws SQLException {
    return true;
  }

  /** Whether that routine, trigger or view can call one that {@link #routines} does not give. */
  default boolean mayCallUnseen(Connection connection, Name program) throws SQLException {
    return false;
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

  /** Whether a row of those tables is being waited for, while none of them is locked as a whole. */
  default boolean hasQueueForRow(Connection connection, Set<String> tables) throws SQLException {
    return false;
  }
}
