package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Write;
import java.time.Duration;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ManyOutagesTest {
  private static final int DATABASES = 16;
  private static final int UPDATES_OF_EACH = 60;
  private static final int VALUE_BYTES = 100_000;
  private static final String VALUE = '"' + "x".repeat(VALUE_BYTES) + '"';

  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void databasesThatAreDownShareWhatMayBeReadOfTheirBacklogsAndAllCatchUp() {
    listAll();
    writeToAll("first", "1");
    shard.pass(Duration.ofSeconds(1));
    shard.takePharmacyDown();
    for (int n = 0; n < UPDATES_OF_EACH; n++) {
      writeToAll("patient/" + n, VALUE);
    }
    shard.pass(Duration.ofSeconds(3));
    // A new leader has nothing in hand, and so keeps all that it reads.
    shard.restartWithFoundingList();
    shard.pass(Duration.ofSeconds(10));

    assertThat(shard.backlogRowsRead() * VALUE_BYTES)
        .as("bytes in the couriers' hands")
        .isBetween(32 << 20, 64 << 20);
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(10));
    assertThat(shard.delivered()).hasSize(DATABASES * (1 + UPDATES_OF_EACH));
    assertThat(shard.backlogRows()).isZero();
  }

  @Test
  void orderedDatabasesThatCatchUpTogetherShareThatTooAndAllGetThere() {
    int updates = 2 * UPDATES_OF_EACH;
    listAll();
    delayAll(Duration.ofMillis(50));
    Answer.Builder applied = Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED);
    shard.answerAll(applied.clone().setNeedsOrder(true));
    writeToAll("first", "1");
    shard.pass(Duration.ofMillis(200));
    shard.answerAll(applied);
    shard.pass(Duration.ofSeconds(1));
    shard.takePharmacyDown();
    for (int n = 0; n < updates; n++) {
      writeToAll("patient/" + n, VALUE);
    }
    shard.pass(Duration.ofSeconds(3));
    shard.restartWithFoundingList();
    delayAll(Duration.ofMillis(500));
    shard.bringPharmacyBack();

    long mostInHand = 0;
    for (int step = 0; step < 600 && shard.backlogRows() > 0; step++) {
      shard.pass(Duration.ofMillis(100));
      long offered = shard.delivered().stream().filter(it -> it.startsWith("patient/")).count();
      int trimmed = DATABASES * updates - shard.backlogRows();
      mostInHand = Math.max(mostInHand, (offered - trimmed) * VALUE_BYTES);
    }

    assertThat(mostInHand).as("bytes that are being written").isBetween(8L << 20, 64L << 20);
    assertThat(shard.backlogRows()).isZero();
    assertThat(shard.writesTaken())
        .filteredOn(it -> it.getEntity().startsWith("patient/"))
        .map(Write::getCommittedUs)
        .hasSize(DATABASES * updates)
        .doesNotContain(0L);
  }

  private void delayAll(Duration delay) {
    IntStream.range(0, DATABASES).forEach(n -> shard.delayAnswers("db" + n, delay));
  }

  private void listAll() {
    shard.relist(
        1,
        IntStream.range(0, DATABASES)
            .mapToObj(n -> Database.newBuilder().setId(3 + n).setName("db" + n))
            .toArray(Database.Builder[]::new));
    shard.bringPharmacyBack();
  }

  private void writeToAll(String entity, String value) {
    for (int n = 0; n < DATABASES; n++) {
      String key = entity + "/" + n;
      long token = shard.ask(lock(key)).getGranted().getToken();
      assertThat(shard.ask(commit(token, part("db" + n, value)).setEntity(key)).hasSaved())
          .isTrue();
    }
  }
}
