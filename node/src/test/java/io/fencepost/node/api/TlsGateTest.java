package io.fencepost.node.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.routing.Peers;
import io.fencepost.node.status.CertificateAdvice;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.CertificateReport;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.Frame;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import io.fencepost.testbed.Authority;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import javax.net.SocketFactory;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManager;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class TlsGateTest {
  private static final Authority AUTHORITY = new Authority();
  private static final byte[] PING = Frame.encode(List.of(Frame.hello(), Frame.empty(Frame.PING)));
  private static final String FOR_APPLICATIONS =
      "/fencepost.v1.Coordinator/.*|/v1/entities.*|/healthz|/readyz|/metrics|/openapi.yaml|/|/console/.*";
  private static final String FOR_NODES_ALONE =
      "/fencepost.v1.(Admin/Share|Admin/Reshape|Admin/BeginHistory|Admin/Seal|Admin/OverrideGuard|Merge/Call|Listing/Page|Kept/.*)";

  private static final int HEAD_BYTES = 4096;

  @TempDir static Path folder;
  private static ApiServer server;

  @BeforeAll
  static void start() {
    server = serverWith(of(Role.NODE));
  }

  @AfterAll
  static void stop() {
    server.close();
  }

  /** A new route fails this until {@link Access} lists it. */
  @ParameterizedTest
  @EnumSource
  void eachRoleMakesItsOwnCallsAndNoOthers(Role role) throws IOException {
    SocketFactory caller = of(role).context().getSocketFactory();
    assertThat(server.paths()).contains("/fencepost.v1.Admin/Share", "/v1/status");
    for (String route : server.paths()) {
      boolean allowed =
          switch (role) {
            case APPLICATION -> route.matches(FOR_APPLICATIONS);
            case OPERATOR -> !route.matches(FOR_NODES_ALONE);
            case NODE -> true;
          };
      String answer = exchange(caller, request(route), HEAD_BYTES);
      assertThat(answer).as(route).startsWith("HTTP/1.1");
      assertThat(!answer.startsWith("HTTP/1.1 403") && !answer.contains(Access.REFUSAL))
          .as("%s may call %s", role, route)
          .isEqualTo(allowed);
    }
    assertThat(exchange(caller, PING, 1)).isEqualTo(String.valueOf((char) Frame.PONG));
  }

  @Test
  void whatTheTableDoesNotListIsDeniedEvenToANode() throws IOException {
    SocketFactory node = of(Role.NODE).context().getSocketFactory();
    assertThat(exchange(node, request("/unlisted"), HEAD_BYTES)).startsWith("HTTP/1.1 403");
  }

  @Test
  void noSpellingOfAPathGetsAnApplicationFurther() throws IOException {
    SocketFactory application = of(Role.APPLICATION).context().getSocketFactory();
    for (String path :
        List.of(
            "//v1/status",
            "/v1/%73tatus",
            "/v1/status/",
            "/v1/status;a=b",
            "/console/../v1/status",
            "/v1/entities/%2e%2e/../status")) {
      assertThat(exchange(application, request(path), 12))
          .as(path)
          .isIn("HTTP/1.1 400", "HTTP/1.1 403");
    }
  }

  @Test
  void aStrangerGetsNoAnswerInAnyProtocol() throws Exception {
    SSLContext anonymous = SSLContext.getInstance("TLS");
    anonymous.init(new KeyManager[0], new TrustManager[] {of(Role.NODE).trustManager()}, null);
    for (SocketFactory stranger :
        List.of(
            SocketFactory.getDefault(),
            anonymous.getSocketFactory(),
            Tls.read(AUTHORITY.issueForged(folder.resolve("forged"))).context().getSocketFactory(),
            Tls.read(AUTHORITY.issueExpired(folder.resolve("old"))).context().getSocketFactory())) {
      // Over a plain socket, TLS's own alert may come back.
      assertThat(exchange(stranger, PING, 1)).isIn("", "\u0015");
      for (String route : server.paths()) {
        assertThat(exchange(stranger, request(route), 1)).as(route).isIn("", "\u0015");
      }
    }
  }

  @Test
  void theEndOfACallersCertificateIsKnownWhileItIsConnected() throws IOException {
    Instant soon = Instant.now().plus(Duration.ofDays(2)).truncatedTo(ChronoUnit.SECONDS);
    Tls caller = Tls.read(AUTHORITY.issueUntil(folder.resolve("soon"), "application", soon));
    Tls node = of(Role.NODE);
    assertThat(caller.expiries().own()).isEqualTo(soon);
    try (ApiServer other = serverWith(node)) {
      try (Socket socket =
          caller.context().getSocketFactory().createSocket("127.0.0.1", other.port())) {
        socket.getOutputStream().write(PING);
        assertThat(socket.getInputStream().read()).isEqualTo(Frame.PONG);
        assertThat(CertificateAdvice.report(node.expiries(), soon.minusSeconds(9)))
            .returns("local-application", CertificateReport::getCaller)
            .returns(9L, CertificateReport::getCallerSeconds);
      }
      patiently().until(() -> node.expiries().firstCaller().isEmpty());
    }
  }

  @Test
  void aCertificateEndsWithItsAuthority() {
    Instant late = Instant.now().plus(Duration.ofDays(5_000));
    assertThat(
            Tls.read(AUTHORITY.issueUntil(folder.resolve("late"), "node", late)).expiries().own())
        .isBefore(Instant.now().plus(Duration.ofDays(3_651)));
  }

  @Test
  void aFileThatHoldsNoCertificateIsNamed() throws IOException {
    for (String name : List.of("ca.pem", "certificate.pem")) {
      Path file = AUTHORITY.issue(folder.resolve("marked"), "node").resolve(name);
      Files.writeString(file, "\uFEFF" + Files.readString(file));
      assertThatThrownBy(() -> Tls.read(folder.resolve("marked")))
          .hasMessageContaining(": " + name + " holds no certificate")
          .hasMessageContaining("byte order mark");
    }
  }

  @Test
  void aCertificateMustNameExactlyOneRole() {
    for (String roles : List.of("nurse", "application,OU=node", "node+OU=operator")) {
      assertThatThrownBy(() -> Tls.read(AUTHORITY.issue(folder.resolve("odd"), roles)))
          .hasMessageContaining("one role");
    }
  }

  @Test
  void onlyANodeSharesACharterOverHttp2() {
    patiently().ignoreExceptions().until(() -> share(of(Role.NODE), server) != null);
    for (Role role : List.of(Role.APPLICATION, Role.OPERATOR)) {
      patiently()
          .untilAsserted(
              () ->
                  assertThatThrownBy(() -> share(of(role), server))
                      .hasMessageContaining(Access.REFUSAL));
    }
  }

  @Test
  void aNodeCallsNoImpostor() {
    for (Path impostor :
        List.of(
            AUTHORITY.issue(folder.resolve("a"), "application"),
            AUTHORITY.issueForged(folder.resolve("b")),
            AUTHORITY.issueExpired(folder.resolve("c")),
            AUTHORITY.issueForElsewhere(folder.resolve("d")))) {
      try (ApiServer other = serverWith(Tls.read(impostor))) {
        patiently()
            .untilAsserted(
                () ->
                    assertThatThrownBy(() -> share(of(Role.NODE), other), "%s", impostor)
                        .hasStackTraceContaining("SSLHandshakeException"));
      }
    }
  }

  /** A node gives a connection one second, and then tries again. */
  private static ConditionFactory patiently() {
    return await().pollDelay(Duration.ZERO).atMost(Duration.ofMinutes(1));
  }

  private static Tls of(Role role) {
    return Tls.read(AUTHORITY.issue(folder.resolve(role.toString()), role.toString()));
  }

  private static ApiServer serverWith(Tls tls) {
    ApiServer started =
        new ApiServer(
            new UnfoundedNode(),
            new ConnectionPolicy(Optional.empty(), Set.of(), AllowedHosts.ANY, Optional.of(tls)),
            new InetSocketAddress("127.0.0.1", 0),
            List.of(),
            2);
    started.start();
    return started;
  }

  private static Identity share(Tls caller, ApiServer with) {
    try (Peers peers = new Peers(AllowedHosts.ANY, Optional.of(caller))) {
      return peers
          .call(
              "127.0.0.1:" + with.port(),
              AdminGrpc.getShareMethod(),
              Charter.getDefaultInstance(),
              Duration.ofMinutes(1))
          .join();
    }
  }

  private static byte[] request(String route) {
    String rest = " HTTP/1.1\r\nHost: 127.0.0.1\r\n";
    return (route.startsWith("/fencepost.")
            ? "POST " + route + rest + "Content-Type: application/grpc\r\nContent-Length: 0\r\n\r\n"
            : "GET " + route.replaceAll("\\*|:\\w+", "x") + rest + "\r\n")
        .getBytes(ISO_8859_1);
  }

  /** The answer up to its first empty line. Empty if the connection is refused or cut off. */
  private static String exchange(SocketFactory caller, byte[] request, int mostBytes)
      throws IOException {
    try (Socket socket = caller.createSocket("127.0.0.1", server.port())) {
      socket.setTcpNoDelay(true);
      socket.getOutputStream().write(request);
      StringBuilder answer = new StringBuilder();
      for (int next;
          answer.length() < mostBytes
              && answer.indexOf("\r\n\r\n") < 0
              && (next = socket.getInputStream().read()) >= 0; ) {
        answer.append((char) next);
      }
      return answer.toString();
    } catch (SSLException | SocketException refused) {
      return "";
    }
  }
}
