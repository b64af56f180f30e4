package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** "records" is importing, holds a row of the patient, and is down. "pharmacy" is well. */
final class UnknownPartsTest {
  private static final Database RECORDS =
      Database.newBuilder().setId(1).setName("records").setImporting(true).build();
  private static final Database PHARMACY =
      Database.newBuilder().setId(2).setName("pharmacy").build();
  private static final Part ROW = part("records", "{\"n\":41}");

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);

  @BeforeEach
  void found() {
    world.found(List.of(RECORDS, PHARMACY), tables);
    tables.put("records", PATIENT, 0, ROW.getValue().toStringUtf8());
    tables.down.add("records");
    world.pass(20);
  }

  @Test
  void onlyWhoAllowsItGoesAheadAndIsToldWhatIsUnknown() {
    assertThat(ask(read()).getRecord())
        .isEqualTo(EntityRecord.newBuilder().addUnknownParts("records").build());
    assertThat(ask(patch("a", increment("pharmacy"))).getSaved().getUnknownPartsList())
        .containsExactly("records");

    for (Request.Builder plain :
        List.of(read(), lock(PATIENT), patch("b", increment("pharmacy")))) {
      assertBusy(world.ask(plain));
    }
  }

  @Test
  void aGrantCannotWriteOrDeleteAPartThatItDidNotKnowEvenOnceTheDatabaseIsBack() {
    Granted granted = ask(lock(PATIENT)).getGranted();
    assertThat(granted.getRecord().getUnknownPartsList()).containsExactly("records");
    tables.down.clear();
    world.pass(300);
    List<Response> read = new ArrayList<>();
    world.sendToLeader(read(), read::add);
    world.pass(100);

    for (String value : List.of("{}", "null")) {
      assertThat(ask(commit(granted.getToken(), part("records", value))).getFailure().getCode())
          .isEqualTo(Code.UNKNOWN_PART);
    }
    assertThat(ask(commit(granted.getToken(), part("pharmacy", "1"))).hasSaved()).isTrue();
    world.pass(100);

    assertThat(read.get(0).getRecord().getPartsList()).containsOnly(ROW, part("pharmacy", "1"));
    assertThat(read.get(0).getRecord().getVersion()).isGreaterThan(granted.getToken());
  }

  @Test
  void aPatchThatChangesThePartOrDemandsANewEntityIsBusyAndKeepsItsKey() {
    Request.Builder create = patch("create", increment("pharmacy"));
    create.getPatchBuilder().setIfVersion(0);
    Request.Builder change = patch("change", increment("records"));
    assertBusy(ask(create));
    assertBusy(ask(change));

    tables.down.clear();

    assertThat(ask(create).getFailure().getCode()).isEqualTo(Code.PRECONDITION_FAILED);
    assertThat(ask(change).hasSaved()).isTrue();
  }

  @Test
  void aVersionThatLackedThePartHoldsUntilTheRowIsAdopted() {
    Request.Builder second = patch("b", increment("pharmacy"));
    second
        .getPatchBuilder()
        .setIfVersion(ask(patch("a", increment("pharmacy"))).getSaved().getVersion());
    Request.Builder third = patch("c", increment("records"));
    third.getPatchBuilder().setIfVersion(ask(second).getSaved().getVersion());
    assertThat(third.getPatch().getIfVersion()).isPositive();

    tables.down.clear();

    assertThat(ask(third).getFailure().getCode()).isEqualTo(Code.PRECONDITION_FAILED);
  }

  @Test
  void aRepeatedPatchGetsTheSameAnswerUntilTheDatabaseIsRemoved() {
    Saved first = ask(patch("a", increment("pharmacy"))).getSaved();
    tables.down.clear();
    world.ask(read());

    assertThat(world.ask(patch("a", increment("pharmacy"))).getSaved()).isEqualTo(first);
    world.relist(1, List.of(PHARMACY));
    world.pass(20);
    assertThat(ask(patch("a", increment("pharmacy"))).getSaved())
        .isEqualTo(first.toBuilder().clearUnknownParts().build());
  }

  @Test
  void aPartThatWasAdoptedBeforeTheOutageIsKnownAndCanBeWritten() {
    tables.down.clear();
    ask(read());
    tables.down.add("records");
    ask(read().setEntity("patient/other"));
    world.pass(100);

    Granted granted = ask(lock(PATIENT)).getGranted();

    assertThat(granted.getRecord().getUnknownPartsList()).isEmpty();
    assertThat(ask(commit(granted.getToken(), part("records", "{}"))).hasSaved()).isTrue();
    assertThat(ask(patch("a", increment("records"))).getSaved().getUnknownPartsList()).isEmpty();
  }

  @Test
  void aDatabaseThatHangsIsWaitedForOnlyOnceAndIsFoundBackWithoutARequest() {
    tables.down.clear();
    tables.hung.add("records");
    assertThat(ask(read()).getRecord().getUnknownPartsList()).containsExactly("records");
    world.pass(10);

    List<Response> answers = new ArrayList<>();
    world.sendToLeader(read(), answers::add);
    world.sendToLeader(read().setAllowUnknownParts(true), answers::add);
    world.pass(20);
    assertThat(answers).singleElement().matches(Response::hasRecord);

    tables.hung.clear();
    tables.hungReads.forEach(read -> read.get().run());
    world.pass(20);
    assertThat(ask(read().setEntity("patient/none")).getRecord().getUnknownPartsList()).isEmpty();
  }

  @Test
  void aRowThatCannotBecomeAPartIsUnknownAndSaysNothingOfOthers() {
    tables.down.clear();
    tables.put("records", "unfit", 0, "no JSON");
    tables.put("records", "unreadable", 0, "1".repeat(1_000));
    tables.mostReadBytes = 500;

    for (String entity : List.of("unfit", "unreadable")) {
      assertThat(ask(read().setEntity(entity)).getRecord().getUnknownPartsList())
          .containsExactly("records");
    }
    assertThat(ask(read()).getRecord().getPartsList()).containsExactly(ROW);
  }

  @Test
  void adoptionGoesBeforeThoseWhoQueuedWithoutTheRow() {
    long token = ask(lock(PATIENT)).getGranted().getToken();
    List<Response> next = new ArrayList<>();
    world.sendToLeader(lock(PATIENT).setAllowUnknownParts(true), next::add);
    world.pass(50);
    tables.down.clear();
    world.sendToLeader(read(), any -> {});
    world.pass(50);

    ask(commit(token, part("pharmacy", "1")));
    world.pass(50);

    assertThat(next.get(0).getGranted().getRecord().getPartsList()).contains(ROW);
    assertThat(next.get(0).getGranted().getRecord().getUnknownPartsList()).isEmpty();
  }

  @Test
  void eventsAloneDoNotMakeThePartKnown() {
    Database.Builder charged = RECORDS.toBuilder();
    charged.getJdbcBuilder().putEvents("charge", "SELECT 1");
    world.relist(1, List.of(charged.setImporting(false).build(), PHARMACY));
    world.pass(20);
    Request.Builder charge = patch("a", increment("pharmacy"));
    charge
        .getPatchBuilder()
        .addEventsBuilder()
        .setDatabase("records")
        .setType("charge")
        .setValue(ROW.getValue());
    assertThat(world.ask(charge).hasSaved()).isTrue();
    world.relist(2, List.of(charged.setImporting(true).build(), PHARMACY));
    world.pass(20);

    assertThat(ask(read()).getRecord().getUnknownPartsList()).containsExactly("records");
    assertBusy(ask(patch("b", increment("records"))));
  }

  private Response ask(Request.Builder request) {
    return world.ask(request.setAllowUnknownParts(true));
  }

  private static Request.Builder read() {
    return Request.newBuilder().setEntity(PATIENT).setRead(Read.getDefaultInstance());
  }

  private static void assertBusy(Response response) {
    assertThat(response.getFailure().getCode()).isEqualTo(Code.BUSY);
    assertThat(response.getFailure().getSettled()).isFalse();
  }
}
