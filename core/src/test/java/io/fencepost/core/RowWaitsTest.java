package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.lock;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.RowWait;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The leader changes while a request waits. Both databases are importing, and "lab" hangs. */
final class RowWaitsTest {
  private static final Database LAB =
      Database.newBuilder().setId(1).setName("lab").setImporting(true).build();
  private static final Database PHARMACY =
      Database.newBuilder().setId(2).setName("pharmacy").setImporting(true).build();
  private static final RowWait ALL_OF_IT =
      RowWait.newBuilder().setDatabase(LAB.getId()).setWaitedMs(2_000).build();

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);
  private final List<Response> answers = new ArrayList<>();

  @BeforeEach
  void found() {
    world.found(List.of(LAB, PHARMACY), tables);
    tables.hung.add("lab");
    world.pass(20);
  }

  @Test
  void threeLeadersShareTheTwoSeconds() {
    world.sendToLeader(read(), answers::add);
    world.pass(700);
    world.sendToLeader(read().addAllRowWaits(changeLeader()), answers::add);
    world.pass(700);
    world.sendToLeader(read().addAllRowWaits(changeLeader()), answers::add);

    world.pass(590);
    assertThat(answers).isEmpty();
    world.pass(30);
    assertThat(answers).hasSize(1);
    assertThat(answers.get(0).getRecord().getUnknownPartsList()).containsExactly("lab");
  }

  @Test
  void whoDoesNotAllowUnknownPartsIsBusyAsSoon() {
    world.sendToLeader(read().setAllowUnknownParts(false).addRowWaits(ALL_OF_IT), answers::add);
    world.pass(260);

    assertThat(answers).hasSize(1);
    assertThat(answers.get(0).getFailure().getCode()).isEqualTo(Code.BUSY);
    assertThat(answers.get(0).getFailure().getRowWaitsList()).isEmpty();
  }

  @Test
  void aDatabaseThatIsBackIsStillAsked() {
    tables.put("lab", PATIENT, 0, "1");
    world.sendToLeader(read().addRowWaits(ALL_OF_IT), answers::add);
    world.pass(200);
    bringLabBack();

    assertThat(answers.get(0).getRecord().getPartsCount()).isOne();
  }

  @Test
  void anotherDatabaseKeepsItsWholeTime() {
    tables.hung.add("pharmacy");
    world.sendToLeader(read().addRowWaits(ALL_OF_IT), answers::add);
    world.pass(1_900);
    assertThat(answers).isEmpty();

    tables.hungReads.get(1).get().run();
    world.pass(30);

    assertThat(answers.get(0).getRecord().getUnknownPartsList()).containsExactly("lab");
  }

  @Test
  void aWaitForTheLockIsNoDatabasesFault() {
    tables.put("lab", PATIENT, 0, "1");
    assertThat(world.ask(lock(PATIENT).setAllowUnknownParts(true)).hasGranted()).isTrue();
    bringLabBack();
    world.sendToLeader(read(), answers::add);
    world.pass(500);

    assertThat(changeLeader()).isEmpty();
  }

  @Test
  void norIsAStallOfTheLeader() {
    world.sendToLeader(read(), answers::add);
    world.pass(50);
    world.freeze(1_500);
    world.pass(1);

    assertThat(changeLeader()).singleElement().matches(wait -> wait.getWaitedMs() < 200);
  }

  @Test
  void aLockThatHasGoneAheadToItsQueueKeepsItsWait() {
    world.sendToLeader(lock(PATIENT).setAllowUnknownParts(true), granted -> {});
    world.sendToLeader(lock(PATIENT).setAllowUnknownParts(true), answers::add);
    world.pass(2_100);

    assertThat(changeLeader()).singleElement().matches(wait -> wait.getWaitedMs() >= 1_990);
  }

  @Test
  void aLongListOfWaitsIsRefused() {
    Request request = read().addAllRowWaits(Collections.nCopies(129, ALL_OF_IT)).build();

    assertThat(RequestCheck.problemWith(request)).isPresent();
  }

  private void bringLabBack() {
    tables.hung.clear();
    tables.hungReads.forEach(read -> read.get().run());
    world.pass(30);
  }

  /** Returns what the one request that waited is told to take along. */
  private List<RowWait> changeLeader() {
    world.leaderOf(PATIENT).stoppedLeading();
    world.electSomewhere();
    world.pass(120);
    assertThat(answers).hasSize(1);
    Response refusal = answers.remove(0);
    assertThat(refusal.getFailure().getCode()).isEqualTo(Code.NOT_LEADER);
    return refusal.getFailure().getRowWaitsList();
  }

  private static Request.Builder read() {
    Request.Builder read = Request.newBuilder().setEntity(PATIENT).setAllowUnknownParts(true);
    return read.setRead(Read.getDefaultInstance());
  }
}
