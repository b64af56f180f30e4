package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.JdbcOptions;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.wire.RequestForms;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** What a shard does with events. The simulator follows them through faults. */
class EventsTest {
  private static final Event CHARGE = event("records", "charge", "{\"cents\":5}");
  private static final Event ORDER = event("records", "order", "null");

  private final LoneShard shard = new LoneShard(Map.of());

  @Test
  void anEventCostsItsOwnBytesHoweverLargeThePartAndLongTheHistory() {
    String large = "1" + "0".repeat(900);
    shard.ask(commit(grant(), part("records", large)));
    shard.entryBytes().clear();

    long version = 0;
    for (int i = 0; i < 300; i++) {
      version = shard.ask(with(commit(grant()), CHARGE)).getSaved().getVersion();
    }

    assertThat(shard.entryBytes()).allMatch(bytes -> bytes < 150);
    assertThat(shard.storedRecordBytes()).isLessThan(large.length() + 100);
    shard.restartWithFoundingList();
    assertThat(shard.ask(read()).getRecord().getVersion()).isEqualTo(version);
    assertThat(shard.ask(read()).getRecord().getPartsList())
        .as("Parts after events")
        .containsExactly(part("records", large));
  }

  @Test
  void aCopyRunsNothingAgainAndOtherEventsAreAnotherWrite() {
    for (Request.Builder bare :
        List.of(commit(grant(), part("records", "{}")), patch("key", increment("records")))) {
      Response saved = shard.ask(with(bare, CHARGE, ORDER));

      assertThat(shard.ask(with(bare, CHARGE, ORDER)).getSaved()).isEqualTo(saved.getSaved());
      for (Request.Builder other :
          List.of(
              bare,
              with(bare, CHARGE),
              with(bare, ORDER, CHARGE),
              with(bare, CHARGE, ORDER.toBuilder().setDatabase("pharmacy").build()))) {
        assertThat(codeOf(other)).isEqualTo(Code.REQUEST_REUSED);
      }
    }
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.delivered()).hasSize(2);
  }

  @Test
  void aPatchsEventsAreSavedOnlyIfItsTestsPassAndAreNoDeletion() {
    Request.Builder first = patch("first", increment("records"));
    first.getPatchBuilder().setReturnParts(true);
    Response saved = shard.ask(first);
    String test = "[{\"op\":\"test\",\"path\":\"/n\",\"value\":%d}]";

    assertThat(codeOf(with(patch("no", part("records", test.formatted(2))), CHARGE)))
        .isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(
            shard
                .ask(with(patch("yes", part("records", test.formatted(1))), CHARGE))
                .getSaved()
                .getVersion())
        .isGreaterThan(saved.getSaved().getVersion());

    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.delivered()).hasSize(2);
    assertThat(shard.ask(first).getSaved()).isEqualTo(saved.getSaved());
  }

  @Test
  void aRealDatabaseTakesOnlyTheTypesOfItsOptions() {
    shard.relist(
        1,
        Database.newBuilder()
            .setId(1)
            .setName("records")
            .setAddress("jdbc:postgresql://db/records")
            .setJdbc(JdbcOptions.newBuilder().putEvents("charge", "CALL charge()")));
    long token = grant();

    assertThat(codeOf(with(commit(token), CHARGE, ORDER))).isEqualTo(Code.INVALID);
    assertThat(codeOf(with(patch("key"), ORDER))).isEqualTo(Code.INVALID);
    assertThat(codeOf(with(commit(token), event("morgue", "charge", "1"))))
        .isEqualTo(Code.UNKNOWN_DATABASE);
    assertThat(shard.ask(with(commit(token), CHARGE)).hasSaved()).isTrue();
  }

  @Test
  void theyCountAgainstTheBacklogsBudget() {
    shard.allowBacklogs(100_000);
    Event large = event("pharmacy", "scan", '"' + "x".repeat(100_000) + '"');

    assertThat(shard.ask(with(commit(grant()), large)).hasSaved()).isTrue();

    assertThat(codeOf(with(commit(grant()), large))).isEqualTo(Code.BACKLOG_FULL);
    assertThat(codeOf(with(patch("key"), large))).isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void whatIsMalformedOrTooLargeNeverReachesAShard() {
    Event half = event("records", "scan", '"' + "x".repeat(Limits.MAX_EVENT_BYTES / 2 - 2) + '"');

    assertThat(problemWith(List.of(half, half))).isEqualTo(Code.CODE_UNSPECIFIED);
    assertThat(problemWith(List.of(half, half, ORDER))).isEqualTo(Code.TOO_LARGE);
    assertThat(problemWith(Collections.nCopies(Limits.MAX_EVENTS, ORDER)))
        .isEqualTo(Code.CODE_UNSPECIFIED);
    assertThat(problemWith(Collections.nCopies(Limits.MAX_EVENTS + 1, ORDER)))
        .isEqualTo(Code.TOO_LARGE);
    for (String value : List.of("", "{", "1 2", "{\"a\":1,\"a\":2}")) {
      assertThat(problemWith(List.of(event("records", "order", value)))).isEqualTo(Code.INVALID);
    }
    for (String type : List.of("", "a b", "x".repeat(65))) {
      assertThat(problemWith(List.of(event("records", type, "1")))).isEqualTo(Code.INVALID);
    }
  }

  @Test
  void theyTravelOnlyInOperationsThatAnEarlierVersionRefuses() {
    for (Request.Builder plain : List.of(with(commit(1), CHARGE), with(patch("key"), CHARGE))) {
      Request sent = RequestForms.toSend(plain.clone()).build();

      assertThat(sent.hasCommit() || sent.hasPatch()).isFalse();
      assertThat(RequestForms.received(sent)).isEqualTo(plain.build());
      assertThat(
              RequestCheck.problemWith(RequestForms.received(plain.build()))
                  .orElseThrow()
                  .getDetail())
          .contains("commit_v2");
    }
  }

  @Test
  void aLaterImportAdoptsTheRowOfAnEntityThatHasHadOnlyEvents() {
    SeededShards world = new SeededShards(1);
    SeededTables tables = new SeededTables(world);
    Database.Builder records = Database.newBuilder().setId(1).setName("records");
    world.found(List.of(records.build()), tables);
    world.pass(20);
    long charged = world.ask(with(patch("first"), CHARGE)).getSaved().getVersion();
    world.pass(1_000);
    tables.put("records", PATIENT, charged, "41");

    world.relist(1, List.of(records.setImporting(true).setChangedIn(1).build()));
    world.pass(1_000);

    assertThat(world.ask(read()).getRecord().getPartsList()).containsExactly(part("records", "41"));
    assertThat(world.ask(with(patch("second"), CHARGE)).hasSaved()).isTrue();
    world.pass(1_000);
    assertThat(tables.applied).map(it -> it.write().getPrevious()).containsExactly(0L, charged);
  }

  @Test
  void anImportingDatabaseHasItsRowAdoptedFirst() {
    SeededShards world = new SeededShards(1);
    SeededTables tables = new SeededTables(world);
    world.found(
        List.of(Database.newBuilder().setId(1).setName("records").setImporting(true).build()),
        tables);
    tables.put("records", PATIENT, 7, "41");
    tables.down.add("records");
    world.pass(20);
    Request.Builder patch = with(patch("key"), CHARGE).setAllowUnknownParts(true);

    assertThat(world.ask(patch).getFailure().getCode()).isEqualTo(Code.BUSY);
    long token = world.ask(lock(PATIENT).setAllowUnknownParts(true)).getGranted().getToken();
    assertThat(world.ask(with(commit(token), CHARGE)).getFailure().getCode())
        .isEqualTo(Code.UNKNOWN_PART);

    tables.down.clear();
    world.pass(3_000);
    assertThat(world.ask(patch).hasSaved()).isTrue();
    world.pass(1_000);
    assertThat(tables.applied)
        .extracting(SeededTables.Applied::write)
        .extracting(Write::getPrevious)
        .containsExactly(7L);
    assertThat(world.ask(read()).getRecord().getPartsList()).containsExactly(part("records", "41"));
  }

  private long grant() {
    return shard.ask(lock(PATIENT)).getGranted().getToken();
  }

  private Code codeOf(Request.Builder request) {
    return shard.ask(request).getFailure().getCode();
  }

  private static Code problemWith(List<Event> events) {
    return RequestCheck.problemWith(with(commit(1), events.toArray(Event[]::new)).build())
        .map(Failure::getCode)
        .orElse(Code.CODE_UNSPECIFIED);
  }

  private static Request.Builder read() {
    return Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
  }

  private static Request.Builder with(Request.Builder write, Event... events) {
    Request.Builder copy = write.clone();
    if (copy.hasCommit()) {
      copy.getCommitBuilder().getUpdatesBuilder(0).addAllEvents(List.of(events));
    } else {
      copy.getPatchBuilder().addAllEvents(List.of(events));
    }
    return copy;
  }

  private static Event event(String database, String type, String json) {
    return Event.newBuilder()
        .setDatabase(database)
        .setType(type)
        .setValue(ByteString.copyFromUtf8(json))
        .build();
  }
}
