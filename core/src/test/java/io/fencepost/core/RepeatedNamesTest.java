package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * A commit with a repeated name is refused, and a client that lost a copy of it learns its fate.
 */
class RepeatedNamesTest {
  private final LoneShard shard = new LoneShard(Map.of());
  private final long token = shard.ask(lock(PATIENT)).getGranted().getToken();
  private final Request.Builder commit =
      commit(token, part("records", "[{\"secret\":5,\"secret\":50}]"));

  @Test
  void itIsRefusedAndLeavesTheGrantAsItWas() {
    Failure failure = answerOfANode().getFailure();

    assertThat(failure.getCode()).as("the refusal of a repeated name").isEqualTo(Code.INVALID);
    assertThat(failure.getSettled()).isFalse();
    assertThat(failure.getDetail()).contains("repeats a name").doesNotContain("secret");
    assertThat(shard.ask(commit(token, part("records", "1"))).hasSaved()).isTrue();
  }

  @Test
  void itIsRefusedForGoodOnceTheGrantHasEnded() {
    shard.pass(ofSeconds(5));

    Failure failure = answerOfANode().getFailure();

    assertThat(failure.getCode()).isEqualTo(Code.FENCED);
    assertThat(failure.getSettled()).isTrue();
  }

  @Test
  void aCopyOfOneThatAnOlderLeaderSavedIsAnsweredFromItsReceipt() {
    assertThat(shard.askAnOlderLeader(commit).hasSaved()).isTrue();

    assertThat(answerOfANode().getSaved().getVersion()).isEqualTo(token);
  }

  private Response answerOfANode() {
    return RequestCheck.problemWith(commit.build())
        .map(problem -> Response.newBuilder().setFailure(problem).build())
        .orElseGet(() -> shard.ask(commit));
  }
}
