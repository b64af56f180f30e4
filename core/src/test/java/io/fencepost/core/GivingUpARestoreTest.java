package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A resync has left the restore of a row to an update that is then parked. */
class GivingUpARestoreTest {
  private final LoneShard shard = new LoneShard(Map.of());
  private long rejected;

  private void leaveTheRestoreToAnUpdateThatIs(Answer.Verdict verdict) {
    shard.answerAll(Answer.newBuilder().setVerdict(verdict));
    rejected = save();
    QueueControl.Builder resync = QueueControl.newBuilder();
    resync
        .addResumptionsBuilder()
        .setEntity("x")
        .setToken(rejected)
        .setPart(rejected)
        .setReason(ParkedChain.Reason.DATABASE_BEHIND);
    control(resync);
  }

  @Test
  void theNextPartRestoresTheRow() {
    leaveTheRestoreToAnUpdateThatIs(Answer.Verdict.REJECTED);
    long correction = save();

    giveUp();

    assertThat(Iterables.getLast(shard.writesTaken()))
        .extracting(Write::getToken, Write::getAlsoRestores)
        .containsExactly(correction, true);
  }

  @Test
  void anUndecidedUpdateThatHasArrivedNeedsNone() {
    leaveTheRestoreToAnUpdateThatIs(Answer.Verdict.UNDECIDED);
    assertThat(shard.report().getQueues(0).getParked()).isOne();

    giveUp();

    assertThat(shard.report().getQueues(0).getParked()).isZero();
    assertThat(shard.writesTaken())
        .last()
        .extracting(Write::getKind)
        .isEqualTo(Write.Kind.TOKEN_ONLY);
  }

  @Test
  void withoutOneNothingIsGivenUp() {
    leaveTheRestoreToAnUpdateThatIs(Answer.Verdict.REJECTED);

    giveUp();

    assertThat(shard.report().getQueues(0).getParked()).isOne();
    assertThat(shard.writesTaken()).noneMatch(it -> it.getKind() == Write.Kind.TOKEN_ONLY);
  }

  private long save() {
    long token = shard.ask(lock("x")).getGranted().getToken();
    shard.ask(commit(token, part("records", "1")).setEntity("x"));
    shard.pass(ofSeconds(1));
    return token;
  }

  private void giveUp() {
    shard.answerAll(Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED));
    QueueControl.Builder wish = QueueControl.newBuilder();
    wish.getGiveUpBuilder().setEntity("x").setToken(rejected).setBy("me").setReason("mistyped");
    control(wish);
  }

  private void control(QueueControl.Builder control) {
    shard.controls(List.of(control.setDatabase("records").build()));
    shard.pass(ofSeconds(3));
  }
}
