package io.fencepost.monitoring;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.extension.AfterTestExecutionCallback;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.extension.ParameterContext;
import org.junit.jupiter.api.extension.ParameterResolver;

/**
 * The cluster that all of this module's tests share: three nodes, the stand-ins records and
 * billing, and pharmacy on PostgreSQL. Each test leaves it well.
 */
final class Ward implements AutoCloseable {
  /** For what must happen in the end. No test asserts on speed. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  /** Hands the ward to a test's constructor. JUnit closes it after the last test. */
  static final class Shared implements ParameterResolver, AfterTestExecutionCallback {
    @Override
    public boolean supportsParameter(ParameterContext parameter, ExtensionContext context) {
      return parameter.getParameter().getType() == Ward.class;
    }

    @Override
    public Object resolveParameter(ParameterContext parameter, ExtensionContext context) {
      return context
          .getRoot()
          .getStore(ExtensionContext.Namespace.GLOBAL)
          .getOrComputeIfAbsent(Ward.class, type -> new Ward(), Ward.class);
    }

    @Override
    public void afterTestExecution(ExtensionContext context) {
      Ward ward =
          context.getRoot().getStore(ExtensionContext.Namespace.GLOBAL).get(Ward.class, Ward.class);
      if (ward != null && context.getExecutionException().isPresent()) {
        ward.cluster.nodes().forEach(node -> System.out.println(ward.cluster.logTail(node.name())));
      }
    }
  }

  final LocalCluster cluster;
  final Fencepost client;
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  private Ward() {
    ClusterSpec spec =
        ClusterSpec.builder()
            .shards(3)
            .databases("records", "billing", "pharmacy")
            .realServer("pharmacy", DatabaseServer.Kind.POSTGRES)
            .setting("suspend_after_millis", 10_000)
            .nodeHeapMegabytes(512)
            .addNodeOptions(List.of("-XX:TieredStopAtLevel=1", "-XX:ActiveProcessorCount=2"))
            // Or a starved node is called slow, and the console warns of that for minutes.
            .addNodeOptions(List.of("-Dfencepost.stall.patience.ms=10000"))
            .build();
    try {
      cluster = LocalCluster.start(Files.createTempDirectory("fencepost-test-"), spec);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    client =
        Fencepost.builder(cluster.endpoints())
            .options(Options.DEFAULTS.withTimeout(PATIENCE))
            .connect();
  }

  static ConditionFactory eventually() {
    return Awaitility.await().atMost(PATIENCE).pollInSameThread();
  }

  String url(String node) {
    return cluster.process(node).url();
  }

  /** Gives the entity that text as its part for each of the databases, and returns the version. */
  long write(String entity, String text, String first, String... more) {
    return client
        .update(
            entity,
            record -> {
              var change = Change.put(first, '"' + text + '"');
              for (String database : more) {
                change = change.put(database, '"' + text + '"');
              }
              return change;
            })
        .version();
  }

  ClusterStatus status() {
    return ClusterStatus.fromJson(cluster.status().toString());
  }

  long parked() {
    return status().databases().stream().mapToLong(ClusterStatus.Database::parked).sum();
  }

  void awaitDelivery() {
    eventually()
        .until(
            () -> status().databases().stream().allMatch(it -> it.complete() && it.pending() == 0));
  }

  /** Until {@link #acceptOverdoses}, pharmacy rejects every value with that word in it. */
  void rejectOverdoses() throws SQLException {
    // The table is made when it is first needed.
    write("patient/0", "fine", "pharmacy");
    awaitDelivery();
    execute(
        "alter table fencepost_parts add constraint safe check (value::text not like '%overdose%') not valid");
  }

  void acceptOverdoses() throws SQLException {
    execute("alter table fencepost_parts drop constraint safe");
  }

  void execute(String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(cluster.addressOf("pharmacy"));
        Statement statement = connection.createStatement()) {
      statement.execute(sql);
    }
  }

  void post(String node, String path, String body) {
    var unused =
        http.sendAsync(
            HttpRequest.newBuilder(URI.create(url(node) + path))
                .header("Content-Type", "application/json")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.discarding());
  }

  /** To node-1, without a body. The headers are names and values in turn. */
  HttpResponse<String> send(String method, String path, String... headers)
      throws IOException, InterruptedException {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create(url("node-1") + path))
            .timeout(PATIENCE)
            .method(method, HttpRequest.BodyPublishers.noBody());
    if (headers.length > 0) {
      request.headers(headers);
    }
    return http.send(request.build(), HttpResponse.BodyHandlers.ofString());
  }

  @Override
  public void close() throws IOException {
    client.close();
    cluster.close();
    for (ClusterProcess node : cluster.nodes()) {
      try (Stream<String> log = Files.lines(node.log(), ISO_8859_1)) {
        assertThat(log.filter(line -> line.contains(".OutOfMemoryError")))
            .as(node.name())
            .isEmpty();
      }
    }
    Path folder = cluster.directory();
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
