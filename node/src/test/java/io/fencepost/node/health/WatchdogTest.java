package io.fencepost.node.health;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.node.health.Watchdog.Stall;
import java.time.Duration;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class WatchdogTest {
  private final Watchdog watchdog = new Watchdog();
  private final Activity work = new Activity();
  private final Watchdog.Watch watch = watchdog.watch("work", work);

  @Test
  void workThatMovesOnOrHasEndedIsNoStall() {
    for (int i = 0; i < 100; i++) {
      work.begin();
      assertThat(watchdog.look(100).millis()).isZero();
    }
    work.end();

    assertThat(after(10_000).millis()).isZero();
  }

  @Test
  void aStallIsRememberedForAWhileAfterItHasEnded() {
    work.begin();
    assertThat(after(2_100)).isEqualTo(new Stall(2_000, "work"));
    assertThat(watch.isStuck()).isTrue();

    work.end();
    assertThat(after(Watchdog.MEMORY_MILLIS).millis()).isEqualTo(2_000);
    assertThat(watch.isStuck()).isFalse();
    assertThat(after(100).millis()).isZero();
  }

  @Test
  void aLesserStallIsNotForgottenWithTheLongest() {
    work.begin();
    after(5_100);
    work.begin();
    after(2_100);
    work.end();

    assertThat(after(1_500).millis()).isEqualTo(2_000);
  }

  @Test
  void aPauseOfTheWholeProcessIsNoStall() {
    work.begin();
    watchdog.look(50);

    assertThat(watchdog.look(60_000).millis())
        .as("the stall after a frozen minute")
        .isLessThan(Voters.STUCK_MILLIS / 2);
  }

  @Test
  void aThreadThatIsStarvedIsGivenLongerButNotForEver() {
    Activity thread = new Activity();
    watchdog.watchThread("thread", thread);
    thread.begin();

    assertThat(afterWithShare(5_000, 0.1).millis()).as("what its peers hear").isEqualTo(4_900);
    assertThat(watchdog.seesStuckWork()).as("a starved thread taken for stuck").isFalse();
    afterWithShare(5_000, 0);
    assertThat(watchdog.seesStuckWork()).isTrue();
  }

  @Test
  void aThreadOnAMachineThatIsMerelyBusyIsGivenNoLonger() {
    Activity thread = new Activity();
    watchdog.watchThread("thread", thread);
    thread.begin();
    afterWithShare(2_100, 0.5);

    assertThat(watchdog.seesStuckWork()).isTrue();
  }

  @Test
  void starvationIsNoExcuseForADisk() {
    Activity thread = new Activity();
    watchdog.watchThread("thread", thread);
    thread.begin();
    work.begin();
    afterWithShare(2_100, 0.1);

    assertThat(watchdog.seesStuckWork()).isTrue();
  }

  @Test
  void aPoolThatWorksOffALongQueueIsNoStall() {
    WatchedPool pool = new WatchedPool(1, Thread::new);
    watchdog.watchThread("pool", pool::step);
    Semaphore turns = new Semaphore(0);
    for (int i = 0; i < 20; i++) {
      pool.execute(turns::acquireUninterruptibly);
    }
    try {
      for (int i = 0; i < 10; i++) {
        assertThat(after(500).millis()).as("the stall of a flooded pool").isLessThan(500);
        long ended = i + 1;
        turns.release();
        await()
            .atMost(Duration.ofMinutes(1))
            .pollInterval(Duration.ofMillis(1))
            .until(() -> pool.getCompletedTaskCount() == ended);
      }
      assertThat(after(2_100)).isEqualTo(new Stall(2_000, "pool"));
    } finally {
      turns.release(20);
      pool.shutdown();
    }
  }

  private Stall afterWithShare(long millis, double share) {
    Stall stall = Stall.NONE;
    for (long passed = 0; passed < millis; passed += 100) {
      watchdog.allowForStarvation(() -> share);
      stall = watchdog.look(100);
    }
    return stall;
  }

  private Stall after(long millis) {
    Stall stall = Stall.NONE;
    for (long passed = 0; passed < millis; passed += 100) {
      stall = watchdog.look(100);
    }
    return stall;
  }
}
