package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Decisions for a database that books every update with its own statement. */
final class ReconcileTest {
  private static final String WRITE = "\"write\": \"INSERT INTO charges (n) VALUES (:value.n)\"";
  private static final String RESTORE = "\"restore\": \"UPDATE account SET n = :value.n\"";

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.nodes(1).shards(1).databases("records"));

  @TempDir Path folder;

  @Test
  void updatesAfterADecisionAreAllDelivered() throws Exception {
    try (DatabaseServer server = start();
        Connection holder = server.connect();
        Statement lock = holder.createStatement()) {
      Fencepost client = cluster.connect();
      long version = parkACharge(server, client, WRITE + ", " + RESTORE);
      holder.setAutoCommit(false);
      lock.execute("SELECT * FROM account FOR UPDATE");
      FutureTask<CommandRun> deciding =
          new FutureTask<>(() -> decide(version, "--value={\"n\":20}"));
      new Thread(deciding).start();
      eventually().until(() -> client.get("a").version() > version);
      charge(client, 300);
      charge(client, 400);
      // Only a try that begins from now on can know of the two.
      Set<Integer> tries = new HashSet<>();
      eventually().until(() -> tries.addAll(waiters(server)) && tries.size() >= 3);
      holder.rollback();

      assertThat(deciding.get().assertSucceeded().err())
          .as("What was passed over")
          .containsPattern("a +passed_over \\(partly\\) +\\d+ +" + version + " +1 ");
      eventually().until(() -> cluster.completeStatusOf("billing").pending() == 0);
      assertThat(charges(server)).as("The charges after a decision").containsExactly(1, 300, 400);
      assertThat(numbers(server, "SELECT n FROM account")).containsExactly(20);
      assertThat(cluster.status().alarms()).isEmpty();
    }
  }

  @Test
  void aDecisionThatCannotBeDeliveredIsNotCommitted() throws Exception {
    try (DatabaseServer server = start()) {
      Fencepost client = cluster.connect();
      long version = parkACharge(server, client, WRITE);

      CommandRun refused = decide(version, "--value={\"n\":20}");
      assertThat(client.get("a").version()).as("The version after a refusal").isEqualTo(version);
      assertThat(refused.exitCode()).isNotZero();
      assertThat(refused.err()).contains("Nothing was changed", "`restore`");

      decide(version, "--bridge").assertSucceeded();
      eventually().until(() -> cluster.completeStatusOf("billing").pending() == 0);
      assertThat(charges(server)).containsExactly(1, 20);
    }
  }

  private DatabaseServer start() throws Exception {
    return DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"));
  }

  /** The charge 1 is booked, and 20 finds the database ahead. */
  private long parkACharge(DatabaseServer server, Fencepost client, String statements)
      throws Exception {
    server.execute(
        "CREATE TABLE charges (id serial, n int)",
        "CREATE TABLE account (n int)",
        "INSERT INTO account VALUES (0)");
    Path options =
        Files.writeString(
            folder.resolve("billing.json"),
            "{\"statements\": {\"unguarded\": true, " + statements + "}}");
    run("database", "add", "billing", server.url(), "--options", options).assertSucceeded();
    charge(client, 1);
    eventually().until(() -> cluster.completeStatusOf("billing").pending() == 0);
    long foreign = client.update("other", record -> Change.put("records", "1")).version();
    server.execute("UPDATE fencepost_fence SET token = " + foreign + " WHERE entity = 'a'");
    long version = charge(client, 20);
    eventually().until(() -> cluster.statusOf("billing").parked() == 1);
    return version;
  }

  private static long charge(Fencepost client, int amount) {
    return client.update("a", record -> Change.put("billing", "{\"n\":" + amount + "}")).version();
  }

  private CommandRun decide(long version, String decision) throws Exception {
    return run("database", "reconcile", "billing", "a", "--if-version", version, decision);
  }

  private static List<Integer> waiters(DatabaseServer server) throws SQLException {
    return numbers(server, "SELECT hashtext(virtualtransaction) FROM pg_locks WHERE NOT granted");
  }

  private static List<Integer> charges(DatabaseServer server) throws SQLException {
    return numbers(server, "SELECT n FROM charges ORDER BY id");
  }

  private static List<Integer> numbers(DatabaseServer server, String query) throws SQLException {
    List<Integer> found = new ArrayList<>();
    try (Connection connection = server.connect();
        Statement statement = connection.createStatement();
        ResultSet rows = statement.executeQuery(query)) {
      while (rows.next()) {
        found.add(rows.getInt(1));
      }
    }
    return found;
  }

  private CommandRun run(Object... arguments) throws Exception {
    List<Object> all = new ArrayList<>(List.of(arguments));
    all.addAll(List.of("--dir", cluster.processes().directory()));
    return CommandRun.of(all.toArray());
  }
}
