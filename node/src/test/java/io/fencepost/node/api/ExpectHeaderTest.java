package io.fencepost.node.api;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.ClaimedPorts;
import io.fencepost.targets.ConnectionPolicy;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Requests that ask to go over to HTTP/2, as those of curl and of Java's HttpClient do. */
final class ExpectHeaderTest {
  private static final String UPGRADE =
      " HTTP/1.1\r\nHost: 127.0.0.1\r\nConnection: Upgrade, HTTP2-Settings\r\nUpgrade: h2c\r\n"
          + "HTTP2-Settings: AAMAAABk\r\n";

  private final ClaimedPorts ports = new ClaimedPorts();
  private final InetSocketAddress address =
      new InetSocketAddress(InetAddress.getLoopbackAddress(), ports.get(0));
  private final ApiServer server =
      new ApiServer(new UnfoundedNode() {}, ConnectionPolicy.DEFAULT, address, List.of(), 2);
  private final Socket socket = new Socket();
  private BufferedReader answer;

  @BeforeEach
  void start() throws IOException {
    server.start();
    socket.connect(address);
    socket.setSoTimeout(120_000);
    answer = new BufferedReader(new InputStreamReader(socket.getInputStream(), US_ASCII));
  }

  @AfterEach
  void stop() throws IOException {
    socket.close();
    server.close();
    ports.close();
  }

  @Test
  void oneThatWaitsToSendItsBodyIsToldToGoOnAndAnswered() throws IOException {
    send("PATCH /v1/entities/a" + UPGRADE + "Expect: 100-continue\r\nContent-Length: 2\r\n\r\n");
    assertThat(answer.readLine()).as("the first answer").startsWith("HTTP/1.1 100");

    send("{}");
    assertThat(answer.lines().filter(line -> line.startsWith("HTTP/")).findFirst().orElseThrow())
        .startsWith("HTTP/1.1 4");
  }

  @Test
  void anyOtherIsUpgraded() throws IOException {
    send("GET /healthz" + UPGRADE + "\r\n");

    assertThat(answer.readLine()).startsWith("HTTP/1.1 101");
  }

  private void send(String text) throws IOException {
    socket.getOutputStream().write(text.getBytes(US_ASCII));
  }
}
