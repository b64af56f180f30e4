package io.fencepost.core;

import static io.fencepost.core.Requests.await;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lockAfter;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.DatabaseDelivery.State;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Those who wait for "pharmacy", which is down, must cost the others nothing. */
class ManyWaitsTest {
  private static final Duration LONG = Duration.ofSeconds(10);

  @Test
  void theWaitsForOneEntityShareTheirLooksAtTheBacklog() {
    assertThat(scansWhileDraining(200)).isEqualTo(scansWhileDraining(1));
  }

  @Test
  void aWaitThatHasNoRoomIsRefusedWithoutARoundOrARead() {
    LoneShard shard = new LoneShard(Map.of("maxWaiters", 100));
    long version = fillWithWaits(shard, "pharmacy");
    shard.limitNewRequests(0);
    shard.stall();

    assertThat(List.of(await(version, "pharmacy"), lockAfter("pharmacy")))
        .extracting(wait -> shard.ask(wait).getFailure().getCode())
        .containsOnly(Code.BUSY);
  }

  @Test
  void aWaitTakesNoRoomOfADatabaseThatHasItsUpdate() {
    LoneShard shard = new LoneShard(Map.of("maxWaiters", 100));
    shard.showAppliedTokens();
    fillWithWaits(shard, "records", "pharmacy");

    long lock = shard.send(lockAfter("records"));
    shard.pass(Duration.ofMillis(50));

    assertThat(shard.answerTo(lock).hasGranted()).isTrue();
  }

  private static long fillWithWaits(LoneShard shard, String... databases) {
    long version =
        shard.ask(patch("a", increment("records"), increment("pharmacy"))).getSaved().getVersion();
    for (int i = 0; i < 20; i++) {
      shard.send(await(version, databases));
    }
    shard.pass(LONG);
    return version;
  }

  private static int scansWhileDraining(int waitsOfEachKind) {
    LoneShard shard = new LoneShard(Map.of());
    shard.showAppliedTokens();
    for (int i = 0; i < 500; i++) {
      shard.ask(patch("key-" + i, increment("pharmacy")));
    }
    long last = shard.ask(patch("last", increment("pharmacy"))).getSaved().getVersion();
    shard.pass(LONG);
    List<Long> waits =
        Stream.generate(() -> shard.send(lockAfter("pharmacy"), await(last, "pharmacy")))
            .limit(waitsOfEachKind)
            .toList();

    shard.reachOnly(50);
    shard.bringPharmacyBack();
    int scans = 0;
    while (shard.backlogRows() > 0) {
      scans = shard.backlogScans();
      shard.pass(Duration.ofMillis(10));
    }
    shard.pass(LONG);

    assertThat(waits)
        .extracting(id -> shard.answerTo(id).getDeliveries().getDatabases(0).getState())
        .containsOnly(State.APPLIED);
    return scans;
  }
}
