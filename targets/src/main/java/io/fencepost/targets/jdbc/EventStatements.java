package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Finding;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The statement that a database runs for each type of event. Its threads share it. */
public final class EventStatements {
  private static final String NO_STATEMENT =
      "The options have no statement for events of the type '%s'. Add it with `fencepost database set`, and then retry the update.";

  private final Map<String, NamedStatement> byType = new TreeMap<>();
  private final StatementRunner runner;

  EventStatements(Dialect dialect, Map<String, String> statements) {
    statements.forEach(
        (type, sql) -> byType.put(type, NamedStatement.parseForEvents(dialect, sql)));
    runner = new StatementRunner(dialect);
  }

  /** As {@link WriteStrategy#writing}, for a database that has these events too. */
  public List<String> writingBeside(WriteStrategy strategy) {
    List<String> sql = new ArrayList<>(strategy.writing());
    byType.values().forEach(statement -> sql.add(statement.sql()));
    return sql;
  }

  List<Finding> check(Connection connection) throws SQLException {
    return byType.isEmpty()
        ? List.of()
        : runner.check(connection, "events", List.copyOf(byType.values()));
  }

  /** Queues the events of a write that has passed the fence, in their order. */
  public void run(Connection connection, Write write) throws SQLException {
    List<StatementRunner.Run> runs = new ArrayList<>();
    for (QueuedEvent event : write.getEventsList()) {
      Write own = asWrite(event, write);
      int index = runs.size();
      NamedStatement statement = statementFor(event);
      runs.add(new StatementRunner.Run(statement, statement.arguments(own, index)));
    }
    runner.run(connection, runs);
  }

  public void finish(Connection connection) throws SQLException {
    runner.finish(connection);
  }

  private NamedStatement statementFor(QueuedEvent event) throws RejectedValue {
    NamedStatement statement = byType.get(event.getType());
    if (statement == null) {
      throw new RejectedValue(NO_STATEMENT.formatted(event.getType()));
    }
    return statement;
  }

  /** An event has its own update's tokens. */
  private static Write asWrite(QueuedEvent event, Write update) {
    return Write.newBuilder()
        .setEntity(update.getEntity())
        .setToken(update.getToken())
        .setPrevious(update.getPrevious())
        .setValue(event.getValue())
        .build();
  }
}
