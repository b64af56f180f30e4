package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.UNDECIDED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.onlyEvents;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Witness;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Owner;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import io.fencepost.targets.jdbc.EventStatementsTest.Way;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A fence may be several tables. Every listing and every check for a loss takes in all of them. */
@ParameterizedClass
@EnumSource(Server.class)
class WholeFenceTest extends OnEachServer {
  private static final String OF_EVENTS = "fencepost_parts_given_up";
  private static final Write[] UNCONFIRMED = {
    repeated(onlyEvents("a", 5, 1, charge(5))),
    repeated(withPart("b", 6, 2, "60", charge(6))),
    repeated(onlyEvents("new", 7, 0, charge(7)))
  };

  private final Owner owner = new Owner(7, 1);

  WholeFenceTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() {
    server.execute(EventStatementsTest.TABLES.toArray(String[]::new));
  }

  @ParameterizedTest
  @EnumSource
  void noEventRunsTwiceWhicheverTablesAreEmptiedOrPutBackAndWhoeverOwnsThem(Way way) {
    Target target = connectAs(owner, way.options);
    offer(target, withPart("a", 1, 0, "10"), onlyEvents("b", 2, 0, charge(2)));
    tablesOf(way).forEach(table -> copy(table, "early"));
    confirm(target, withPart("c", 3, 0, "30"), onlyEvents("d", 4, 0, charge(4)));
    assertThat(verdicts(target, UNCONFIRMED)).containsOnly(APPLIED);
    tablesOf(way).forEach(table -> copy(table, "late"));

    int founding = 8;
    for (Set<String> lost : Sets.powerSet(tablesOf(way))) {
      for (String state : List.of("early", "early WHERE 1 = 0")) {
        lost.forEach(table -> putBack(table, state));
        offerIfItTakesAny(target);
        Owner successor = new Owner(founding++, 1);
        successor.isRestored = true;
        successor.witnesses.addAll(owner.witnesses);
        target.close();
        target = connectAs(successor, way.options);
        target.takeOver();
        offerIfItTakesAny(target);

        assertThat(server.query("SELECT cents FROM charges"))
            .as("The charges after %s went back to %s", lost, state)
            .containsExactlyInAnyOrder("2", "4", "5", "6", "7");
        lost.forEach(table -> putBack(table, "late"));
      }
    }
  }

  @ParameterizedTest
  @EnumSource
  void anEmptiedTableOfTokensIsMissingAlsoWithoutWitnessesAndForARestoredCluster(Way way) {
    Target target = connectAs(owner, way.options);
    offer(target, withPart("a", 1, 0, "10"), onlyEvents("b", 2, 0, charge(2)));
    server.execute("DELETE FROM " + (way == Way.READY_MADE ? OF_EVENTS : "fencepost_fence"));
    Write next = onlyEvents("c", 3, 0, charge(3));
    assertThatThrownBy(() -> offer(target, next)).hasMessageContaining("is missing");

    Owner restored = new Owner(8, 1);
    restored.isRestored = true;
    Target successor = connectAs(restored, way.options);
    successor.takeOver();
    assertThatThrownBy(() -> offer(successor, next)).hasMessageContaining("is missing");

    successor.createTables().join();
    assertThat(verdicts(successor, next)).containsExactly(APPLIED);
  }

  /** No witness shows it. The part before the event passes in a transaction of its own. */
  @ParameterizedTest
  @EnumSource
  void aFenceThatLacksNothingButUnconfirmedUpdatesRunsNoEventAgain(Way way) {
    Target target = connectAs(owner, way.options);
    confirm(target, withPart("a", 1, 0, "10"), onlyEvents("b", 2, 0, charge(2)));
    tablesOf(way).forEach(table -> copy(table, "early"));
    Write part = repeated(withPart("a", 3, 1, "30"));
    Write[] events = {
      repeated(onlyEvents("a", 4, 3, charge(4))),
      repeated(onlyEvents("b", 5, 2, charge(5))),
      repeated(onlyEvents("new", 6, 0, charge(6)))
    };
    offer(target, part);
    assertThat(verdicts(target, events)).containsOnly(APPLIED);
    offer(target, withPart("b", 7, 5, "70"));
    tablesOf(way).forEach(table -> putBack(table, "early"));

    assertThat(verdicts(target, part)).containsExactly(APPLIED);
    assertThat(verdicts(target, events)).containsOnly(UNDECIDED);
    assertThat(verdicts(target, repeated(onlyEvents("never", 8, 0, charge(8)))))
        .containsExactly(APPLIED);
    assertThat(server.query("SELECT cents FROM charges"))
        .containsExactlyInAnyOrder("2", "4", "5", "6", "8");

    assertThat(verdicts(target, events[1].toBuilder().setMayRunAgain(true).build()))
        .containsExactly(APPLIED);
    assertThat(verdicts(target, repeated(onlyEvents("b", 9, 5, charge(9)))))
        .containsExactly(APPLIED);
  }

  /** A few of these have the same first slot, and either of them may have come to it first. */
  @Test
  void copiesThatMeetInOneSlotAllFollowTheirTokens() {
    Target target = connectAs(owner, Way.READY_MADE.options);
    Write[] firsts = forMany(n -> withPart("p" + n, 1, 0, "10"));
    offer(target, Arrays.copyOfRange(firsts, 0, firsts.length / 2));
    offer(target, Arrays.copyOfRange(firsts, firsts.length / 2, firsts.length));
    offer(target, forMany(n -> withPart("p" + n, 2, 1, "20")));

    assertThat(verdicts(target, forMany(n -> repeated(onlyEvents("p" + n, 3, 2, charge(3))))))
        .containsOnly(APPLIED);
  }

  private static Write[] forMany(IntFunction<Write> write) {
    return IntStream.range(0, 4_000).mapToObj(write).toArray(Write[]::new);
  }

  @Test
  void aCopyFromBeforeATimeWithoutEventsParksNothing() {
    Database charging = Server.database(server.process().url(), Way.COLUMNS.options);
    Database.Builder plain = charging.toBuilder();
    plain.getJdbcBuilder().clearEvents();
    confirm(closeLater(Targets.connect(charging, owner)), withPart("a", 1, 0, "10"));
    confirm(closeLater(Targets.connect(plain.build(), owner)), withPart("a", 2, 1, "20"));
    Database again = charging.toBuilder().setCopiesGeneration(1).build();

    Target target = closeLater(Targets.connect(again, owner));
    assertThat(verdicts(target, repeated(onlyEvents("a", 3, 2, charge(3)))))
        .containsExactly(APPLIED);
  }

  @Test
  void afterARepairOnlyTheUpdateWhoseCommitWasUnansweredIsUndecided() throws IOException {
    try (Relay relay = new Relay(server.process())) {
      Target target = connect(relay.url(), Way.COLUMNS.options);
      offer(target, onlyEvents("early", 1, 0, charge(1)));
      Write unanswered = onlyEvents("a", 2, 0, charge(2));
      relay.arm(Relay.Fault.LOSE_ANSWER, "COMMIT");
      offer(target, unanswered);
      server.execute("DELETE FROM fencepost_fence");

      assertThat(verdicts(target, doubted(unanswered), doubted(onlyEvents("b", 3, 0, charge(3)))))
          .containsExactly(UNDECIDED, APPLIED);
      assertThat(verdicts(target, doubted(unanswered).toBuilder().setMayRunAgain(true).build()))
          .containsExactly(APPLIED);
    }
  }

  @Test
  void aDepartmentsOwnWriteIsUndecidedUnlessItIsAlsoItsRestore() {
    Write write = doubted(repeated(withPart("a", 1, 0, "10")));
    Target appending = connect("{statements: {write: 'INSERT INTO moves (id) VALUES (:entity)'}}");

    assertThat(verdicts(appending, write)).containsExactly(UNDECIDED);
    assertThat(verdicts(connect(Way.STATEMENTS.options), write)).containsExactly(APPLIED);
  }

  @Test
  void aMappedRowSettlesWhetherAPartHasArrived() {
    addTrigger("wards", "INSERT INTO moves (id, bed) VALUES (NEW.id, NEW.bed)");
    Target target = connect(Way.COLUMNS.options);
    offer(target, withPart("a", 1, 0, "10"), withPart("b", 2, 0, "20"));
    copy("fencepost_fence", "early");
    Write arrived = doubted(repeated(withPart("a", 3, 1, "30")));
    offer(target, arrived);
    putBack("fencepost_fence", "early");

    assertThat(verdicts(target, arrived, doubted(repeated(withPart("b", 4, 2, "40")))))
        .containsOnly(APPLIED);
    assertThat(verdicts(target, withPart("a", 5, 3, "50"))).containsOnly(APPLIED);
    assertThat(server.query("SELECT bed FROM moves"))
        .containsExactlyInAnyOrder("10", "20", "30", "40", "50");
  }

  @ParameterizedTest
  @EnumSource
  void pagesOfAnySizeListEveryTokenWhetherOrNotItHasARow(Way way) {
    Target target =
        connectAs(owner, way.options.replace("id, fields", "id, key_prefix: 'p/', fields"));
    offer(
        target,
        withPart("p/1", 1, 0, "10"),
        withPart("p/2", 2, 0, "20"),
        onlyEvents("invoice", 3, 0, charge(3)),
        onlyEvents("é ", 4, 0, charge(4)),
        onlyEvents("p/too long for a key", 5, 0));
    server.execute("DELETE FROM wards WHERE id = '2'");

    for (int size : List.of(1, 2, 9)) {
      List<HeldRow> listed = new ArrayList<>();
      for (String after = ""; listed.addAll(target.onlooker().tokens(after, size).join()); ) {
        after = listed.get(listed.size() - 1).getEntity();
      }
      assertThat(listed).map(HeldRow::getToken).containsExactlyInAnyOrder(1L, 2L, 3L, 4L, 5L);
    }
  }

  @Test
  void theTableForEventsIsMadeBeforeTheFirstAndIsAProblemIfItIsMissingAfterwards() {
    offer(connectAs(owner, "{}"), withPart("a", 1, 0, "10"));
    owner.usage = Usage.USED;
    server.execute("DROP TABLE " + OF_EVENTS);
    Target withEvents = connectAs(owner, Way.READY_MADE.options);
    offer(withEvents);
    assertThat(problemsOf(withEvents)).contains(OF_EVENTS, "is missing");

    offer(connectAs(owner, "{}"));

    assertThat(verdicts(withEvents, onlyEvents("a", 2, 1, charge(2)))).containsExactly(APPLIED);
  }

  @Test
  void theFenceTellsOfAGiveUpButARowThatWasAdoptedSinceTakesItsNextUpdate() {
    Target target = connect(Way.COLUMNS.options);
    offer(target, withPart("a", 1, 0, "10"), onlyEvents("a", 2, 1));
    assertThat(offer(target, repeated(onlyEvents("a", 2, 1, charge(2)))))
        .map(Answer::getDataToken)
        .containsExactly(1L);
    server.execute("UPDATE wards SET bed = 11");
    Write.Builder next = withPart("a", 3, 2, "30").toBuilder();

    assertThat(verdicts(target, next.setReplaces(ByteString.copyFromUtf8("10")).build()))
        .containsExactly(Answer.Verdict.ROW_CHANGED);
    assertThat(verdicts(target, next.setReplaces(ByteString.copyFromUtf8("11")).build()))
        .containsExactly(APPLIED);
  }

  @Test
  void aRowSaysSoIfItsTokenCameWithAWriteUnderAnotherMapping() {
    server.execute("CREATE TABLE annex (id varchar(8) PRIMARY KEY, bed int, cot int)");
    String inAnnex = Way.COLUMNS.options.replace("table: wards", "table: annex");
    Target earlier = connect(inAnnex);
    offer(
        earlier,
        withPart("changed", 1, 0, "1"),
        withPart("moved", 2, 0, "1"),
        withPart("other", 3, 0, "1"));
    server.execute(
        "UPDATE annex SET bed = 2 WHERE id = 'changed'", "INSERT INTO wards VALUES ('moved', 1)");
    offer(connect(Way.COLUMNS.options), withPart("moved", 4, 2, "5"), withPart("new", 5, 0, "5"));
    offer(connect(inAnnex.replace("{bed:", "{cot:")), withPart("other", 6, 3, "5"));

    assertThat(earlier.read(List.of("changed", "moved", "new", "other"), true).join())
        .map(HeldRow::getWrittenElsewhere)
        .containsExactly(false, true, true, true);
  }

  @Test
  void aRowSaysSoIfItsTokenCameWithADeletionFromAnotherTable() {
    server.execute("CREATE TABLE annex (id varchar(8) PRIMARY KEY, bed int)");
    Target later = connect(Way.COLUMNS.options);
    offer(later, withPart("a", 1, 0, "1"));
    offer(later, Write.newBuilder().setEntity("a").setToken(2).setPrevious(1).build());
    server.execute("INSERT INTO annex VALUES ('a', 1)", "INSERT INTO wards VALUES ('a', 1)");
    Target earlier = connect(Way.COLUMNS.options.replace("table: wards", "table: annex"));

    assertThat(List.of(earlier, later))
        .map(it -> it.read(List.of("a"), true).join().get(0).getWrittenElsewhere())
        .containsExactly(true, false);
  }

  private Target connectAs(Owner as, String options) {
    return closeLater(Targets.connect(Server.database(server.process().url(), options), as));
  }

  private void confirm(Target target, Write... writes) {
    assertThat(verdicts(target, writes)).containsOnly(APPLIED);
    for (Write write : writes) {
      owner.witnesses.add(
          Witness.newBuilder().setEntity(write.getEntity()).setToken(write.getToken()).build());
    }
  }

  private static void offerIfItTakesAny(Target target) {
    target
        .apply(List.of(UNCONFIRMED))
        .exceptionally(
            refusal -> {
              assertThat(refusal).hasMessageContaining("is missing");
              return List.of();
            })
        .join();
  }

  private static Set<String> tablesOf(Way way) {
    return way == Way.READY_MADE
        ? Set.of("fencepost_parts", OF_EVENTS, "fencepost_parts_applied")
        : Set.of("fencepost_fence");
  }

  private void copy(String table, String state) {
    server.execute("CREATE TABLE %1$s_%2$s AS SELECT * FROM %1$s".formatted(table, state));
  }

  private void putBack(String table, String state) {
    server.execute(
        "DELETE FROM " + table, "INSERT INTO %1$s SELECT * FROM %1$s_%2$s".formatted(table, state));
  }

  private static Write repeated(Write write) {
    return write.toBuilder().setMayBeRepeat(true).build();
  }

  private static Write doubted(Write write) {
    return write.toBuilder().setFenceWentBack(true).build();
  }
}
