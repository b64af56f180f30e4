package io.fencepost.targets.jdbc;

import static java.util.stream.Collectors.joining;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;

/** Gives each test an empty database, and closes the targets that it connects. */
@Timeout(120)
public abstract class OnEachServer {
  public final Server server;
  private final List<Target> targets = new ArrayList<>();

  public OnEachServer(Server server) {
    this.server = server;
  }

  @BeforeEach
  void emptyDatabase() {
    server.empty();
  }

  @AfterEach
  void closeTargets() {
    targets.forEach(Target::close);
  }

  public Target connect(String options) {
    return connect(server.process().url(), options);
  }

  public Target connect(String url, String options) {
    return closeLater(Server.connect(url, options));
  }

  Target closeLater(Target target) {
    targets.add(target);
    return target;
  }

  /** Runs the statement, in which NEW is the row, after each insert and update. */
  public void addTrigger(String table, String statement) {
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NULL; END $$"
              .formatted(statement),
          "CREATE TRIGGER fire AFTER INSERT OR UPDATE ON %s FOR EACH ROW EXECUTE FUNCTION fire()"
              .formatted(table));
    } else {
      for (String event : List.of("INSERT", "UPDATE")) {
        server.execute(
            "CREATE TRIGGER on_%1$s AFTER %1$s ON %2$s FOR EACH ROW %3$s"
                .formatted(event, table, statement));
      }
    }
  }

  /** As if the disk were full. */
  public void failWhile(String table, String condition) {
    addTrigger(
        table,
        "IF %s THEN %s; END IF"
            .formatted(
                condition,
                server.either(
                    "RAISE disk_full", "SIGNAL SQLSTATE 'HY000' SET MYSQL_ERRNO = 1021")));
  }

  /** Someone else runs the statement, and commits only once the writes wait for that. */
  void commitWhileAwaited(String statement, Target target, List<Write> writes) throws SQLException {
    try (Connection other = server.process().connect()) {
      other.setAutoCommit(false);
      Sql.run(other, statement);
      CompletableFuture<List<Answer>> call = target.apply(writes);
      while (!call.isDone() && !someoneWaits()) {
        Thread.onSpinWait();
      }
      other.commit();
      call.join();
    }
  }

  private boolean someoneWaits() throws SQLException {
    try (Connection admin = server.process().connectAsAdmin()) {
      String sql =
          server.either(
              "SELECT 1 FROM pg_locks WHERE NOT granted",
              "SELECT 1 FROM information_schema.global_status WHERE variable_name = 'INNODB_ROW_LOCK_CURRENT_WAITS' AND variable_value > 0");
      return !Sql.text(admin, sql).isEmpty();
    }
  }

  public static List<Answer> offer(Target target, Write... writes) {
    return Offers.whole(target, List.of(writes));
  }

  public static List<Verdict> verdicts(Target target, Write... writes) {
    return offer(target, writes).stream().map(Answer::getVerdict).toList();
  }

  public static String problemsOf(Target target) {
    return target.check().join().stream()
        .filter(found -> found.getLevel() == Finding.Level.PROBLEM)
        .map(Finding::getDetail)
        .collect(joining("\n"));
  }

  public static String json(String withSingleQuotes) {
    return withSingleQuotes.replace('\'', '"');
  }
}
