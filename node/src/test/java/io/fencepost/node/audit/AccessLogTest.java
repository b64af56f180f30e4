package io.fencepost.node.audit;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Sender;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class AccessLogTest implements Caller {
  private static final String FORGERY = "a\"}\n{\"caller\":\"alice\"}\r\u2028\u202e";

  private final List<Response> answers = new ArrayList<>();

  @TempDir Path folder;

  @Test
  void aReadIsOneLineThatNamesItsPartsWhateverItsTextsHold() throws IOException {
    Path file = folder.resolve("access.jsonl");
    Response.Builder shown = Response.newBuilder();
    shown
        .getRecordBuilder()
        .setVersion(7)
        .addPartsBuilder()
        .setDatabase("lab")
        .setValue(ByteString.copyFromUtf8("positive"));
    try (AccessLog log = AccessLog.open(file)) {
      log.around(read(FORGERY), this).answer(shown.build());
      log.around(read("elsewhere"), this).answer(failure(Code.NOT_LEADER));
      assertThat(log.around(read("a"), this)).isEqualTo(log.around(read("b"), this));
    }

    assertThat(answers).hasSize(2);
    List<String> lines = Files.readAllLines(file, US_ASCII);
    assertThat(lines).singleElement().asString().doesNotContain("positive");
    JsonNode line = new ObjectMapper().readTree(lines.get(0));
    assertThat(List.of("/caller", "/from", "/actor", "/entity", "/shown/0", "/outcome", "/version"))
        .map(field -> line.at(field).asText())
        .containsExactly("ward-7", "10.0.0.1:5", FORGERY, FORGERY, "lab", "OK", "7");
  }

  @Test
  void linesThatCouldNotBeWrittenAreCountedOnceTheFileIsBack() throws IOException {
    Path file = folder.resolve("access.jsonl");
    try (AccessLog log = AccessLog.open(file)) {
      Files.delete(file);
      Files.createDirectory(file);
      InetSocketAddress from = InetSocketAddress.createUnresolved("10.0.0.1", 5);
      int reads = 300_000;
      for (int i = 0; i < reads; i++) {
        log.noteCall("ward-7", from, "frames", /* isAllowed= */ false);
      }
      Files.delete(file);

      await()
          .atMost(Duration.ofMinutes(1))
          .ignoreExceptions()
          .until(() -> accountedFor(file) == reads);
    }
  }

  private static long accountedFor(Path file) throws IOException {
    ObjectMapper json = new ObjectMapper();
    long count = 0;
    for (String line : Files.readAllLines(file)) {
      count += line.isEmpty() ? 0 : json.readTree(line).path("lost_lines").asLong(1);
    }
    return count;
  }

  private static Request read(String text) {
    return Request.newBuilder()
        .setEntity(text)
        .setActor(text)
        .setSender(Sender.newBuilder().setName("ward-7"))
        .setRead(Read.getDefaultInstance())
        .build();
  }

  private static Response failure(Code code) {
    Response.Builder response = Response.newBuilder();
    response.getFailureBuilder().setCode(code);
    return response.build();
  }

  @Override
  public void answer(Response response) {
    answers.add(response);
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return "ward-7@10.0.0.1:5";
  }
}
