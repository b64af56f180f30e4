package io.fencepost.targets.jdbc.ties;

import com.fasterxml.jackson.core.JsonPointer;
import io.fencepost.protocol.ColumnMapping;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.MappedList;
import io.fencepost.protocol.Write;
import io.fencepost.targets.DatabaseSpec;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.FailureKind;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.FlatFields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A database's {@link Ties}, looked up anew now and then, and whenever something has gone wrong.
 * Its threads share it, and may race.
 */
public final class KnownTies {
  private static final long VALID_NANOS = 10_000_000_000L;

  /** True conflicts keep coming, and must not have the catalogue searched each time. */
  private static final long TRUSTED_NANOS = 1_000_000_000L;

  private static final long RENEWED_AHEAD_NANOS = 1_500_000_000L;

  private record Known(Ties ties, long sinceNanos, AtomicBoolean isClaimed) {}

  private final Dialect dialect;
  private final KeyCatalogue catalogue;
  private final Backstop backstop;
  private final Deferral deferral;
  private final List<OwnTable> own = new ArrayList<>();
  private final JdbcOptions options;
  private final Declarations declarations;
  private volatile @Nullable Known known;
  private volatile long busyNanos = System.nanoTime();
  private volatile String whyOrdered = "";

  public KnownTies(Dialect dialect, JdbcOptions options) {
    this.dialect = dialect;
    catalogue = dialect.inspector().keys();
    backstop = new Backstop(catalogue, DatabaseSpec.fenceTable(options));
    deferral = new Deferral(catalogue);
    own.add(OwnTable.of(DatabaseSpec.fenceTable(options), "entity", Set.of()));
    if (options.hasColumns()) {
      ColumnMapping mapping = options.getColumns();
      own.add(
          OwnTable.of(mapping.getTable(), mapping.getKeyColumn(), mapping.getFieldsMap().keySet()));
      MappedList.allOf(mapping).forEach(list -> own.add(OwnTable.of(list)));
    }
    this.options = options;
    declarations = new Declarations(options);
  }

  /** As of the last search, which a delivery made. Empty if the database is not ordered. */
  public String whyOrdered() {
    return whyOrdered;
  }

  /**
   * As {@link #get}. Several writes after a quiet spell may begin a backlog, and the tables may
   * have been altered in that pause or outage.
   */
  public Ties forBatch(Connection connection, int writes) throws SQLException {
    if (writes > 1) {
      if (System.nanoTime() - busyNanos > TRUSTED_NANOS) {
        forget();
      }
      busyNanos = System.nanoTime();
    }
    return get(connection);
  }

  /** Whether they are about to lapse. It says so once, to whoever is to {@link #renew} them. */
  public boolean claimRenewal() {
    Known last = known;
    return last != null
        && System.nanoTime() - last.sinceNanos > VALID_NANOS - RENEWED_AHEAD_NANOS
        && last.isClaimed.compareAndSet(false, true);
  }

  /** It is called between transactions, and leaves none open. */
  Ties get(Connection connection) throws SQLException {
    Known last = known;
    return last == null || System.nanoTime() - last.sinceNanos > VALID_NANOS
        ? renew(connection, Map.of())
        : last.ties;
  }

  /**
   * As {@link #get}, by a new search.
   *
   * @param unforeseen as {@link Backstop#unforeseenBy} gives it
   */
  public Ties renew(Connection connection, Map<Name, String> unforeseen) throws SQLException {
    Ties ties = search(connection, unforeseen);
    connection.rollback();
    known = new Known(ties, System.nanoTime(), new AtomicBoolean());
    whyOrdered = ties.why();
    return ties;
  }

  /** Whether the operator has said that the department's code ties nothing, but for exceptions. */
  public boolean isCodeDeclared() {
    return declarations.coverCode();
  }

  public Backstop backstop() {
    return backstop;
  }

  public Deferral deferral() {
    return deferral;
  }

  /** If so, a time-out that names no row was in that queue, whatever other table is locked. */
  public boolean hasQueueForRow(Connection connection, Ties ties) throws SQLException {
    return catalogue.hasQueueForRow(connection, backstop.namesOfWritten(ties));
  }

  /** What is tied, what that costs, and the declarations that would lift it. */
  public List<Finding> check(Connection connection) throws SQLException {
    Ties ties = search(connection, Map.of());
    return new Advice(ties, options, this::tyingFields).findings();
  }

  /** A catalogue that is kept from this account stops no delivery. */
  private Ties search(Connection connection, Map<Name, String> unforeseen) throws SQLException {
    try {
      Ties found =
          backstop.complete(
              new KeySearch(catalogue, connection, declarations, own).run(), unforeseen);
      return isCodeDeclared() ? found.withoutDoubts() : found;
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      return Ties.UNKNOWN;
    }
  }

  /** Empty if any update may be tied to any other. */
  public Optional<TyingFields> tyingFields(Ties ties) {
    return ties.tyingColumns()
        .filter(
            columns ->
                ties.doubts().isEmpty()
                    && (!options.hasStatements() || declarations.haveExceptions()))
        .flatMap(columns -> TyingFields.of(columns, options));
  }

  /** The entities whose keys a part has in the columns of foreign keys. It is only a hint. */
  public Function<Write, List<String>> referredToBy(Ties ties) {
    ColumnMapping mapping = options.getColumns();
    List<JsonPointer> fields = new ArrayList<>();
    mapping
        .getFieldsMap()
        .forEach(
            (column, field) -> {
              if (ties.between().stream()
                  .filter(key -> key.parent() != null)
                  .anyMatch(key -> key.columns().stream().anyMatch(column::equalsIgnoreCase))) {
                fields.add(Fields.pointer(field));
              }
            });
    return write -> {
      try {
        return FlatFields.of(write.getValue().toStringUtf8(), fields).stream()
            .filter(key -> !key.isNull())
            .map(key -> mapping.getKeyPrefix() + key.asText())
            .toList();
      } catch (RejectedValue unreadable) {
        return List.of();
      }
    };
  }

  /** The tables may be others by the time that the database is back. */
  public void forget() {
    known = null;
  }

  /** Returns whether a key refused the write. That key may be a new one. */
  public boolean noteIfConflict(SQLException rejection) {
    Known last = known;
    boolean isConflict = catalogue.isConflict(rejection);
    if (isConflict && last != null && System.nanoTime() - last.sinceNanos > TRUSTED_NANOS) {
      forget();
    }
    return isConflict;
  }
}
