package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A database has seen more than the replica has, which matters only if that asks. */
class AbsenceTest {
  private static final Mark OWN = new Mark(1, 1, 4);
  private static final Mark MARKED = new Mark(1, 1, 5);

  private final Values databases = new Values();
  private long millis;
  private long wallAheadMillis;
  private final Absence absence =
      new Absence(databases, () -> millis * 1_000_000, () -> millis + wallAheadMillis, true);

  @BeforeEach
  void mark() {
    databases.markedIndex = MARKED.logIndex();
  }

  @Test
  void aUsualChangeOfLeaderAsksNoDatabaseAndALongOneDoes() {
    leaderlessFor(1_500);
    assertThat(absence.letsVoteFor(OWN, OWN)).isTrue();

    leaderlessFor(1_000);
    assertHeedsTheMark();
  }

  @Test
  void aReplicaThatWasFrozenAsksUntilItHasCaughtUp() {
    millis += 5_000;
    assertHeedsTheMark();
    absence.tick(/* hasLeader= */ true, OWN);
    assertHeedsTheMark();

    absence.tick(/* hasLeader= */ true, MARKED);
    databases.markedIndex++;
    assertThat(absence.letsStand(MARKED)).isTrue();
  }

  @Test
  void soDoesOneWhoseWallClockLeaps() {
    wallAheadMillis = 60_000;

    assertHeedsTheMark();
  }

  private void leaderlessFor(int howLong) {
    for (long until = millis + howLong; millis < until; millis += 100) {
      absence.tick(/* hasLeader= */ false, OWN);
    }
  }

  private void assertHeedsTheMark() {
    assertThat(absence.letsStand(OWN)).isFalse();
    assertThat(absence.letsVoteFor(OWN, OWN)).isFalse();
    assertThat(absence.letsVoteFor(MARKED, OWN)).isTrue();
  }
}
