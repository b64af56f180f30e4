package io.fencepost.raft;

import static io.fencepost.raft.Stage.ids;
import static io.fencepost.raft.Stage.of;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

/** Disks that have forgotten what no replica at hand can tell them. */
class ForgottenPastTest extends Scene {
  @Test
  void aDiskThatNamesNobodyElseMustHearTheVotersOfTheCharter() {
    begin(1);
    List<LogRecord> old = a.copyOfDisk();
    stage.seek(a, Goal.of(ids(a, b, c)));
    stage.commit(a, "x");
    stage.isolate(a);

    a.restartOn(old);
    a.replica.lineUp(List.of(a.id, b.id, c.id));
    stage.pass(500);

    assertThat(stage.canElect(a)).as("it leads alone").isFalse();
    assertThat(a.status().waitingFor()).isEqualTo(ids(b, c));
    stage.heal();
    stage.elect(b);
    stage.pass(500);
    assertThat(a.replayed).containsExactly("x");
  }

  @Test
  void aFloorThatOnlyALostDiskReachedEndsNoDoubt() {
    List<LogRecord> old = b.copyOfDisk();
    stage.isolate(c);
    stage.commit(a, "x");
    stage.lose(of(Message.InTerm.class));
    stage.join(c, a, b);
    b.restartOn(old);
    stage.pass(100);
    assertThat(b.role()).isEqualTo(Role.FOLLOWER);

    a.restartEmpty();
    stage.heal();

    assertThat(stage.canElect(c)).as("elected without x").isFalse();
    assertThat(a.status().lostDisks()).containsExactly(a.id);
  }
}
