package io.fencepost.client;

import static io.fencepost.harness.timeline.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.Crowd.Calls;
import io.fencepost.protocol.Limits;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Real clients and a real shard share one busy entity, in simulated time. No figure here depends on
 * the machine. See journal/busy-entity.md.
 */
class BusyEntityTest {
  private static final int SERVERS = 600;
  private static final int SECONDS = 90;
  private static final long LEASE_MILLIS = Limits.DEFAULT_LEASE_MILLIS;

  private record Outcome(Calls healthy, Calls starved) {}

  /** A hundred updates a second and commits of 50 ms, while some servers hear everything late. */
  private static Outcome starving(int count, long leastMillis, long mostMillis) {
    Crowd crowd = new Crowd(1, SERVERS, 50, SECONDS);
    List<SimulatedServer> starved = crowd.setApart(count);
    starved.forEach(server -> server.starve(crowd.millis(leastMillis, mostMillis)));
    double share = (double) count / SERVERS;
    crowd.updatesElsewhere(crowd.servers, 300 * (1 - share));
    crowd.updatesElsewhere(starved, 300 * share);
    Outcome outcome =
        new Outcome(
            crowd.updates(crowd.servers, 100 * (1 - share)), crowd.updates(starved, 100 * share));
    crowd.run();
    assertThat(outcome.healthy.failed()).isZero();
    return outcome;
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 50, 300})
  void theRateDoesNotHangOnTheCommits(int commitMillis) {
    Crowd crowd = new Crowd(1, SERVERS, commitMillis, SECONDS);
    Calls calls = crowd.updates(crowd.servers, 100);
    crowd.run();

    assertThat(calls.waitMillis(0.99)).isLessThan(2 * commitMillis + 100);
  }

  @Test
  void aServerThatAnswersAfterSecondsCostsTheOthersOneLeaseAtATime() {
    Outcome outcome = starving(1, 500, 5_000);

    assertThat(outcome.healthy.waitMillis(0.5)).isLessThan(LEASE_MILLIS / 2);
    assertThat(outcome.healthy.waitMillis(0.99)).isLessThan(2 * LEASE_MILLIS);
    assertThat(outcome.starved.mostRuns).isLessThanOrEqualTo(1 + 30_000 / (int) LEASE_MILLIS);
  }

  /** Their leases add up, but no other call fails. */
  @Test
  void manySuchServersOnlyDelayTheOthers() {
    Outcome outcome = starving(60, 500, 5_000);

    assertThat(outcome.healthy.waitMillis(0.5)).isLessThan(15_000);
    assertThat(outcome.starved.mostRuns).isLessThanOrEqualTo(1 + 30_000 / (int) LEASE_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 60})
  void serversThatNeverAnswerCostThemFarLess(int count) {
    assertThat(starving(count, 500_000, 500_000).healthy.waitMillis(0.99)).isLessThan(500);
  }

  /** Their turns alone would need more than all of the entity's time. */
  @Test
  void slowServersWaitLongerThanTheOthersAndAreServed() {
    Outcome outcome = starving(60, 30, 300);

    assertThat(outcome.healthy.waitMillis(0.5)).isLessThan(9_000);
    assertThat(outcome.starved.failed()).isLessThan(outcome.starved.begun / 100);
  }

  @Test
  void callersThatLockKeepTheirPlaceAmongThoseThatWorkAhead() {
    Crowd crowd = new Crowd(1, SERVERS, 50, SECONDS);
    Calls ahead = crowd.updates(crowd.servers, 98);
    Calls locking = crowd.locks(crowd.servers, 2, () -> 0);
    crowd.run();

    assertThat(ahead.waitMillis(0.99)).isLessThan(500);
    assertThat(locking.waitMillis(0.99)).isLessThan(500);
  }

  /** A turn takes the function's time, a round trip of 10 ms at most, and perhaps a commit. */
  @ParameterizedTest
  @CsvSource({"1, 10, false", "600, 10, false", "600, 10, true", "1, 10, true", "600, 100, false"})
  void callsAboveTheCapacityDoNotLowerIt(int servers, int thinkMillis, boolean lock) {
    Crowd crowd = new Crowd(1, servers, 2, 2 * SECONDS);
    double aSecond = 2_000.0 / thinkMillis;
    Calls calls =
        lock
            ? crowd.locks(crowd.servers, aSecond, crowd.millis(thinkMillis, thinkMillis))
            : crowd.updates(crowd.servers, aSecond, crowd.millis(thinkMillis, thinkMillis));
    crowd.run();

    assertThat(calls.savedMeanwhile).isGreaterThan(2 * SECONDS * 1_000 / (thinkMillis + 12));
  }

  @Test
  void aFrozenServerWithManyWaitingLocksCostsOneLeaseAndIsServedAfterwards() {
    Crowd crowd = new Crowd(1, 10, 2, 20);
    SimulatedServer frozen = crowd.setApart(1).get(0);
    Calls healthy = crowd.updates(crowd.servers, 20);
    crowd.world.runFor(SECOND);
    int[] granted = {0};
    for (int i = 0; i < 20; i++) {
      var unused =
          frozen.client.lockAsync(Crowd.BUSY).thenAccept(Grant::close).thenRun(() -> granted[0]++);
    }
    crowd.world.runFor(SECOND / 100);
    frozen.freeze(14 * SECOND);
    crowd.run();

    assertThat(healthy.longestGapMillis).isBetween(LEASE_MILLIS, LEASE_MILLIS + 500);
    assertThat(granted[0]).isEqualTo(20);
  }
}
