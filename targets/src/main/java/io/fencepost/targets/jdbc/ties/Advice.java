package io.fencepost.targets.jdbc.ties;

import static java.util.stream.Collectors.joining;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.targets.Findings;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * What {@code database check} says of ties: what is tied, what that costs, and the lines of the
 * options that would lift it.
 *
 * @param tied gives what ties an update under such ties, or nothing if any update may be tied
 */
record Advice(Ties ties, JdbcOptions options, Function<Ties, Optional<TyingFields>> tied) {
  private static final String ALL_IN_ORDER =
      "So it gets all updates in the order of their commits, through one connection, which takes some thousands a second. They all wait behind a locked row, while a shard lacks a leader, and after an outage behind the backlog.";
  private static final String SOME_IN_ORDER =
      "Updates that %s go in the order of their commits, through one connection, and wait behind a locked one or a backlog. The others go side by side.";
  private static final String LIFT_CODE =
      "Fencepost reads no code, and does not see the keys of the tables that code writes. If no two entities' updates can meet there, in a row or at a key, add this to the options: \"independent_entities\": true.";
  private static final String DECLARED_EARLIER =
      "That option was set under an earlier version, which still looked for such keys, and so counts no more.";
  private static final String NAME_EXCEPTIONS =
      "If only some can, name their event types or the fields that they change: \"tied_events\": [\"TYPE\"], \"tying_fields\": [\"FIELD\"].";
  private static final String NAME_FIELDS =
      "If only some fields of a part decide what those keys see, name them in the options: \"tying_fields\": [\"FIELD\"].";
  private static final String LIFT_KEYS =
      "If a key's values never pass from one entity to another, say so: \"independent_keys\": [%s].";
  private static final String VOUCHED =
      "The options vouch that the department's code ties nothing. Fencepost does not see the keys of the tables that code writes, so a procedure that fills a unique bed needs \"tying_fields\" or \"tied_events\".";
  private static final String OUTSIDE =
      "Rows that others write may hold an update up, by %s. It is then parked, and tried again until it passes.";

  List<Finding> findings() {
    List<Finding> findings = new ArrayList<>();
    if (ties.needOrder()) {
      findings.add(Findings.warning(Findings.CONSTRAINTS, String.join(" ", sentences())));
    }
    if (options.getIndependentEntities() && !ties.isDeclaredTied()) {
      findings.add(Findings.good(Findings.CONSTRAINTS, VOUCHED));
    }
    if (!ties.outside().isEmpty()) {
      findings.add(
          Findings.good(Findings.CONSTRAINTS, OUTSIDE.formatted(Ties.listed(ties.outside()))));
    }
    return findings;
  }

  private List<String> sentences() {
    Optional<TyingFields> fields = tied.apply(ties);
    List<String> all = new ArrayList<>();
    all.add("This database is ordered, since %s.".formatted(ties.why()));
    all.add(fields.map(it -> SOME_IN_ORDER.formatted(it.described())).orElse(ALL_IN_ORDER));
    if (!ties.doubts().isEmpty()) {
      all.add(LIFT_CODE);
      if (options.getEarlierIndependentEntities()) {
        all.add(DECLARED_EARLIER);
      }
      all.add(gainOfDeclaring());
      all.add(NAME_EXCEPTIONS);
    } else if (fields.isEmpty()) {
      all.add(NAME_FIELDS);
    }
    if (!ties.between().isEmpty()) {
      all.add(
          LIFT_KEYS.formatted(
              ties.between().stream()
                  .map(key -> '"' + Declarations.nameOf(key) + '"')
                  .collect(joining(", "))));
    }
    return all;
  }

  private String gainOfDeclaring() {
    Ties declared = ties.withoutDoubts();
    if (!declared.needOrder()) {
      return "Then all updates go side by side.";
    }
    return tied.apply(declared)
        .map(it -> "Then only updates that %s keep their order.".formatted(it.described()))
        .orElse("Then those keys still tie every update.");
  }
}
