package io.fencepost.node.http;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import java.nio.charset.Charset;
import java.util.Random;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class EntityRequestsTest {
  private static final RequestHeaders POST = RequestHeaders.of(HttpMethod.POST, "/");
  private static final String PATCH_BODY = "{\"parts\": {\"a\": []}}";

  @ParameterizedTest
  @CsvSource({
    "patient%2F42,patient/42",
    "a+b,a+b",
    "%C3%A9,é",
    "%252F,%2F",
    "a;b,a;b",
    "a?allow_unknown_parts=true,a",
    "lock,lock"
  })
  void decodesTheKeyOnceAndChangesNothingElse(String segment, String key) {
    assertThat(get(segment).getEntity()).isEqualTo(key);
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "%", "%4", "%zz", "%-1", "%FF", "%ED%A0%80", "é"})
  void refusesAMalformedKey(String segment) {
    assertProblem("INVALID", () -> get(segment));
  }

  @Test
  void countsAKeysBytesRatherThanItsLetters() {
    assertThat(get("%C3%A9".repeat(256)).getEntity()).hasSize(256);
    assertProblem("INVALID", () -> get("%C3%A9".repeat(256) + "a"));
  }

  @Test
  void takesOnlyFromAReadsQueryAndFromALocksBody() {
    assertThat(get("a?only=lab,adt,lab").getRead().getOnly().getDatabasesList())
        .containsExactly("lab", "adt");
    assertThat(get("a?only=").getRead().hasOnly()).isTrue();
    assertThat(get("a").getRead().hasOnly()).isFalse();
    assertThat(post("lock", "{\"only\": []}").getLock().hasOnly()).isTrue();
    assertProblem("INVALID", () -> get("a?only=lab&only=adt"));
    assertProblem("INVALID", () -> post("lock?only=lab", "{}"));
    assertProblem("INVALID", () -> post("lock", "{\"only\": \"lab\"}"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "return=minimal|false",
        "wait=1, Return = \"minimal\"|false",
        "return=representation|true"
      })
  void aPatchMayPreferAnAnswerWithoutParts(String preference, boolean returnsParts) {
    RequestHeaders headers = RequestHeaders.of(HttpMethod.PATCH, "/", "prefer", preference);
    EntityCall call = EntityRequests.parse("/v1/entities/a", headers, PATCH_BODY.getBytes(UTF_8));
    assertThat(call.request().getPatch().getReturnParts()).isEqualTo(returnsParts);
  }

  @ParameterizedTest
  @ValueSource(strings = {"UTF-8", "ISO-8859-1"})
  void readsAnActorInEitherEncoding(Charset encoding) {
    String sent = new String("Zoë".getBytes(encoding), ISO_8859_1);
    RequestHeaders headers = RequestHeaders.of(HttpMethod.GET, "/", "fencepost-actor", sent);
    assertThat(EntityRequests.parse("/v1/entities/a", headers, new byte[0]).request().getActor())
        .isEqualTo("Zoë");
  }

  @Test
  void aLockMayNameItsClient() {
    assertThat(clientOf("a")).isEqualTo(clientOf("a")).isNotIn(0L, clientOf("b"));
    assertThat(clientOf("")).isZero();
  }

  private static long clientOf(String name) {
    RequestHeaders headers = RequestHeaders.of(HttpMethod.POST, "/", "fencepost-client", name);
    EntityCall call = EntityRequests.parse("/v1/entities/a/lock", headers, "{}".getBytes(UTF_8));
    return call.request().getLock().getClient();
  }

  @Test
  void tellsAnUnknownPathFromAWrongMethod() {
    assertProblem("UNKNOWN_PATH", () -> get("patient/42"));
    assertProblem("METHOD_NOT_ALLOWED", () -> get("a/lock"));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.10                                | 1.10
          -12345678901234567890123e400        | -12345678901234567890123e400
          true                                | true
          "a  \\u00e9 \\" b \\\\"             | "a  \\u00e9 \\" b \\\\"
          { "a b" : [ 1 , "\\\\" , null ] }   | {"a b":[1,"\\\\",null]}
          null                                | ''
          """)
  void keepsAValuesBytesButForTheSpaceBetweenTokens(String sent, String kept) {
    for (String after : new String[] {"}}", " }}", ",\"b\":1}}"}) {
      Request request = post("commit", "{\"token\": 5, \"parts\": {\"a\": " + sent + after);
      assertThat(request.getCommit().getUpdates(0).getParts(0).getValue().toStringUtf8())
          .isEqualTo(kept);
    }
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          lock    | {"lease_ms": 0}
          lock    | {"lease_ms": 60001}
          lock    | {"lease_ms": 4294969296}
          lock    | {"lease_ms": 100.0}
          lock    | {"lease_ms": "100"}
          lock    | {"lease_ms": null}
          lock    | {"wait_ms": -1}
          lock    | {"lease": 100}
          lock    | {"wait_ms": 1, "wait_ms": 1}
          lock    | {} {}
          lock    | {} secret
          lock    | []
          lock    | {
          renew   | {}
          release | {"token": 9007199254740992}
          release | {"token": 18446744073709551617}
          commit  | {"token": 1}
          commit  | {"token": 1, "parts": {}}
          commit  | {"token": 1, "parts": []}
          commit  | {"token": 1, "parts": {"a": 1, "a": 2}}
          commit  | {"token": 1, "parts": {"a": secret}}
          commit  | {"token": 1, "parts": {"a": {"secret": 1, "secret": 2}}}
          """)
  void refusesABodyThatIsNotExactlyRight(String action, String body) {
    assertProblem("INVALID", () -> post(action, body));
  }

  @Test
  void refusesOtherEncodingsAndEndlessNesting() {
    assertProblem(
        "INVALID", () -> EntityRequests.parse("/v1/entities/a/lock", POST, "{}".getBytes(UTF_16)));
    assertProblem("INVALID", () -> post("commit", "{\"parts\": {\"a\":" + "[".repeat(100_000)));
  }

  @Test
  void answersAnyDamageToABodyWithARequestOrAProblem() {
    byte[] good =
        "{\"token\": 5, \"parts\": {\"a\": {\"b\": [1.5, \"é\\n\"]}, \"c\": null}}".getBytes(UTF_8);
    Random random = new Random(1);
    for (int round = 0; round < 20_000; round++) {
      byte[] body = good.clone();
      body[random.nextInt(body.length)] = (byte) random.nextInt(256);
      body[random.nextInt(body.length)] = good[random.nextInt(good.length)];
      try {
        assertThat(EntityRequests.parse("/v1/entities/a/commit", POST, body).request().hasCommit())
            .isTrue();
      } catch (Problem problem) {
        assertThat(problem.code()).isEqualTo("INVALID");
      }
    }
  }

  @Test
  void tellsNoWaitFromTheDefaultWait() {
    assertThat(post("lock", "").getLock().hasWaitMs()).isFalse();
    assertThat(post("lock", "{\"wait_ms\": 0}").getLock().hasWaitMs()).isTrue();
  }

  @Test
  void readsAPatchsHeaders() {
    assertThat(patch("if-match", "\"42\"").getIfVersion()).isEqualTo(42);
    assertThat(patch("if-match", "0").hasIfVersion()).isTrue();
    assertThat(patch("idempotency-key", "k").getIdempotencyKey()).isEqualTo("k");
    assertProblem("INVALID", () -> patch("if-match", "*"));
    assertProblem("INVALID", () -> patch("idempotency-key", "k".repeat(257)));
  }

  @Test
  void refusesAKeyWhoseEncodingItCannotKnow() {
    assertProblem("INVALID", () -> patch("idempotency-key", "røntgen"));
    assertProblem("INVALID", () -> patch("idempotency-key", "rÃ¸ntgen"));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "a?b",
        "a?version=1",
        "a?allow_unknown_parts=true&if_version=1",
        "a?allow_unknown_parts=true&allow_unknown_parts=false"
      })
  void refusesAQueryThatItWouldIgnore(String path) {
    assertProblem("INVALID", () -> get(path));
  }

  @Test
  void refusesAConditionThatItWouldNotCheck() {
    assertProblem("INVALID", () -> patch("If-None-Match", "*"));
    assertProblem("INVALID", () -> patch("If-Unmodified-Since", "Sat, 29 Oct 1994 19:43:31 GMT"));
    RequestHeaders post = POST.toBuilder().add("If-Match", "\"1\"").build();
    byte[] commit = "{\"token\": 5, \"parts\": {\"a\": 1}}".getBytes(UTF_8);
    assertProblem("INVALID", () -> EntityRequests.parse("/v1/entities/a/commit", post, commit));

    RequestHeaders ofACache = RequestHeaders.of(HttpMethod.GET, "/", "If-None-Match", "\"1\"");
    assertThat(EntityRequests.parse("/v1/entities/a", ofACache, new byte[0]).request().hasRead())
        .isTrue();
  }

  private static Request get(String path) {
    return EntityRequests.parse(
            "/v1/entities/" + path, RequestHeaders.of(HttpMethod.GET, "/"), new byte[0])
        .request();
  }

  private static Request post(String action, String body) {
    return EntityRequests.parse("/v1/entities/a/" + action, POST, body.getBytes(UTF_8)).request();
  }

  private static Patch patch(String header, String value) {
    RequestHeaders headers = RequestHeaders.of(HttpMethod.PATCH, "/", header, value);
    return EntityRequests.parse("/v1/entities/a", headers, PATCH_BODY.getBytes(UTF_8))
        .request()
        .getPatch();
  }

  private static void assertProblem(String code, ThrowingCallable parsing) {
    assertThatThrownBy(parsing)
        .isInstanceOfSatisfying(
            Problem.class, problem -> assertThat(problem.code()).isEqualTo(code))
        .hasMessageNotContaining("secret");
  }
}
