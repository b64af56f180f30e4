package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Sender;
import io.fencepost.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class AuthorTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void eachUpdateKeepsItsOwnNamesAndTimeThroughABacklogAndARestart() {
    shard.pass(Duration.ofSeconds(1));
    long token = shard.ask(lock(PATIENT)).getGranted().getToken();
    shard.ask(by("ward-7", "Dr. Ødegård", commit(token, part("pharmacy", "{}"))));
    shard.pass(Duration.ofSeconds(1));
    shard.send(
        by("feed", "", patch("a", increment("pharmacy"))),
        patch("b", increment("pharmacy")).setActor("clerk"));
    shard.pass(Duration.ofSeconds(10));
    assertThat(shard.backlogRows()).isEqualTo(3);
    shard.restartWithFoundingList();
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(20));

    assertThat(shard.writesTaken())
        .extracting(
            it -> it.getAuthor().getCaller(), it -> it.getAuthor().getActor(), Write::getTimeMs)
        .containsExactly(
            tuple("ward-7", "Dr. Ødegård", 1_000L),
            tuple("feed", "", 2_000L),
            tuple("", "clerk", 2_000L));
  }

  @Test
  void anotherServerMayRepeatAWriteAndTheFirstNamesStay() {
    long version =
        shard.ask(by("one", "ann", patch("a", increment("records")))).getSaved().getVersion();
    long again =
        shard.ask(by("two", "bob", patch("a", increment("records")))).getSaved().getVersion();
    shard.ask(patch("b", increment("records")));
    shard.pass(Duration.ofSeconds(1));

    assertThat(again).isEqualTo(version);
    assertThat(shard.writesTaken())
        .extracting(Write::hasAuthor, it -> it.getAuthor().getActor())
        .containsExactly(tuple(true, "ann"), tuple(false, ""));
  }

  @Test
  void anActorThatADatabaseCouldNotStoreIsRefused() {
    for (String actor : List.of("a\0b", "a\nb", "é".repeat(129))) {
      assertThat(RequestCheck.problemWith(lock(PATIENT).setActor(actor).build())).isPresent();
    }
    assertThat(RequestCheck.problemWith(lock(PATIENT).setActor("é".repeat(128)).build())).isEmpty();
  }

  private static Request.Builder by(String caller, String actor, Request.Builder write) {
    return write.setSender(Sender.newBuilder().setName(caller)).setActor(actor);
  }
}
