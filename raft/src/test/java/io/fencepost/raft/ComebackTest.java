package io.fencepost.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/** A database has the mark of an entry that no running replica has, which only a glance shows. */
class ComebackTest extends Scene {
  @Test
  void aUsualChangeOfLeaderAsksNoDatabase() {
    markBeyondAllLogs();
    stage.isolate(a);
    stage.pass(1_500);

    assertThat(stage.canElect(b)).isTrue();
  }

  @Test
  void aLongOneDoesAndSaysWhyNobodyStands() {
    markBeyondAllLogs();
    stage.isolate(a);
    stage.pass(3_000);

    assertThat(List.of(b, c)).noneMatch(stage::canElect).allMatch(it -> it.showsLoss);
  }

  @Test
  void aVoterThatWasFrozenHelpsNoLogThatLacksAMarkedEntry() {
    stage.isolate(c);
    List<LogRecord> snapshot = b.copyOfDisk();
    stage.commit(a, "x");
    c.mark = a.status().last();
    stage.isolate(a);
    b.open(snapshot, Actor.read(snapshot), Start.TRUSTED);
    c.interruptions++;
    stage.join(b, c);

    assertThat(List.of(b, c)).noneMatch(stage::canElect);

    stage.heal();
    stage.stand(a);
    stage.elect(a);
    assertThat(List.of(b, c)).allMatch(it -> it.replayed.contains("x"));
  }

  @Test
  void norDoesOneWhoseProcessWasStopped() {
    markBeyondAllLogs();
    stage.isolate(a);
    c.open(c.copyOfDisk(), Actor.read(c.copyOfDisk()), Start.TRUSTED);

    assertThat(List.of(b, c)).noneMatch(stage::canElect);
  }

  @Test
  void oneThatHasCaughtUpAsksNoMore() {
    c.interruptions++;
    stage.commit(a, "x");
    markBeyondAllLogs();
    stage.isolate(a);

    assertThat(stage.canElect(c)).isTrue();
  }

  @Test
  void oneThatWasCutOffFromEverythingAsksAgainWhenItsPeerIsBack() {
    stage.isolate(a);
    stage.isolate(c);
    c.mark = null;
    stage.pass(3_000);

    stage.join(b, c);
    assertThat(stage.canElect(b)).as("while the databases have yet to answer").isFalse();
    stage.pass(Actor.GLANCE_MILLIS);
    assertThat(stage.canElect(b)).isTrue();
  }

  @Test
  void aLeaderThatStoodStillBeginsNothingUntilItHasLooked() {
    a.mark = null;
    a.interruptions++;
    assertThat(a.propose("x")).isTrue();
    BooleanSupplier confirmed = a.confirm();
    stage.settle();
    assertThat(confirmed.getAsBoolean()).isFalse();
    assertThat(a.replayed).isEmpty();

    stage.pass(Actor.GLANCE_MILLIS);
    assertThat(confirmed.getAsBoolean()).isTrue();
    assertThat(a.replayed).containsExactly("x");
  }

  @Test
  void itStepsDownWithItsLogUnchangedIfThatIsBehindAMark() {
    Position last = a.status().last();
    markBeyondAllLogs();
    a.interruptions++;
    a.propose("x");
    BooleanSupplier confirmed = a.confirm();
    stage.pass(100);

    assertThat(confirmed.getAsBoolean()).isFalse();
    assertThat(a.status().last()).isEqualTo(last);
    assertThat(stage.canElect(a)).isFalse();
  }

  private void markBeyondAllLogs() {
    Position last = a.status().last();
    List.of(a, b, c).forEach(it -> it.mark = new Position(last.term(), last.index() + 1));
  }
}
