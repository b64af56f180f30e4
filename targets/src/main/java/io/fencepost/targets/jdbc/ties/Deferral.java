package io.fencepost.targets.jdbc.ties;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * Which keys a transaction checks only at its end, so that two entities can swap their values. Code
 * may write any table, and may have a handler that must hear of a key at once. So where code runs,
 * a table's keys are deferred only after one of them has refused an update unhandled, and only for
 * refused updates that are tried together. A database's threads share it.
 */
public final class Deferral {
  private static final Duration VALID = Duration.ofSeconds(10);

  private final KeyCatalogue catalogue;

  /** The deferrable keys of each table that has refused an update lately. */
  private final Cache<Name, List<String>> refusing =
      CacheBuilder.newBuilder().expireAfterWrite(VALID).build();

  Deferral(KeyCatalogue catalogue) {
    this.catalogue = catalogue;
  }

  /** It is called between transactions, and leaves none open. */
  public void noteConflict(Connection connection, SQLException refusal) throws SQLException {
    Name name = catalogue.tableOfConflict(refusal).orElse(null);
    if (name == null || refusing.getIfPresent(name) != null) {
      return;
    }
    List<String> deferrable = new ArrayList<>();
    try {
      catalogue
          .tables(connection, name)
          .forEach(table -> deferrable.addAll(Key.deferrableAmong(table.keys())));
    } catch (SQLException unreadable) {
      // Then none is deferred. A connection that is lost fails in the rollback.
    }
    connection.rollback();
    refusing.put(name, deferrable);
  }

  /** Whether updates that a key has refused singly might pass together. */
  public boolean mayHelp(Ties ties) {
    return !keysOf(ties, /* areTriedTogether= */ true).isEmpty();
  }

  /** For the present transaction. Triggers are left as they are. */
  public void begin(Connection connection, Ties ties, boolean areTriedTogether)
      throws SQLException {
    Set<String> keys = keysOf(ties, areTriedTogether);
    if (!keys.isEmpty()) {
      Sql.run(connection, "SET CONSTRAINTS " + String.join(", ", keys) + " DEFERRED");
    }
  }

  private Set<String> keysOf(Ties ties, boolean areTriedTogether) {
    Set<String> keys = new LinkedHashSet<>(ties.deferrable());
    if (areTriedTogether) {
      refusing.asMap().values().forEach(keys::addAll);
    }
    return keys;
  }
}
