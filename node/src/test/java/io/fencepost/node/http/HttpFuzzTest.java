package io.fencepost.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import com.linecorp.armeria.common.RequestHeadersBuilder;
import io.fencepost.core.base.Json;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import java.io.IOException;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

class HttpFuzzTest {
  private static final List<HttpMethod> METHODS =
      List.of(HttpMethod.GET, HttpMethod.POST, HttpMethod.PATCH, HttpMethod.DELETE);

  /** The path, If-Match, Idempotency-Key and body, with a bar between them. */
  static Stream<byte[]> seeds() {
    return Stream.of(
            "patient%2F42?x=1|||",
            "%C3%A9/lock|||{'lease_ms': 2000, 'wait_ms': 0}",
            "a/renew|||{'token': 7}",
            "a/commit|||{'token': 7, 'parts': {'a': {'b\\\\': [1.10, ' \\' ']}, 'c': null, 'd': 1}}",
            "a|'7'|key|{'parts': {'a': [{'op': 'increment', 'path': '/n', 'value': 1}]}}")
        .map(seed -> seed.replace('\'', '"').getBytes(ISO_8859_1));
  }

  @MethodSource("seeds")
  @FuzzTest
  void aRequestIsAClientErrorOrCarriesExactlyThePartsOfItsBody(byte[] input) throws IOException {
    String[] fields = new String(input, ISO_8859_1).split("\\|", 4);
    if (fields.length < 4) {
      return;
    }
    byte[] body = fields[3].getBytes(ISO_8859_1);
    for (HttpMethod method : METHODS) {
      RequestHeadersBuilder headers = RequestHeaders.builder(method, "/");
      if (!add(headers, "If-Match", fields[1]) || !add(headers, "Idempotency-Key", fields[2])) {
        return;
      }
      try {
        check(
            EntityRequests.parse("/v1/entities/" + fields[0], headers.build(), body).request(),
            body);
      } catch (Problem problem) {
        check(problem.toResponse());
      }
    }
  }

  /** False if the HTTP server would not have let this value in. */
  private static boolean add(RequestHeadersBuilder headers, String name, String value) {
    try {
      if (!value.isEmpty()) {
        headers.add(name, value);
      }
      return true;
    } catch (IllegalArgumentException notAHeader) {
      return false;
    }
  }

  private static void check(Request request, byte[] body) throws IOException {
    assertThat(Request.parseFrom(request.toByteArray())).isEqualTo(request);
    RequestCheck.problemWith(request).map(Problem::of).ifPresent(it -> check(it.toResponse()));
    if (!request.hasCommit()) {
      return;
    }
    JsonNode sent;
    try {
      sent = Json.parse(ByteString.copyFrom(body)).path("parts");
    } catch (NumberFormatException | IOException tooLargeToCompare) {
      return;
    }
    List<Part> parts = request.getCommit().getUpdates(0).getPartsList();
    assertThat(parts).hasSize(sent.size());
    for (Part part : parts) {
      JsonNode value = sent.get(part.getDatabase());
      assertThat(
              value.isNull()
                  ? part.getValue().isEmpty()
                  : value.equals(Json.parse(part.getValue())))
          .isTrue();
    }
  }

  private static void check(AggregatedHttpResponse problem) {
    assertThat(problem.status().isClientError()).isTrue();
    assertThat(Json.isValid(ByteString.copyFrom(problem.content().array()))).isTrue();
  }
}
