package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A shard splits while "pharmacy" is down, and has a backlog. */
class SplitBacklogTest {
  private static final long HALF = KeyHash.SPACE / 2;
  private static final int LONG = 20_000;

  private LoneShard shard = new LoneShard(Map.of());
  private List<String> entities = List.of();

  @Test
  void aLongBacklogIsNotReadAtTheSplitButShedAfterIt() {
    queueUp(LONG);

    assertThat(shard.split(HALF)).isEmpty();

    assertThat(shard.backlogRows()).isEqualTo(LONG);

    assertThat(shard.pharmacyQueue().getCounting()).isTrue();
    shard.pass(Duration.ofMillis(50));
    assertThat(shard.backlogRows()).isGreaterThan(below(HALF));
    assertThat(shard.pharmacyQueue().getCounting()).isFalse();
    assertThat(shard.pharmacyQueue().getPending()).isEqualTo(below(HALF));
    assertAllIsShedFrom(HALF);
  }

  @Test
  void whatTheOtherShardOwnsIsNeverDelivered() {
    queueUp(LONG);
    shard.split(HALF);

    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(10));

    assertThat(shard.backlogRows()).isZero();
    assertThat(shard.pharmacyQueue().getPending()).isZero();
    assertThat(shard.delivered().stream().filter(entity -> KeyHash.of(entity) >= HALF))
        .as("the other shard's entities that were delivered")
        .isEmpty();
    assertThat(shard.delivered()).hasSize(below(HALF));
  }

  @Test
  void sheddingGoesOnAfterARestartAndAnotherSplit() {
    queueUp(LONG);
    shard.split(HALF);
    shard.pass(Duration.ofMillis(100));
    shard.restartWithFoundingList();
    shard.pass(Duration.ofMillis(100));
    assertThat(shard.backlogRows()).isGreaterThan(below(HALF));

    shard.split(HALF / 2);

    assertAllIsShedFrom(HALF / 2);
  }

  @Test
  void aShortBacklogIsDividedAtOnceInAFormatThatOlderNodesRead() {
    queueUp(1_000);

    shard.split(HALF);

    assertThat(shard.backlogRows()).isEqualTo(below(HALF));
  }

  @Test
  void whatTheOtherShardOwnsTakesNoneOfTheBudget() {
    shard = new LoneShard(Map.of("backlogBudgetBytes", 4_000_000));
    queueUp(LONG);
    String own = entities.stream().filter(it -> KeyHash.of(it) < HALF).findFirst().orElseThrow();
    String large = '"' + "x".repeat(100_000) + '"';
    for (int i = 0; i < 40; i++) {
      add(entities.stream().filter(it -> KeyHash.of(it) >= HALF).findFirst().orElseThrow(), large);
    }
    shard.pass(Duration.ofSeconds(3));
    assertThat(add(own, "1").getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);

    shard.split(HALF);

    assertThat(shard.pharmacyQueue().getCounting()).isTrue();
    assertThat(add(own, "2").hasSaved()).as("saved while the backlog is counted").isTrue();
    shard.pass(Duration.ofMillis(50));
    assertThat(shard.pharmacyQueue().getCounting()).isFalse();
    assertThat(add(own, "3").hasSaved()).as("saved while the backlog is shed").isTrue();
    List<Response> answers = IntStream.range(0, 40).mapToObj(i -> add(own, large)).toList();
    assertThat(answers.get(39).getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);
    assertThat(shard.backlogRows())
        .as("rows that are still to be shed")
        .isGreaterThan(below(HALF) + 100);
  }

  private Response add(String entity, String value) {
    long token = shard.ask(lock(entity)).getGranted().getToken();
    return shard.ask(commit(token, part("pharmacy", value)).setEntity(entity));
  }

  private void assertAllIsShedFrom(long at) {
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.backlogRows()).isEqualTo(below(at));
    assertThat(shard.pharmacyQueue().getPending()).isEqualTo(below(at));
  }

  private int below(long at) {
    return (int) entities.stream().filter(entity -> KeyHash.of(entity) < at).count();
  }

  private void queueUp(int updates) {
    entities = IntStream.range(0, updates).mapToObj(number -> "patient/" + number).toList();
    for (int from = 0; from < updates; from += 1_000) {
      shard.send(
          entities.subList(from, from + 1_000).stream()
              .map(entity -> patch("a", increment("pharmacy")).setEntity(entity))
              .toArray(Request.Builder[]::new));
    }
    shard.pass(Duration.ofSeconds(3));
    assertThat(shard.backlogRows()).isEqualTo(updates);
  }
}
