package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.QueueControl;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Seven databases read much of their backlogs, and then a healthy one needs the room. */
class CatchUpBesideOthersTest {
  private static final List<String> ALL =
      List.of("records", "pharmacy", "lab", "imaging", "billing", "wards", "diet", "beds");
  private static final List<String> OTHERS = ALL.subList(1, ALL.size());
  private static final int UPDATES_OF_EACH = 100;
  private static final String VALUE = '"' + "x".repeat(300_000) + '"';

  private final LoneShard shard = new LoneShard(Map.of());

  CatchUpBesideOthersTest() {
    shard.relist(
        1,
        ALL.stream()
            .map(name -> Database.newBuilder().setId(1 + ALL.indexOf(name)).setName(name))
            .toArray(Database.Builder[]::new));
    shard.bringPharmacyBack();
    for (String database : ALL) {
      write(database, "first", "1");
      shard.pass(ofSeconds(1));
      pause(database, true);
      for (int n = 0; n < UPDATES_OF_EACH; n++) {
        write(database, "patient/" + n, VALUE);
      }
      shard.delayAnswers(database, ofSeconds(1));
    }
    shard.pass(ofSeconds(5));
  }

  @Test
  void databasesThatFailAgainDelayNoOther() {
    shard.takePharmacyDown();
    for (String database : OTHERS) {
      pause(database, false);
      shard.pass(ofMillis(900));
    }
    shard.pass(ofSeconds(3));

    assertCatchesUp();
  }

  @Test
  void norDoThoseThatArePaused() {
    for (String database : OTHERS) {
      shard.delayAnswers(database, ofSeconds(20));
      pause(database, false);
      shard.pass(ofMillis(900));
      pause(database, true);
    }
    shard.pass(ofSeconds(3));

    assertCatchesUp();
  }

  @Test
  void norDoThoseThatAreSlow() {
    OTHERS.forEach(database -> pause(database, false));
    shard.pass(ofMillis(900));
    OTHERS.forEach(database -> shard.delayAnswers(database, ofSeconds(20)));
    shard.pass(ofSeconds(3));

    assertCatchesUp();
  }

  /** That takes 7 s with four batches at a time, and 25 s with one. */
  private void assertCatchesUp() {
    pause("records", false);
    shard.pass(ofSeconds(10));
    assertThat(shard.report().getQueues(0).getPending()).as("left for the healthy one").isZero();

    shard.bringPharmacyBack();
    OTHERS.forEach(database -> shard.delayAnswers(database, ofMillis(10)));
    OTHERS.forEach(database -> pause(database, false));
    shard.pass(ofSeconds(25));
    assertThat(shard.delivered())
        .doesNotHaveDuplicates()
        .hasSize(ALL.size() * (1 + UPDATES_OF_EACH));
    assertThat(shard.backlogRows()).isZero();
  }

  private void pause(String database, boolean paused) {
    shard.controls(
        List.of(QueueControl.newBuilder().setDatabase(database).setPaused(paused).build()));
  }

  private void write(String database, String entity, String value) {
    String key = database + "/" + entity;
    long token = shard.ask(lock(key)).getGranted().getToken();
    assertThat(shard.ask(commit(token, part(database, value)).setEntity(key)).hasSaved()).isTrue();
  }
}
