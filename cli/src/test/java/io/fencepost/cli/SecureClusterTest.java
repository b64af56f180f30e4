package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.PATIENCE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.cluster.PortBlock;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.testbed.Authority;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.util.List;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Each command has a process of its own, since a secure cluster sets the TLS of all of it. */
class SecureClusterTest {
  private static final String CLIENT_AUTH = "1.3.6.1.5.5.7.3.2";

  @TempDir Path folder;

  @Test
  void anUpdateGoesFromAnApplicationToItsDatabaseAndEachCommandNeedsItsRole() throws Exception {
    try (PortBlock ports = PortBlock.claim(0)) {
      try {
        ProcessBuilder up =
            CommandRun.builder(
                "cluster",
                "up",
                "--secure",
                "--dir",
                folder,
                "--databases=lab,billing",
                "--port",
                ports.base() + 2);
        CommandRun.of(TestCluster.withNodesThatOutlastStalls(up)).assertSucceeded();
        tryEachRole(new ObjectMapper().readTree(folder.resolve("cluster.json").toFile()));
        assertThat(List.of("application", "operator"))
            .as("curl and browsers do not look at a server's role")
            .allSatisfy(role -> assertThat(usesOf(role)).containsExactly(CLIENT_AUTH));
      } finally {
        if (LocalCluster.existsIn(folder)) {
          CommandRun.of("cluster", "down", "--dir", folder).assertSucceeded();
        }
      }
    }
  }

  private void tryEachRole(JsonNode cluster) throws Exception {
    String node = cluster.at("/nodes/0/url").asText().substring("https://".length());
    String store = cluster.at("/databases/0/address").asText();
    try (Fencepost client =
        Fencepost.builder(node)
            .tls(folder.resolve("tls/application"))
            .options(Options.DEFAULTS.withTimeout(PATIENCE))
            .connect()) {
      client.update("patient/1", record -> Change.put("lab", "\"positive\""));
      new RightsTrial(folder, cluster, PATIENCE).run(client);
    }

    awaitOutput("positive", "operator", "store", "get", "--address", store, "--entity=patient/1");
    awaitOutput("node-3", "operator", "status", "--endpoints", node);
    awaitOutput("needs an operator's certificate", "application", "status", "--endpoints", node);
    awaitOutput(
        "takes a node's certificate", "operator", "nodes", "override-guard", "--endpoints", node);
    awaitOutput(
        "TLS with the node",
        "operator",
        "status",
        "--endpoints",
        node.replace("127.0.0.1", "localhost"));
  }

  private List<String> usesOf(String role) throws IOException, CertificateException {
    try (InputStream pem =
        Files.newInputStream(folder.resolve("tls/" + role + "/certificate.pem"))) {
      return ((X509Certificate) CertificateFactory.getInstance("X.509").generateCertificate(pem))
          .getExtendedKeyUsage();
    }
  }

  private void awaitOutput(String expected, String role, Object... arguments) {
    ProcessBuilder command = CommandRun.builder(arguments);
    command.environment().put(Tls.VARIABLE, folder.resolve("tls").resolve(role).toString());
    await()
        .atMost(PATIENCE)
        .untilAsserted(
            () -> {
              CommandRun run = CommandRun.of(command);
              assertThat(run.out() + run.err()).contains(expected);
            });
  }

  @Test
  void theJavaClientFinishesNoHandshakeWithAnImpostor() throws IOException {
    Authority authority = new Authority();
    Path own = authority.issue(folder.resolve("own"), "application");
    for (Path impostor :
        List.of(
            own,
            authority.issueForged(folder.resolve("forged")),
            authority.issueExpired(folder.resolve("expired")),
            authority.issueForElsewhere(folder.resolve("elsewhere")))) {
      try (ServerSocket port =
          Tls.read(impostor).context().getServerSocketFactory().createServerSocket()) {
        port.bind(new InetSocketAddress("127.0.0.1", 0));
        try (Fencepost unused =
                Fencepost.builder("127.0.0.1:" + port.getLocalPort()).tls(own).connect();
            SSLSocket socket = (SSLSocket) port.accept()) {
          assertThatIOException()
              .as("%s", impostor.getFileName())
              .isThrownBy(socket::startHandshake);
        }
      }
    }
  }
}
