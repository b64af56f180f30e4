package io.fencepost.cli.repair;

import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * What {@code verify} and {@code resync} print.
 *
 * @param heldBack whether it lacks updates that are parked, or that it refused and has not yet
 *     taken
 * @param lost what is on record and not yet accepted, also from earlier repairs
 * @param counts by standing
 * @param valuesCompared false if the database cannot give values back
 * @param rowsListed false while it is being imported, when rows without a part are to be expected
 */
record ComparisonReport(
    String database,
    boolean differs,
    boolean heldBack,
    Losses.Summary lost,
    Map<String, Long> counts,
    List<Example> examples,
    boolean valuesCompared,
    boolean rowsListed) {

  private static final List<Standing> VERIFIED =
      List.of(
          Standing.IN_STEP,
          Standing.LAGGING,
          Standing.PARKED,
          Standing.GIVEN_UP,
          Standing.BEHIND,
          Standing.DIFFERENT,
          Standing.UNCHECKED,
          Standing.AHEAD,
          Standing.UNADOPTED,
          Standing.UNKNOWN);

  record Example(
      String entity, String standing, long token, long databaseToken, @Nullable String message) {}

  /**
   * @param restoring absent unless a resync came before
   */
  static ComparisonReport of(
      String database,
      @Nullable Tally restoring,
      Tally verified,
      boolean heldBack,
      Losses.Summary lost,
      boolean rowsListed,
      boolean withMessages) {
    Map<Standing, Tally> sources = new LinkedHashMap<>();
    if (restoring != null) {
      sources.put(Standing.RESTORED, restoring);
      sources.put(Standing.REJECTED, restoring);
      sources.put(Standing.UNDECIDED, restoring);
      sources.put(Standing.LEFT, restoring);
    }
    VERIFIED.forEach(standing -> sources.put(standing, verified));
    Map<String, Long> counts = new LinkedHashMap<>();
    List<Example> examples = new ArrayList<>();
    sources.forEach(
        (standing, tally) -> {
          counts.put(name(standing), tally.count(standing));
          tally.examples(standing).forEach(it -> examples.add(example(it, withMessages)));
        });
    return new ComparisonReport(
        database,
        verified.differences() > 0
            || (restoring != null && restoring.count(Standing.LEFT, Standing.REJECTED) > 0),
        heldBack,
        lost,
        counts,
        examples,
        !verified.isOfTokensOnly(),
        rowsListed);
  }

  String toText() {
    TextTable summary = new TextTable("STANDING", "ENTITIES>", "MEANING");
    counts.forEach(
        (standing, count) -> {
          if (count > 0 || standing.equals(name(Standing.IN_STEP))) {
            Standing named = Standing.valueOf(standing.toUpperCase(Locale.ROOT));
            summary.add(standing, count, meaning(named));
          }
        });
    StringBuilder text = new StringBuilder(summary.toString());
    if (!examples.isEmpty()) {
      text.append('\n').append(examplesTable());
    }
    if (!lost.examples().isEmpty()) {
      text.append('\n').append(Losses.table(lost.examples()));
    }
    text.append('\n').append(losses());
    if (!valuesCompared) {
      text.append("Only tokens were compared, since this database gives no values back.\n");
    }
    if (!rowsListed) {
      text.append("Unknown rows were not looked for, since an import is under way.\n");
    }
    if (heldBack && !differs) {
      return text
          + "%1$s LACKS updates that are held back. See `fencepost database parked %1$s`.\n"
              .formatted(database);
    }
    if (lost.entities() > 0 && !differs) {
      return text + database + " lacks nothing else.\n";
    }
    return text + database + (differs ? " DIFFERS from" : " agrees with") + " the coordinator.\n";
  }

  private String losses() {
    String losses = "";
    if (lost.entities() > 0) {
      losses +=
          String.format(
              Locale.ROOT,
              "%s has LOST acknowledged updates for good. Entities with such a loss: %,d.\n",
              database,
              lost.entities());
    }
    if (lost.passedOver() > 0) {
      losses +=
          String.format(
              Locale.ROOT, "Updates that operators passed over: %,d.\n", lost.passedOver());
    }
    return losses.isEmpty()
        ? losses
        : losses
            + "`fencepost database lost %s` lists them all, until you add --accept.\n"
                .formatted(database);
  }

  private TextTable examplesTable() {
    boolean quotes = examples.stream().anyMatch(it -> it.message() != null);
    TextTable table =
        new TextTable("ENTITY", "STANDING", "TOKEN>", "DATABASE'S TOKEN>", quotes ? "MESSAGE" : "");
    for (Example example : examples) {
      table.add(
          example.entity(),
          example.standing(),
          Long.toString(example.token()),
          Long.toString(example.databaseToken()),
          example.message() == null ? "" : example.message());
    }
    return table;
  }

  private String meaning(Standing standing) {
    return switch (standing) {
      case RESTORED -> "were brought up to date, and get every update that is still queued";
      case REJECTED ->
          "the database refused their next update or their state; --messages shows why";
      case UNDECIDED ->
          "deleted, but the database may still have them; decide with --deletions run|skip"
              + " or --only-fence-lost";
      case LEFT ->
          "a repair could have done harm, so they wait for your decision; see their messages";
      case LAGGING -> "their updates are on the way";
      case PARKED ->
          "their updates are held back; see `fencepost database parked " + database + "`";
      case GIVEN_UP -> "an operator gave their latest update up; left alone";
      case BEHIND -> "the database lacks updates that it once confirmed; rewind, and then resync";
      case DIFFERENT ->
          "the right token with another value, as after a write around Fencepost; see `fencepost database reconcile`, or resync with --replace-changed";
      case UNCHECKED ->
          "their latest update was given up, and nothing tells what their rows should hold";
      case AHEAD ->
          "the database has a token that was never committed; left for `fencepost database reconcile`";
      case UNADOPTED ->
          "their rows were never adopted; left alone for `fencepost database reconcile`";
      case UNKNOWN -> "rows for which the coordinator has no part; left alone";
      default -> "the database has their current state";
    };
  }

  private static Example example(ComparedEntity entity, boolean withMessage) {
    return new Example(
        entity.getEntity(),
        name(entity.getStanding()),
        entity.getToken(),
        entity.getDatabaseToken(),
        (withMessage || entity.getStanding() == Standing.LEFT) && !entity.getMessage().isEmpty()
            ? entity.getMessage()
            : null);
  }

  private static String name(Standing standing) {
    return standing.name().toLowerCase(Locale.ROOT);
  }
}
