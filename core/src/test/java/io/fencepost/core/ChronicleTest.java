package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The history database is "audit", which is down until the pharmacy is brought back. */
class ChronicleTest {
  private final LoneShard shard = new LoneShard(Map.of());

  @BeforeEach
  void addTheHistory() {
    shard.relist(
        1,
        Database.newBuilder().setId(1).setName("records"),
        Database.newBuilder().setId(2).setName("pharmacy"),
        Database.newBuilder()
            .setId(3)
            .setName("audit")
            .setAddress("jdbc:postgresql://audit/audit")
            .setJdbc(JdbcOptions.newBuilder().setReceives(HistoryEvents.ALL)));
  }

  @Test
  void itGetsEverySavedUpdateInOneChainAndNothingElse() {
    Request.Builder commit = commit(token(), part("records", "{\"n\":1}")).setActor("ann");
    commit.getCommitBuilder().getUpdatesBuilder(0).addEvents(event("pharmacy", "order"));
    shard.ask(commit);
    shard.send(
        patch("a", increment("records")),
        patch("refused", part("records", "[{\"op\":\"remove\",\"path\":\"/none\"}]")),
        patch("test", part("records", "[{\"op\":\"test\",\"path\":\"/n\",\"value\":2}]")),
        patch("b", increment("pharmacy")));
    shard.ask(commit(token(), part("records", "null"), part("pharmacy", "1")));
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(20));

    List<Write> rows =
        shard.writesTaken().stream()
            .filter(
                it ->
                    it.getEventsCount() > 0
                        && it.getEvents(0).getType().equals(HistoryEvents.PARTS))
            .toList();
    assertThat(rows)
        .flatMap(Write::getEventsList)
        .map(it -> it.getValue().toStringUtf8().replace('"', '\''))
        .containsExactly(
            "{'records':{'n':1}}",
            "[{'database':'pharmacy','type':'order','value':7}]",
            "{'records':{'n':2}}",
            "{'pharmacy':{'n':1}}",
            "{'records':null,'pharmacy':1}");
    assertThat(rows.get(0).getAuthor().getActor()).isEqualTo("ann");
    for (int i = 0; i < rows.size(); i++) {
      assertThat(rows.get(i).getPrevious()).isEqualTo(i == 0 ? 0 : rows.get(i - 1).getToken());
    }
  }

  @Test
  void noWriterCanForgeARowOrGiveItAPart() {
    Request.Builder forged = patch("a");
    forged.getPatchBuilder().addEvents(event("audit", HistoryEvents.PARTS));

    assertThat(codeOf(forged)).isEqualTo(Code.INVALID);
    assertThat(codeOf(patch("b", increment("audit")))).isEqualTo(Code.INVALID);
    assertThat(codeOf(commit(token(), part("audit", "1")))).isEqualTo(Code.INVALID);
  }

  @Test
  void itsFullBacklogRefusesEveryUpdate() {
    shard.allowBacklogs(10_000);
    Part note = part("records", "\"" + "x".repeat(20_000) + "\"");
    assertThat(shard.ask(commit(token(), note)).hasSaved()).isTrue();
    shard.pass(Duration.ofSeconds(10));

    assertThat(shard.ask(commit(token(), part("records", "{}"))).getFailure().getDetail())
        .contains("'audit'", "receives every update");
    assertThat(codeOf(patch("a", part("records", "[{\"op\":\"add\",\"path\":\"\",\"value\":1}]"))))
        .isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void aCommitThatWouldNotFitTwiceIsRefused() {
    Request.Builder lock = lock(PATIENT);
    lock.getLockBuilder().setCallers(4);
    Part scan = part("records", "\"" + "x".repeat(1_000_000) + "\"");
    Request.Builder commit = commit(shard.ask(lock).getGranted().getToken(), scan);
    IntStream.range(0, 3)
        .forEach(i -> commit.getCommitBuilder().addUpdatesBuilder().addParts(scan));

    assertThat(codeOf(commit)).isEqualTo(Code.TOO_LARGE);
  }

  private long token() {
    return shard.ask(lock(PATIENT)).getGranted().getToken();
  }

  private Code codeOf(Request.Builder request) {
    return shard.ask(request).getFailure().getCode();
  }

  private static Event.Builder event(String database, String type) {
    return Event.newBuilder()
        .setDatabase(database)
        .setType(type)
        .setValue(ByteString.copyFromUtf8("7"));
  }
}
