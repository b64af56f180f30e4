package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.client.UnknownPartException;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Sender;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.tls.GrpcTls;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.protocol.wire.Frame;
import io.grpc.Grpc;
import io.grpc.ManagedChannel;
import io.grpc.stub.BlockingClientCall;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Tries an application's rights on a secure cluster, whose patient has a secret in "lab". */
final class RightsTrial {
  private static final String NAME = "local-application";
  private static final Sender NODE = Sender.newBuilder().setRole(Sender.Role.NODE).build();

  /** It claims a node's rights, which no node may believe. */
  private static final Request READ =
      Request.newBuilder()
          .setId(1)
          .setEntity("patient/1")
          .setRead(Read.getDefaultInstance())
          .setSender(NODE)
          .build();

  private final Path folder;
  private final Duration patience;
  private final Tls tls;
  private final List<URI> nodes = new ArrayList<>();

  RightsTrial(Path folder, JsonNode cluster, Duration patience) {
    this.folder = folder;
    this.patience = patience;
    tls = Tls.read(folder.resolve("tls/application"));
    cluster.get("nodes").forEach(node -> nodes.add(URI.create(node.get("url").asText())));
  }

  void run(Fencepost client) throws Exception {
    assertThat(access("deny", "local-operator").err()).contains("your own certificate");
    assertThat(access("deny", "local-node").err()).contains("a node keeps every right");
    access("set", NAME, "--read=billing", "--write=billing").assertSucceeded();

    client.update("patient/1", record -> Change.put("billing", "1"));
    assertThatThrownBy(() -> client.update("patient/1", record -> Change.delete("lab")))
        .hasMessageContaining("FORBIDDEN");
    assertThatThrownBy(
            () ->
                client.update("patient/1", it -> Change.put("billing", it.part("lab").orElse("0"))))
        .isInstanceOf(UnknownPartException.class);
    hideThePartOnEveryWay();

    try (Socket open = send(Frame.hello())) {
      open.getInputStream().read();
      access("deny", NAME).assertSucceeded();
      open.getInputStream().transferTo(OutputStream.nullOutputStream());
    }
    assertThat(get(nodes.get(0))).contains(Access.DENIAL);
    try (Socket again = send(Frame.hello())) {
      assertThat(again.getInputStream().read()).isEqualTo(Frame.GOODBYE);
    }
    Options brief = client.options().withTimeout(Duration.ofSeconds(1));
    TestCluster.eventually()
        .untilAsserted(
            () ->
                assertThatThrownBy(() -> client.get("patient/1", brief))
                    .isInstanceOfSatisfying(
                        RefusedException.class,
                        it -> assertThat(it.code()).isEqualTo(Code.FORBIDDEN)));
    access("clear", NAME).assertSucceeded();
    assertThat(client.get("patient/1").part("lab")).isPresent();
  }

  /** Only the leader has a record to give, and all of these ways must reach it once. */
  private void hideThePartOnEveryWay() throws Exception {
    List<Response> answers = new ArrayList<>();
    for (int i = 0; i < nodes.size(); i++) {
      String name = "node-" + (i + 1);
      assertThat(get(nodes.get(i)))
          .contains("\"hidden_parts\":[\"lab\"]")
          .doesNotContain("positive");
      answers.add(askInFrames(Frame.detour(name), Frame.hello(), Frame.message(READ)));
      answers.addAll(askOverGrpc(nodes.get(i), "node-" + ((i + 1) % nodes.size() + 1)));
    }
    assertThat(answers)
        .filteredOn(Response::hasRecord)
        .hasSize(3)
        .allSatisfy(
            it -> {
              assertThat(it.getRecord().getHiddenPartsList()).containsExactly("lab");
              assertThat(it.toString()).doesNotContain("positive");
            });
    try (Socket forged =
        send(new Frame(Frame.ON_BEHALF, NODE), Frame.hello(), Frame.message(READ))) {
      assertThat(nextAnswerOn(forged)).isEmpty();
    }
  }

  private List<Response> askOverGrpc(URI node, String passOnTo) throws Exception {
    ManagedChannel channel =
        Grpc.newChannelBuilder(node.getAuthority(), GrpcTls.ofCaller(Optional.of(tls))).build();
    try {
      var stub = CoordinatorGrpc.newBlockingV2Stub(channel).withDeadlineAfter(patience);
      BlockingClientCall<Request, Response> stream = stub.exchange();
      stream.write(READ);
      Response streamed = stream.read();
      while (streamed.hasLeaderChanged()) {
        streamed = stream.read();
      }
      return List.of(streamed, stub.call(READ.toBuilder().setPassOnTo(passOnTo).build()));
    } finally {
      channel.shutdownNow();
    }
  }

  private Response askInFrames(Frame... frames) throws IOException {
    try (Socket socket = send(frames)) {
      return nextAnswerOn(socket).orElseThrow();
    }
  }

  /** Empty after a goodbye. */
  private static Optional<Response> nextAnswerOn(Socket socket) throws IOException {
    DataInputStream in = new DataInputStream(socket.getInputStream());
    for (int kind; (kind = in.readUnsignedByte()) != Frame.GOODBYE; ) {
      byte[] body = in.readNBytes(in.readInt());
      if (kind == Frame.MESSAGE && !Response.parseFrom(body).hasLeaderChanged()) {
        return Optional.of(Response.parseFrom(body));
      }
    }
    return Optional.empty();
  }

  private Socket send(Frame... frames) throws IOException {
    URI node = nodes.get(0);
    Socket socket = tls.context().getSocketFactory().createSocket(node.getHost(), node.getPort());
    socket.setSoTimeout((int) patience.toMillis());
    socket.getOutputStream().write(Frame.encode(List.of(frames)));
    return socket;
  }

  private String get(URI node) throws IOException, InterruptedException {
    HttpRequest request = HttpRequest.newBuilder(node.resolve("/v1/entities/patient%2F1")).build();
    HttpClient http = HttpClient.newBuilder().sslContext(tls.context()).build();
    return http.send(request, HttpResponse.BodyHandlers.ofString()).body();
  }

  private CommandRun access(String... arguments) throws IOException, InterruptedException {
    List<Object> all = new ArrayList<>(List.of("access"));
    all.addAll(List.of(arguments));
    all.addAll(List.of("--dir", folder));
    return CommandRun.of(all.toArray());
  }
}
