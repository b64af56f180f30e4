package io.fencepost.cli;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.DatabaseServer.Kind;
import io.fencepost.testbed.ServerFolder;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/**
 * A cluster that an earlier version left behind, as kept in {@code lab/fixtures}. A data folder
 * names its nodes' addresses, so each has fixed ports, below those that other tests draw.
 */
enum StoredCluster {
  FORMAT_4("cffc0f2", 5_200),
  FORMAT_5("37e73a2e", 5_600),
  FORMAT_7("9e7cae9c", 4_800),
  FORMAT_7_WITH_LOSSES("2fc462dc", 4_400),
  FORMAT_8("c5c8a0c9", 4_000),
  FORMAT_8_WITH_ONE_LOG("c5c8a0c9", 3_600),
  FORMAT_9("78a614a5", 3_200);

  /** Where it was made. Its config files say so. */
  static final Path ORIGIN = Path.of("/tmp/fencepost-fixture");

  /**
   * Two stand-ins; on PostgreSQL a mapped table and a statement; on MariaDB a mapped and a
   * ready-made table.
   */
  static final List<String> DATABASES =
      List.of("records", "billing", "clinic", "charges", "ward", "lab");

  static final int PATIENTS = 60;

  private static final int SERVERS_OFFSET = 250;
  private static final int SERVER_MEGABYTES = 32;

  final String commit;
  final int basePort;

  StoredCluster(String commit, int basePort) {
    this.commit = commit;
    this.basePort = basePort;
  }

  Path archive() {
    String name = commit + (this == FORMAT_8_WITH_ONE_LOG ? "-one-log" : "");
    return Path.of("../lab/fixtures", name + ".tar.gz").toAbsolutePath();
  }

  /** Whether our own engine wrote it, and not SOFAJRaft. It then comes with a backup. */
  boolean hasOneLog() {
    return compareTo(FORMAT_8_WITH_ONE_LOG) >= 0;
  }

  boolean hasEvents() {
    return compareTo(FORMAT_7) >= 0;
  }

  boolean hasLosses() {
    return compareTo(FORMAT_7_WITH_LOSSES) >= 0;
  }

  /** An empty one, at the address that the cluster knows. */
  DatabaseServer startServer(Kind kind, Path folder) {
    Path own = folder.resolve(kind.name());
    DatabaseServer server =
        DatabaseServer.install(
            kind,
            new ServerFolder(own.resolve("data"), own.resolve("server.log")),
            new InetSocketAddress("127.0.0.1", basePort + SERVERS_OFFSET + kind.ordinal()),
            SERVER_MEGABYTES);
    server.restart();
    return server;
  }

  /** From the nodes' next start on. */
  static void takeSnapshotsOften(LocalCluster cluster) throws IOException {
    for (ClusterProcess node : cluster.nodes()) {
      Path config = cluster.directory().resolve("config/" + node.name() + ".json");
      String settings = "\"settings\" : {\"snapshot_bytes\": 16384}";
      Files.writeString(config, Files.readString(config).replace("\"settings\" : { }", settings));
    }
  }

  /** Sends a request until its answer is final. An election or a restart may be under way. */
  static HttpNode.Answer insist(
      HttpNode node, String method, String path, String body, String key) {
    return TestCluster.eventually()
        .until(
            () -> node.send(method, path, body, "Idempotency-Key", key),
            answer -> answer.status() < 429);
  }

  /** Adds one to {@code n} in each of those parts of that patient, once for each key. */
  static HttpNode.Answer increment(HttpNode node, int patient, List<String> parts, String key) {
    List<String> operations =
        parts.stream()
            .map("\"%s\": [{\"op\": \"increment\", \"path\": \"/n\", \"value\": 1}]"::formatted)
            .toList();
    String body = "{\"parts\": {" + String.join(", ", operations) + "}}";
    return insist(node, "PATCH", pathOf(patient), body, key + "-" + patient);
  }

  /** Sends an event that names the round, to a table and to a stand-in. */
  static HttpNode.Answer order(HttpNode node, int patient, String round) {
    String body =
        """
        {"events": [{"database": "charges", "type": "order", "value": {"round": "%1$s"}},
                    {"database": "billing", "type": "order", "value": {"round": "%1$s"}}]}""";
    return insist(
        node, "PATCH", pathOf(patient), body.formatted(round), "order-" + round + "-" + patient);
  }

  static HttpNode.Answer read(HttpNode node, int patient) {
    return insist(node, "GET", pathOf(patient), "", "none");
  }

  static String pathOf(int patient) {
    return "/v1/entities/patient%2F" + patient;
  }

  static String shell(Object... command) throws IOException, InterruptedException {
    List<String> words = List.of(command).stream().map(Object::toString).toList();
    return CommandRun.of(new ProcessBuilder(words)).assertSucceeded().out();
  }
}
