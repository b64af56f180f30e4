package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.joining;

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

  private static final String ALL_IN_ORDER =
      "So this database gets all updates in the order of their commits, through one connection, which takes some thousands a second. They all wait behind a locked row, and after an outage behind the backlog.";
  private static final String SOME_IN_ORDER =
      "Updates that %s go in the order of their commits, through one connection, and wait behind a locked one or a backlog. The others go side by side.";
  private static final String LIFT_CODE =
      "If you know that no two entities' updates meet in one row, add \"independent_entities\": true to its options. If only some do, name them with \"tied_events\" and \"tying_fields\".";
  private static final String NAME_EXCEPTIONS =
      "If only some events or fields of a part can meet those keys, name them with \"tied_events\" and \"tying_fields\" in its options.";
  private static final String LIFT_KEYS =
      "If a key's values never pass from one entity to another, say so: \"independent_keys\": [%s].";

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

  /**
   * @param tied empty if any update may be
   */
  List<Finding> findings(Optional<TyingFields> tied) {
    List<Finding> findings = new ArrayList<>();
    String price = tied.map(it -> SOME_IN_ORDER.formatted(it.described())).orElse(ALL_IN_ORDER);
    List<String> lines = new ArrayList<>();
    if (!between.isEmpty()) {
      lines.add("Entities are tied together by %s.".formatted(listed(between)));
    } else if (!doubts.isEmpty()) {
      lines.add("One entity's update may depend on another's, since %s.".formatted(why()));
    }
    lines.add(price);
    if (!doubts.isEmpty()
        || tied.isPresent()
            && tying.orElseThrow().byAllEvents()
            && !tied.get().tiedEvents().isEmpty()) {
      lines.add(LIFT_CODE);
    } else if (tied.isEmpty()) {
      lines.add(NAME_EXCEPTIONS);
    }
    if (!between.isEmpty()) {
      lines.add(
          LIFT_KEYS.formatted(
              between.stream()
                  .map(key -> '"' + Declarations.nameOf(key) + '"')
                  .collect(joining(", "))));
    }
    if (needOrder()) {
      findings.add(Findings.warning(Findings.CONSTRAINTS, String.join(" ", lines)));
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
    if (key.parent() == null && key.cascades()) {
      return "the index %s of %s, which may cascade to a table that cannot be seen without GRANT REFERENCES ON *.*"
          .formatted(key.name(), key.table().name());
    }
    return "the %s key %s of %s%s"
        .formatted(
            key.parent() == null ? "unique" : "foreign",
            key.name(),
            key.table().name(),
            key.columns().isEmpty() ? "" : " (" + String.join(", ", key.columns()) + ")");
  }
}
