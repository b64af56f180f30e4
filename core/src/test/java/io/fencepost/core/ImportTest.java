package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.ImportBookmark;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.UnfitRow;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One shard, on which "records" is importing and "pharmacy" is not. */
final class ImportTest {
  private static final Database RECORDS =
      Database.newBuilder().setId(1).setName("records").setImporting(true).build();
  private static final Database PHARMACY =
      Database.newBuilder().setId(2).setName("pharmacy").build();

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);

  @BeforeEach
  void found() {
    world.found(List.of(RECORDS, PHARMACY), tables);
    tables.put("records", PATIENT, 0, "{\"n\":41}");
    world.pass(20);
  }

  @Test
  void aGrantCarriesTheRowAndNothingIsDeliveredBack() {
    Response granted = ask(lock(PATIENT));
    world.pass(500);

    assertThat(granted.getGranted().getRecord().getPartsList())
        .containsExactly(part("records", "{\"n\":41}"));
    assertThat(granted.getGranted().getRecord().getVersion())
        .isPositive()
        .isLessThan(granted.getGranted().getToken());
    assertThat(tables.applied).isEmpty();
  }

  @Test
  void anEntityWithoutARowCostsNoIntentAndStaysUnwritten() {
    assertThat(ask(read("patient/none")).getRecord().getVersion()).isZero();
    assertThat(world.intents()).isZero();
  }

  @Test
  void aPatchThatExpectsNoRecordMeetsTheRow() {
    Request.Builder create = patch("create", increment("records"));
    create.getPatchBuilder().setIfVersion(0);
    assertThat(ask(create).getFailure().getCode()).isEqualTo(Code.PRECONDITION_FAILED);

    Request.Builder change = patch("change", increment("records"));
    change.getPatchBuilder().setIfVersion(ask(read(PATIENT)).getRecord().getVersion());
    adopt(PATIENT);
    assertThat(ask(change).hasSaved()).isTrue();
  }

  @Test
  void tokensGoOnAboveTheOneThatAnotherClusterLeft() {
    tables.put("records", PATIENT, 1L << 45, "{\"n\":41}");

    long version = ask(patch("a", increment("records"))).getSaved().getVersion();
    world.pass(500);

    assertThat(version).isGreaterThan(1L << 45);
    assertThat(tables.row("records", PATIENT).getToken()).isEqualTo(version);
    assertThat(tables.row("records", PATIENT).getValue().toStringUtf8()).isEqualTo("{\"n\":42}");
  }

  @Test
  void anOutageRefusesOnlyWhatIsNotAdoptedAndSettlesNothing() {
    adopt(PATIENT);
    tables.put("records", "patient/7", 0, "{\"n\":7}");
    tables.down.add("records");
    Request.Builder other = patch("a", increment("pharmacy")).setEntity("patient/7");

    Failure refusal = ask(other).getFailure();
    assertThat(refusal.getCode()).isEqualTo(Code.BUSY);
    assertThat(refusal.getSettled()).isFalse();
    assertThat(refusal.getDetail()).contains("'records' is being imported", "It is down");
    assertThat(ask(patch("b", increment("records"))).hasSaved()).isTrue();

    tables.down.clear();
    assertThat(ask(other).hasSaved()).isTrue();
  }

  @Test
  void aPausedDatabaseIsNotAskedForRowsAndEndsNoImport() {
    pause(true);

    assertThat(ask(read("patient/restored")).getFailure().getDetail()).contains("It is paused");
    List<Object> end = send(List.of(), true);
    await(end);
    assertThat(((Failure) end.get(0)).getCode()).isEqualTo(Code.PRECONDITION_FAILED);

    tables.put("records", "patient/restored", 0, "{\"n\":7}");
    pause(false);
    assertThat(ask(read("patient/restored")).getRecord().getPartsList())
        .containsExactly(part("records", "{\"n\":7}"));
  }

  @Test
  void norIsItProbed() {
    tables.down.add("records");
    ask(read("patient/7"));
    pause(true);
    int reads = tables.reads;

    world.pass(1_000);

    assertThat(tables.reads).as("Reads of a paused database").isEqualTo(reads);
  }

  @Test
  void aDatabaseThatHangsIsNotWaitedForAndACopyStillFindsItsReceipt() {
    Request.Builder rowless = patch("a", increment("pharmacy")).setEntity("patient/none");
    Response first = ask(rowless);
    tables.hung.add("records");

    assertThat(ask(read(PATIENT)).getFailure().getDetail()).contains("not come in time");
    assertThat(ask(rowless).getSaved()).isEqualTo(first.getSaved());
  }

  @Test
  void anUnfitRowIsReportedAndItsEntityRefusedUntilItIsRepaired() {
    String longKey = "k".repeat(Limits.MAX_KEY_BYTES + 1);
    tables.put("records", "text", 0, "secret");
    tables.put("records", "large", 0, "1".repeat(Limits.MAX_PART_BYTES + 1));
    tables.put("records", "token", Limits.TOKEN_LIMIT - 1, "{}");

    AdoptResponse page = adopt("text", "large", "token", longKey, "vanished", PATIENT);

    assertThat(page.getAdopted()).isOne();
    assertThat(page.getUnfitList())
        .extracting(UnfitRow::getEntity)
        .containsExactlyInAnyOrder("text", "large", "token", longKey, "vanished");
    assertThat(ask(lock("text")).getFailure().getDetail())
        .contains("not JSON")
        .doesNotContain("secret");
    tables.put("records", "text", 0, "{}");
    assertThat(ask(lock("text")).hasGranted()).isTrue();
  }

  @Test
  void onlyADepartmentsOwnKeysMayListAnEntityWithoutARow() {
    assertThat(adopt("gone").getUnfitCount()).isOne();
    Database.Builder own = RECORDS.toBuilder();
    own.getJdbcBuilder().getStatementsBuilder().setRead("SELECT part(:entity)");
    world.relist(1, List.of(own.build(), PHARMACY));
    world.pass(20);

    assertThat(
            adopt(AdoptRequest.newBuilder().setDatabase(own).addEntities("gone")).getUnfitCount())
        .isZero();
  }

  @Test
  void aRowIsNeverAdoptedAsADeletion() {
    tables.put("records", "void", 0, "null");

    AdoptResponse page = adopt("void");

    assertThat(page.getAdopted()).isZero();
    assertThat(page.getUnfitList()).extracting(UnfitRow::getEntity).containsExactly("void");
  }

  @Test
  void rowsThatAreTooLargeTogetherAreReadAFewAtATime() {
    String[] keys = IntStream.range(0, 100).mapToObj(i -> "p/" + i).toArray(String[]::new);
    for (String key : keys) {
      tables.put("records", key, 0, "1".repeat(100));
    }
    tables.mostReadBytes = 300;

    assertThat(adopt(keys).getAdopted()).isEqualTo(keys.length);
  }

  @Test
  void pagesOfSlowRowsAreAnsweredInPartUntilEachRowIsNamedOnce() {
    List<String> keys = IntStream.range(0, 200).mapToObj(i -> "p/" + i).toList();
    keys.forEach(key -> tables.put("records", key, 0, "no JSON"));
    tables.hung.add("records");
    List<List<String>> pages = List.of(keys.subList(0, 150), keys.subList(150, 200));
    List<UnfitRow> unfit = new ArrayList<>();

    for (int round = 0; round < 20 && unfit.size() < keys.size(); round++) {
      List<List<Object>> answers = pages.stream().map(page -> send(page, true)).toList();
      world.pass(5_000);
      for (int reads = tables.hungReads.size(); reads > 0; reads--) {
        tables.hungReads.remove(0).get().run();
      }
      world.pass(5_100);
      assertThat(answers).as("answers within the time of a call").allMatch(it -> it.size() == 1);
      List<AdoptResponse> parts = answers.stream().map(it -> (AdoptResponse) it.get(0)).toList();
      parts.forEach(part -> unfit.addAll(part.getUnfitList()));
      pages = parts.stream().<List<String>>map(AdoptResponse::getLeftList).toList();
    }

    assertThat(unfit).extracting(UnfitRow::getEntity).containsExactlyInAnyOrderElementsOf(keys);
    assertThat(pages).allMatch(List::isEmpty);
  }

  @Test
  void butNotWhileNothingMovesNorForAnOlderCommand() {
    tables.hung.add("records");
    List<Object> older = send(List.of("slow", "p/1"), false);
    List<Object> newer = send(List.of("slow"), true);
    world.pass(12_000);
    assertThat(newer).isEmpty();

    tables.hung.clear();
    adopt(PATIENT);
    world.pass(12_000);

    assertThat(((AdoptResponse) newer.get(0)).getLeftList()).containsExactly("slow");
    assertThat(older).as("answers to a command that would not see what is left").isEmpty();
  }

  @Test
  void aRowThatCannotBeReadIsLeftAndThenFailsItsPage() {
    adopt(PATIENT);
    tables.down.add("records");

    List<Object> first = send(List.of(PATIENT, "p/1"), true);
    List<Object> older = send(List.of(PATIENT, "p/1"), false);
    await(first);
    List<Object> second = send(List.of("p/1"), true);
    await(second);

    assertThat(((AdoptResponse) first.get(0)).getLeftList()).containsExactly("p/1");
    assertThat(older).singleElement().isInstanceOf(Failure.class);
    assertThat(((Failure) second.get(0)).getDetail()).contains("It is down");
  }

  @Test
  void aDeletedPartIsNotAdoptedAgainWhileTheDatabaseStillHasTheRow() {
    long token = ask(lock(PATIENT)).getGranted().getToken();
    tables.down.add("records");
    ask(commit(token, part("records", "null")));

    assertThat(adopt(PATIENT).getAdopted()).isZero();
    assertThat(ask(read(PATIENT)).getRecord().getPartsList()).isEmpty();
  }

  @Test
  void aRowThatUpdatesOvertookOnItsWayIsNotAdopted() {
    tables.put("records", PATIENT, 0, "");
    long first = ask(lock(PATIENT)).getGranted().getToken();
    List<Response> second = new ArrayList<>();
    world.sendToLeader(lock(PATIENT), second::add);
    world.pass(50);
    tables.hung.add("records");
    List<Response> read = new ArrayList<>();
    world.sendToLeader(read(PATIENT), read::add);

    ask(commit(first, part("records", "{\"n\":1}")));
    world.pass(300);
    assertThat(tables.applied).hasSize(1);
    Runnable oldRowArrives = tables.hungReads.get(0).get();
    ask(commit(second.get(0).getGranted().getToken(), part("records", "null")));
    oldRowArrives.run();

    await(read);
    assertThat(read.get(0).hasRecord()).isTrue();
    assertThat(read.get(0).getRecord().getPartsList()).isEmpty();
  }

  @Test
  void aGrantFromBeforeAnImportIsFencedAndNoDatabaseIsReadWithoutOne() {
    world.relist(1, List.of(RECORDS.toBuilder().setImporting(false).build(), PHARMACY));
    world.pass(20);
    long token = ask(lock(PATIENT)).getGranted().getToken();
    assertThat(tables.reads).isZero();

    world.relist(2, List.of(RECORDS, PHARMACY));
    world.pass(20);

    assertThat(ask(commit(token, part("records", "{}"))).getFailure().getCode())
        .isEqualTo(Code.FENCED);
  }

  @Test
  void aBookmarkOutlastsAnElectionAndASplitButNotANewDescription() {
    ImportBookmark bookmark = ImportBookmark.newBuilder().setAfter(PATIENT).setRows(1).build();
    adopt(AdoptRequest.newBuilder().setDatabase(RECORDS).setBookmark(bookmark));
    world.pass(20);
    world.electSomewhere();
    world.pass(200);
    world.splitSomewhere();
    world.pass(200);
    assertThat(adopt().getBookmark()).isEqualTo(bookmark);

    Database moved = RECORDS.toBuilder().setAddress("elsewhere:1").setChangedIn(1).build();
    world.relist(1, List.of(moved, PHARMACY));
    world.pass(20);
    assertThat(adopt(AdoptRequest.newBuilder().setDatabase(moved)).getBookmark().getRows())
        .isZero();
  }

  @Test
  void aRunFromBeforeAnOverrideCannotGoOnPastWhatItMayHaveLost() {
    ImportBookmark before = ImportBookmark.newBuilder().setAfter(PATIENT).setRows(1).build();
    AdoptRequest.Builder page = AdoptRequest.newBuilder().setDatabase(RECORDS);
    adopt(page.setBookmark(before));

    for (int overrides = 0; overrides < 2; overrides++) {
      world.pass(20);
      world.leaderOf(PATIENT).beganLeading(1, Shard.FORGOTTEN_TOKENS);
      world.pass(20);
      world.splitSomewhere();
      world.pass(200);
      List<Object> answers = new ArrayList<>();
      world.leaderOf(PATIENT).adopt(page.build(), answers::add, answers::add);
      assertThat(answers)
          .singleElement()
          .isInstanceOfSatisfying(
              Failure.class, it -> assertThat(it.getCode()).isEqualTo(Code.PRECONDITION_FAILED));

      ImportBookmark start = adoptIn(world.leaderOf(PATIENT), page.clearBookmark()).getBookmark();
      assertThat(start.getRows()).isZero();
      ImportBookmark again = start.toBuilder().setAfter(PATIENT).setRows(1).build();
      adoptIn(world.leaderOf(PATIENT), page.setBookmark(again));
      world.pass(20);
      assertThat(adoptIn(world.leaderOf(PATIENT), page).getBookmark()).isEqualTo(again);
    }
  }

  @Test
  void afterAPauseAnImportBeginsAtTheStartAndNoEarlierRunGoesOn() {
    AdoptRequest.Builder page = AdoptRequest.newBuilder().setDatabase(RECORDS);
    for (int pauses = 0; pauses < 3; pauses++) {
      ImportBookmark start = adopt().getBookmark();
      assertThat(start.getRows()).as("Rows that a new run skips").isZero();
      ImportBookmark reached = start.toBuilder().setAfter(PATIENT).setRows(1).build();
      adopt(page.setBookmark(reached));
      world.pass(20);
      pause(false);
      assertThat(adopt(page).getBookmark()).isEqualTo(reached);

      pause(true);
      pause(false);
      world.electSomewhere();
      world.pass(200);

      assertThat(adopt().getBookmark().getRows()).as("Rows that a new run skips").isZero();
      List<Object> answers = new ArrayList<>();
      world.leaderOf(PATIENT).adopt(page.build(), answers::add, answers::add);
      assertThat(answers)
          .as("The answer to an earlier run")
          .hasOnlyElementsOfType(Failure.class)
          .hasSize(1);
      assertThat(((Failure) answers.get(0)).getCode()).isEqualTo(Code.PRECONDITION_FAILED);
    }
  }

  private void pause(boolean paused) {
    List<Object> outcome = new ArrayList<>();
    QueueControl control =
        QueueControl.newBuilder().setDatabase("records").setPaused(paused).build();
    world.leaderOf(PATIENT).control(control, outcome::add);
    await(outcome);
  }

  private static Request.Builder read(String entity) {
    return Request.newBuilder().setEntity(entity).setRead(Read.getDefaultInstance());
  }

  private Response ask(Request.Builder request) {
    return world.ask(request);
  }

  private AdoptResponse adopt(String... entities) {
    return adopt(AdoptRequest.newBuilder().setDatabase(RECORDS).addAllEntities(List.of(entities)));
  }

  /** In the youngest shard. */
  private AdoptResponse adopt(AdoptRequest.Builder request) {
    List<Shard> leaders = world.leaders();
    return adoptIn(leaders.get(leaders.size() - 1), request);
  }

  private AdoptResponse adoptIn(Shard leader, AdoptRequest.Builder request) {
    List<Object> answers = new ArrayList<>();
    leader.adopt(request.build(), answers::add, answers::add);
    await(answers);
    assertThat(answers.get(0)).isInstanceOf(AdoptResponse.class);
    return (AdoptResponse) answers.get(0);
  }

  private List<Object> send(List<String> entities, boolean mayLeaveSome) {
    AdoptRequest.Builder request =
        AdoptRequest.newBuilder().setDatabase(RECORDS).setMayLeaveSome(mayLeaveSome);
    List<Object> answers = new ArrayList<>();
    world
        .leaderOf(PATIENT)
        .adopt(request.addAllEntities(entities).build(), answers::add, answers::add);
    return answers;
  }

  private void await(List<?> answers) {
    for (int millis = 0; answers.isEmpty() && millis < 10_000; millis++) {
      world.pass(1);
    }
    assertThat(answers).hasSize(1);
  }
}
