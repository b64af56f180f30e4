package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.ties.KnownTies;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/** Tests what deliveries depend on, and commits nothing. */
record Checkup(
    Dialect dialect,
    WriteStrategy strategy,
    EventStatements events,
    OwnTables tables,
    KnownTies ties,
    List<String> trusted,
    Function<SQLException, String> words) {
  List<Finding> run(Connection connection) throws SQLException {
    var server = connection.getMetaData();
    List<Finding> findings = new ArrayList<>();
    findings.add(
        Findings.good(
            "connection",
            "%s %s answers."
                .formatted(server.getDatabaseProductName(), server.getDatabaseProductVersion())));
    findings.addAll(step(connection, "durability", dialect.inspector()::checkSettings));
    findings.addAll(step(connection, "mapping", strategy::check));
    findings.addAll(step(connection, "events", events::check));
    findings.addAll(step(connection, "rights", this::checkFence));
    if (findings.stream().noneMatch(it -> it.getLevel() == Finding.Level.PROBLEM)) {
      findings.addAll(step(connection, "durability", this::checkReach));
    }
    findings.addAll(step(connection, "constraints", ties::check));
    findings.addAll(step(connection, "existing rows", this::checkExistingRows));
    return findings;
  }

  private List<Finding> step(
      Connection connection, String subject, DatabaseCalls.Work<List<Finding>> test)
      throws SQLException {
    try {
      return test.run(connection);
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      String advice = " (Correct the options or the table, or grant the right.)";
      return List.of(Findings.problem(subject, words.apply(failure) + advice));
    } finally {
      connection.rollback();
    }
  }

  private List<Finding> checkFence(Connection connection) throws SQLException {
    String name = strategy.fence().name();
    Optional<Usage> missing = tables.usageIfMissing(connection);
    boolean exists = missing.isEmpty();
    if (!exists && !OwnTables.NEVER_USED.contains(missing.get())) {
      return List.of(Findings.problem("fence", tables.refusal(missing.get())));
    }
    for (String statement : exists ? strategy.ownStatements() : strategy.definition()) {
      dialect.inspector().vet(connection, statement);
    }
    if (!exists) {
      List<Finding> findings = new ArrayList<>(dialect.inspector().checkNewStorage(connection));
      findings.add(Findings.good("rights", name + " may be created, and will be on first use."));
      return findings;
    }
    List<Finding> findings = new ArrayList<>(dialect.inspector().checkStorage(connection, name));
    if (!dialect.inspector().isUnique(connection, name, dialect.quote("entity"))) {
      findings.add(
          Findings.problem(
              "fence",
              name
                  + " has no primary key, so two nodes could each apply an entity's first update. Add one on its column entity."));
    }
    List<String> alterations = strategy.alterations(connection);
    if (!alterations.isEmpty()) {
      findings.add(
          Findings.warning(
              "mapping",
              (strategy.mayAwaitAlterations()
                      ? "The fence has no column for what was written, so a resync must leave more to you. Fencepost tries to add it. If it may not, have its owner run: "
                      : "The key column has changed, and the table of deleted keys must follow. Fencepost tries that by itself. If deletions or verify fail, have its owner run: ")
                  + String.join("; ", alterations)));
    }
    FenceTable givenUp = strategy.givenUpTokens().orElse(null);
    if (givenUp != null && !givenUp.isReadable(connection)) {
      String lack =
          "Giving an update up needs %s, which is missing or may not be read. So does an update with only events. Unless the user may create it, have its owner run this, and grant SELECT, INSERT and UPDATE on it: %s"
              .formatted(
                  givenUp.name(), String.join("; ", givenUp.definition()).replace('\n', ' '));
      findings.add(
          tables
              .whyNotMade(givenUp)
              .map(why -> Findings.problem("fence", why + " " + lack))
              .orElse(Findings.warning("rights", lack)));
    }
    if (strategy.applied().isPresent()) {
      findings.addAll(checkMigration(connection, strategy.applied().get()));
    }
    findings.add(Findings.good("rights", name + " may be read and written."));
    return findings;
  }

  private List<Finding> checkMigration(Connection connection, AppliedTable applied)
      throws SQLException {
    List<String> migration = applied.migration(connection);
    if (migration.isEmpty()) {
      dialect.inspector().vet(connection, applied.table().noting(1));
      return List.of();
    }
    return List.of(
        Findings.warning(
            "rights",
            "Fencepost's tables are an earlier version's, and updates are kept until it has upgraded them. If the account may not do that, "
                + applied.advice(migration)));
  }

  private List<Finding> checkReach(Connection connection) throws SQLException {
    dialect.atomicity(events.writingBeside(strategy), trusted).requireBeforeWriting(connection);
    return dialect.inspector().checkMeaning(connection, events.writingBeside(strategy));
  }

  private List<Finding> checkExistingRows(Connection connection) throws SQLException {
    if (!mayHaveUnfencedRows(connection)) {
      return List.of();
    }
    return List.of(
        Findings.warning(
            "existing rows",
            "The table has rows that Fencepost did not write. Unless that is done already, run"
                + " `fencepost import`, or the first update of an entity with such a row is parked."));
  }

  /** A check alters nothing. So any row counts while the deleted keys do not fit the key column. */
  private boolean mayHaveUnfencedRows(Connection connection) throws SQLException {
    try {
      return strategy.hasUnfencedRows(connection, tables.hasFence(connection));
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      connection.rollback();
      if (strategy.alterations(connection).isEmpty()) {
        throw failure;
      }
      return strategy.hasUnfencedRows(connection, /* hasFence= */ false);
    }
  }
}
