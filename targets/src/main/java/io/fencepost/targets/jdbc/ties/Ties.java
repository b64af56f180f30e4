package io.fencepost.targets.jdbc.ties;

import com.google.common.base.CharMatcher;
import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Key;
import io.fencepost.targets.jdbc.ties.KeyCatalogue.Name;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The constraints by which one entity's update may depend on another row.
 *
 * @param between those that tie entities together
 * @param outside foreign keys to or from a table that deliveries do not write
 * @param doubts each says why the order of entities may matter although no key shows it
 * @param deferrable as {@code SET CONSTRAINTS} names them
 * @param tying empty if any update may be tied
 * @param isDeclaredTied whether the operator has named events or fields that tie
 * @param outlines those of all the tables that a delivery may write
 */
public record Ties(
    List<Key> between,
    List<Key> outside,
    List<String> doubts,
    List<String> deferrable,
    Optional<Tying> tying,
    boolean isDeclaredTied,
    Map<Name, String> outlines) {
  /**
   * @param columns those by which alone a part can meet the keys
   * @param byAllEvents whether any event may meet them
   */
  record Tying(Set<String> columns, boolean byAllEvents) {}

  static final Ties UNKNOWN =
      new Ties(
          List.of(),
          List.of(),
          List.of("the catalogue cannot be read"),
          List.of(),
          Optional.empty(),
          false,
          Map.of());

  private static final String IN_ORDER =
      "So this database gets all updates in the order of their commits, one batch at a time, and after an outage new ones that may be tied to the backlog wait for it.";

  public boolean needOrder() {
    return !between.isEmpty() || !doubts.isEmpty() || isDeclaredTied;
  }

  /** Empty unless it needs order. */
  String why() {
    String why =
        between.isEmpty()
            ? String.join(", and ", doubts)
            : "entities are tied together by " + listed(between);
    if (why.isEmpty() && isDeclaredTied) {
      why = "its options name tied_events or tying_fields";
    }
    // The department's names reach terminals.
    return CharMatcher.javaIsoControl().replaceFrom(why, '?');
  }

  Ties withoutDoubts() {
    return with(List.of(), outlines);
  }

  Ties with(List<String> otherDoubts, Map<Name, String> otherOutlines) {
    return new Ties(
        between, outside, otherDoubts, deferrable, tying, isDeclaredTied, otherOutlines);
  }

  /** For the present transaction. Triggers are left as they are. */
  public void defer(Connection connection) throws SQLException {
    if (!deferrable.isEmpty()) {
      Sql.run(connection, "SET CONSTRAINTS " + String.join(", ", deferrable) + " DEFERRED");
    }
  }

  public List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    if (!between.isEmpty()) {
      findings.add(
          Findings.warning(
              Findings.CONSTRAINTS,
              "Entities are tied together by %s. %s".formatted(listed(between), IN_ORDER)));
    } else if (!doubts.isEmpty()) {
      findings.add(
          Findings.warning(
              Findings.CONSTRAINTS,
              "One entity's update may depend on another's, since %s. %s If you know that no two entities' updates meet in one row, add \"independent_entities\": true to its options."
                  .formatted(why(), IN_ORDER)));
    }
    if (!outside.isEmpty()) {
      findings.add(
          Findings.good(
              Findings.CONSTRAINTS,
              "Rows that others write may hold an update up, by %s. It is then parked, and tried again until it passes."
                  .formatted(listed(outside))));
    }
    return findings;
  }

  private static String listed(List<Key> keys) {
    return String.join(", ", keys.stream().map(Ties::described).toList());
  }

  static String described(Key key) {
    return "the %s key %s of %s%s"
        .formatted(
            key.parent() == null ? "unique" : "foreign",
            key.name(),
            key.table().name(),
            key.columns().isEmpty() ? "" : " (" + String.join(", ", key.columns()) + ")");
  }
}
