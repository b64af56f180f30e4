package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.QueueControl;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class GivingUpBetweenTriesTest {
  @Test
  void noTryLeavesWhileTheDecisionIsOnItsWayThroughTheLog() {
    for (int millis = 13_000; millis < 15_200; millis += 10) {
      LoneShard shard = new LoneShard(Map.of());
      shard.answerAll(Answer.newBuilder().setVerdict(Answer.Verdict.FAILED));
      long token = shard.ask(lock("x")).getGranted().getToken();
      shard.ask(commit(token, part("records", "1")).setEntity("x"));
      shard.pass(ofMillis(millis));
      assertThat(shard.report().getQueues(0).getParked()).isOne();
      int tries = shard.delivered().size();

      shard.stallSyncs();
      GiveUp.Builder wish =
          GiveUp.newBuilder()
              .setEntity("x")
              .setToken(token)
              .setBy("me")
              .setReason("billed by hand");
      shard.controls(
          List.of(QueueControl.newBuilder().setDatabase("records").setGiveUp(wish).build()));
      shard.pass(ofMillis(300));

      assertThat(shard.delivered()).as("tries, if given up at %s ms", millis).hasSize(tries);
    }
  }
}
