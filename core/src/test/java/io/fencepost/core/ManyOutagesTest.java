package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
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
    shard.relist(
        1,
        IntStream.range(0, DATABASES)
            .mapToObj(n -> Database.newBuilder().setId(3 + n).setName("db" + n))
            .toArray(Database.Builder[]::new));
    shard.bringPharmacyBack();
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

  private void writeToAll(String entity, String value) {
    for (int n = 0; n < DATABASES; n++) {
      String key = entity + "/" + n;
      long token = shard.ask(lock(key)).getGranted().getToken();
      assertThat(shard.ask(commit(token, part("db" + n, value)).setEntity(key)).hasSaved())
          .isTrue();
    }
  }
}
