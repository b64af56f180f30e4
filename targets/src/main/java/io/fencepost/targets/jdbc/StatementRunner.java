package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.protocol.Finding;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.mariadb.Enumeration;
import io.fencepost.targets.jdbc.mariadb.Positions;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/** Runs and checks a department's own statements. A database's threads share it. */
final class StatementRunner {
  private static final String UNCAST =
      "%1$s has an ENUM or SET of numbers, which would take a bound number for a position. So a number is rejected unless the statement says CAST(:%2$s AS CHAR) for such a column, and CAST(:%2$s AS SIGNED) or the like for any other.";

  private static final String TAKEN_FOR_INTEGER =
      "The server takes :%1$s for a whole number, by what stands beside it, so an update with a fraction there is rejected. Write :%1$s::int if it is always whole. Otherwise write :%1$s::numeric, and see that no column rounds the result.";

  record Run(NamedStatement statement, List<JsonNode> arguments, Step.CountCheck met) {
    Run(NamedStatement statement, List<JsonNode> arguments) {
      this(statement, arguments, any -> {});
    }
  }

  /** What one transaction's arguments were judged by. */
  private record Judged(Map<Positions, List<Enumeration>> by) {}

  private final Map<NamedStatement, Positions> positions = new ConcurrentHashMap<>();
  private final Dialect dialect;

  StatementRunner(Dialect dialect) {
    this.dialect = dialect;
  }

  /** Queues them in order. */
  void run(Connection connection, List<Run> all) throws SQLException {
    Map<Positions, List<Enumeration>> judgedBy = judged(connection).by();
    for (Run each : all) {
      NamedStatement needed = each.statement();
      List<JsonNode> arguments = each.arguments();
      Positions guard = positions.computeIfAbsent(needed, it -> new Positions(dialect, it));
      judgedBy.putIfAbsent(guard, guard.known(connection));
      requirePlainNumbers(connection, guard, needed.uncastNumberAmong(arguments));
      guard.requireNoneAmong(connection, arguments);
      dialect.run(connection, needed.sql(), guard.withPlainBits(arguments), each.met());
    }
  }

  /** Before a transaction that has {@link #run} anything commits. */
  void finish(Connection connection) throws SQLException {
    for (Map.Entry<Positions, List<Enumeration>> each : judged(connection).by().entrySet()) {
      each.getKey().requireNoMoreThan(connection, each.getValue());
    }
  }

  private Judged judged(Connection connection) throws SQLException {
    return Transactions.of(connection).once(this, Judged.class, () -> new Judged(new HashMap<>()));
  }

  /** Fails if the server refuses one. The caller may add to the result. */
  List<Finding> check(Connection connection, String subject, List<NamedStatement> named)
      throws SQLException {
    List<String> statements = new ArrayList<>();
    for (NamedStatement statement : named) {
      statement.requireUsable();
      dialect
          .inspector()
          .vetOwn(connection, statement.sql(), NamedStatement.outline(dialect, statement.sql()));
      statements.add(statement.sql());
    }
    List<Finding> findings =
        new ArrayList<>(dialect.inspector().checkWritten(connection, statements));
    findings.add(
        Findings.good(
            subject,
            "The server accepts the statements. They were not run, so what a procedure or a trigger"
                + " does is untested."));
    for (NamedStatement statement : named) {
      dialect.takenForIntegers(connection, statement.sql()).stream()
          .map(statement.parameters()::get)
          .filter(NamedStatement::isField)
          .map(name -> Findings.problem(Findings.CASTS, TAKEN_FOR_INTEGER.formatted(name)))
          .filter(problem -> !findings.contains(problem))
          .forEachOrdered(findings::add);
    }
    for (String sql : statements) {
      Enumeration.misreaderAmong(dialect.enumerationsNamedBy(connection, sql))
          .map(name -> Findings.warning(subject, UNCAST.formatted(name, "value.FIELD")))
          .filter(warning -> !findings.contains(warning))
          .ifPresent(findings::add);
    }
    return findings;
  }

  /** No server says where a parameter goes, so the statement must say what each is. */
  private static void requirePlainNumbers(
      Connection connection, Positions guard, Optional<String> uncastField) throws SQLException {
    if (uncastField.isEmpty()) {
      return;
    }
    Optional<String> misreader = guard.misreaderOfNumbers(connection);
    if (misreader.isPresent()) {
      throw new RejectedValue(UNCAST.formatted(misreader.get(), uncastField.get()));
    }
  }
}
