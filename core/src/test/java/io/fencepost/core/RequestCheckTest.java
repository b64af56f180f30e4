package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RequestCheckTest {
  private static final String FULL_PART = "\"" + "x".repeat(Limits.MAX_PART_BYTES - 2) + "\"";

  @Test
  void letsThroughWhatIsJustWithinTheLimits() {
    assertThat(
            List.of(
                lock("é".repeat(Limits.MAX_KEY_BYTES / 2)),
                commit(Limits.TOKEN_LIMIT - 1, part("records", FULL_PART)),
                commit(1, part("records", ""), part("pharmacy", " null ")),
                patch("k".repeat(Limits.MAX_IDEMPOTENCY_KEY_BYTES), increment("records"))))
        .allMatch(request -> RequestCheck.problemWith(request.build()).isEmpty());
  }

  @Test
  void refusesBadKeysTokensAndTimes() {
    assertRefused(Code.INVALID, lock(""));
    assertRefused(Code.INVALID, lock("é".repeat(Limits.MAX_KEY_BYTES / 2) + "x"));
    assertRefused(Code.INVALID, lock("\ud800"));
    assertRefused(Code.INVALID, Request.newBuilder().setEntity(PATIENT));
    assertRefused(Code.INVALID, commit(0, part("records", "1")));
    assertRefused(Code.INVALID, commit(Limits.TOKEN_LIMIT, part("records", "1")));
    assertRefused(Code.INVALID, lock(PATIENT).setLock(Lock.newBuilder().setLeaseMs(1)));
    assertRefused(Code.INVALID, lock(PATIENT).setLock(Lock.newBuilder().setLeaseMs(-1)));
    assertRefused(Code.INVALID, lock(PATIENT).setLock(Lock.newBuilder().setWaitMs(-1)));
    assertRefused(Code.INVALID, patch("", increment("records")));
  }

  @Test
  void refusesUpdatesOfTheWrongShapeOrSize() {
    assertRefused(Code.INVALID, commit(1));
    assertRefused(Code.INVALID, commit(1, part("records", "1"), part("records", "2")));
    assertSettled(Code.TOO_LARGE, commit(1, part("records", FULL_PART + " ")));
    assertSettled(
        Code.TOO_LARGE,
        commit(
            1, IntStream.range(0, 9).mapToObj(n -> part("d" + n, FULL_PART)).toArray(Part[]::new)));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        " ",
        "{",
        "{} {}",
        "secret",
        "{\"secret\":}",
        "'secret'",
        "NaN",
        "\"\\q\"",
        "[\"\\q\"]",
        "\"open"
      })
  void refusesPartsThatAreNotJson(String value) {
    assertSettled(Code.INVALID, commit(1, part("records", value)));
  }

  @Test
  void refusesPartsThatAreNotUtf8OrAreNestedBeyondReason() {
    ByteString overlong = ByteString.fromHex("22c08022");
    assertSettled(
        Code.INVALID, commit(1, part("records", "").toBuilder().setValue(overlong).build()));
    assertSettled(
        Code.INVALID, commit(1, part("records", "[".repeat(50_000) + "]".repeat(50_000))));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "",
        "{}",
        "[1]",
        "[{'op':'test','path':'/a','value':0,'op':'remove'}]",
        "[{'op':'add','path':'/a','value':{'secret':1,'secret':2}}]",
        "[{'op':'secret','path':'/a'}]",
        "[{'op':'add','path':'/a'}]",
        "[{'op':'add','path':'secret','value':1}]",
        "[{'op':'remove','path':'/~2'}]",
        "[{'op':'copy','path':'/a'}]",
        "[{'op':'increment','path':'/a','value':'secret'}]",
        "[{'op':'increment','path':'/a','value':1e99999999999}]"
      })
  void refusesPatchesThatCouldNeverRun(String operations) {
    assertRefused(Code.INVALID, patch("key", part("records", operations.replace('\'', '"'))));
  }

  private static void assertRefused(Code code, Request.Builder request) {
    assertProblem(code, false, request);
  }

  private static void assertSettled(Code code, Request.Builder request) {
    assertProblem(code, true, request);
  }

  private static void assertProblem(Code code, boolean settled, Request.Builder request) {
    Failure failure = RequestCheck.problemWith(request.build()).orElseThrow();
    assertThat(failure.getCode()).isEqualTo(code);
    assertThat(failure.getSettled()).as("settled").isEqualTo(settled);
    assertThat(failure.getDetail()).isNotEmpty().doesNotContain("secret");
  }
}
