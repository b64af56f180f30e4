package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DatabasePasswordTest {
  /** What the right password and the wrong ones begin with. */
  private static final String SECRET = "hunter2";

  private static final String SESSIONS =
      "select count(*) from pg_stat_activity where usename = 'lab'";

  @RegisterExtension
  final TestCluster cluster =
      new TestCluster(spec -> TestCluster.outlastingStalls(spec.shards(1).databases("records")));

  @TempDir Path folder;

  private final List<String> shown = new ArrayList<>();

  @Test
  void aRealDatabaseIsAddedWrittenAndRemovedAndItsPasswordShowsNowhere() throws Exception {
    LocalCluster nodes = cluster.processes();
    HttpNode http = new HttpNode(nodes.nodes().get(0));
    try (DatabaseServer server = DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder);
        Connection connection = server.connectAsAdmin();
        Statement admin = connection.createStatement()) {
      admin.execute("create user lab password '" + SECRET + "-right'");
      admin.execute("grant create on schema public to lab");
      String url = server.url("lab");
      Path password = Files.writeString(nodes.passwordFile("lab"), SECRET + "-wrong\n");
      String flag = "--password-file=" + password;

      assertThat(database("add", "lab", url + "&password=" + SECRET, "--force").err())
          .contains("holds a password");
      assertThat(database("add", "lab", url, flag).out()).containsPattern("PROBLEM .*password");
      assertThat(database("add", "lab", url, flag, "--force").err()).contains("may hold rows");
      database("add", "lab", url, flag, "--force", "--empty").assertSucceeded();
      http.commit("sample", http.lock("sample"), "{\"lab\": {\"sodium\": 140}}").ok();
      eventually().until(() -> cluster.statusOf("lab").state().equals("down"));
      assertThat(database("describe", "lab").out()).contains(password.toString(), "Error");
      shown.add(nodes.status().toString());

      Files.writeString(password, SECRET + "-right\n");
      database("check", "lab").assertSucceeded();
      database("set", "lab", "--connections=2").assertSucceeded();
      eventually().until(() -> cluster.completeStatusOf("lab").pending() == 0);
      assertThat(count(admin, "select count(*) from fencepost_parts")).isOne();
      eventually().until(() -> count(admin, SESSIONS) > 0);
      String alias = url.replace("127.0.0.1", "127.0.0.01");
      assertThat(database("add", "twin", alias, flag).out()).contains("already holds rows");
      nodes
          .nodes()
          .forEach(
              node -> shown.add(new HttpNode(node).send("GET", "/metrics", "").response().body()));

      database("remove", "lab", "--yes").assertSucceeded();
      eventually().until(() -> count(admin, SESSIONS) == 0);

      assertThat(cluster.status().shards()).as("as founded").hasSize(1);
      nodes.kill(nodes.nodes());
      assertThat(shown).noneMatch(text -> text.contains(SECRET));
      assertThat(filesWith(SECRET, nodes.directory())).containsExactly(password);
      for (ClusterProcess node : nodes.nodes()) {
        assertThat(filesWith(password.toString(), node.data()))
            .as("where the options went")
            .isNotEmpty();
      }
    }
  }

  @Test
  void aNodeSendsNoOtherFileOrVariableAsAPasswordAndLogsTheAttempt() throws Exception {
    LocalCluster nodes = cluster.processes();
    Path other = Files.writeString(folder.resolve("private-key"), SECRET);
    Path escaping = nodes.passwordFile("thief").resolveSibling("../".repeat(20) + other);
    try (ServerSocketChannel thief = ServerSocketChannel.open()) {
      thief.bind(new InetSocketAddress("127.0.0.1", 0)).configureBlocking(false);
      String url = "jdbc:postgresql://127.0.0.1:" + thief.socket().getLocalPort() + "/loot?user=x";

      for (Path file : List.of(other, escaping)) {
        assertThat(database("check", "thief", url, "--password-file=" + file).out())
            .containsPattern("PROBLEM .*password_folder");
      }
      assertThat(database("check", "thief", url, "--password-env=HOME").out())
          .containsPattern("PROBLEM .*password_variables");
      database("add", "thief", url, "--password-file=" + other, "--force", "--empty")
          .assertSucceeded();
      HttpNode http = new HttpNode(nodes.nodes().get(0));
      http.commit("sample", http.lock("sample"), "{\"thief\": 1}").ok();
      eventually().until(() -> cluster.statusOf("thief").state().equals("down"));

      assertThat(database("describe", "thief").out()).contains("password_folder");
      assertThat(thief.accept()).as("a connection").isNull();
      for (ClusterProcess node : nodes.nodes()) {
        assertThat(node.log()).content().contains("Refused to connect to thief");
      }
    }
  }

  private static List<Path> filesWith(String text, Path tree) throws IOException {
    List<Path> found = new ArrayList<>();
    try (Stream<Path> files = Files.walk(tree)) {
      for (Path file : files.filter(Files::isRegularFile).toList()) {
        if (Files.readString(file, ISO_8859_1).contains(text)) {
          found.add(file);
        }
      }
    }
    return found;
  }

  private static long count(Statement statement, String query) throws SQLException {
    try (ResultSet rows = statement.executeQuery(query)) {
      rows.next();
      return rows.getLong(1);
    }
  }

  private CommandRun database(String... arguments) {
    List<String> all = new ArrayList<>(List.of("database"));
    all.addAll(List.of(arguments));
    all.add("--dir=" + cluster.processes().directory());
    CommandRun run = CommandRun.here(all.toArray());
    shown.add(run.out() + run.err());
    return run;
  }
}
