package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.HeldRow.Since.CHANGED;
import static io.fencepost.protocol.HeldRow.Since.UNCHANGED;
import static io.fencepost.protocol.HeldRow.Since.UNRECORDED;
import static io.fencepost.protocol.Write.Kind.RESTORE;
import static io.fencepost.protocol.Write.Kind.TOKEN_ONLY;
import static io.fencepost.targets.TargetConformance.first;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** Rows that someone else has changed are left alone, and no others are. */
@ParameterizedClass
@EnumSource(Server.class)
class ChangedRowTest extends OnEachServer {
  private static final String MAPPING = "{columns: {table: t, key_column: id, fields: {%s}}}";
  private static final String PLAIN = MAPPING.formatted("phone: phone, visits: visits");
  private static final String WIDER =
      MAPPING.formatted("phone: phone, visits: visits, allergy: allergy");

  private Target target;

  ChangedRowTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute(
        "CREATE TABLE t (id int PRIMARY KEY, phone varchar(9), visits int, allergy varchar(20), note varchar(9) DEFAULT 'none')");
    target = connect(PLAIN);
  }

  @Test
  void aChangedColumnStopsItsEntityAloneUntilARestoreDecides() {
    offer(target, visit(1, 1), visit(2, 1));
    server.execute("UPDATE t SET phone = 'corrected' WHERE id = 1");

    List<Answer> answers = offer(target, visit(1, 2), visit(1, 3), visit(2, 2));

    assertThat(answers).extracting(Answer::getVerdict).containsExactly(ROW_CHANGED, GAP, APPLIED);
    assertThat(answers.get(0).getMessage()).contains("phone").doesNotContain("corrected", "visits");
    assertThat(answers.get(0).getToken()).isEqualTo(1);
    assertThat(rows()).containsExactly("1 corrected 1", "2 555 2");
    assertThat(held(1).getSince()).isEqualTo(CHANGED);
    assertThat(held(1).getChangedColumnsList()).containsExactly("phone");
    assertThat(held(2).getSince()).isEqualTo(UNCHANGED);

    assertThat(verdicts(target, of(RESTORE, visit(1, 2)))).containsExactly(APPLIED);
    assertThat(held(1).getSince()).isEqualTo(UNCHANGED);
    assertThat(verdicts(target, visit(1, 3))).containsExactly(APPLIED);
  }

  @Test
  void soDoesARowThatWasClearedDeletedOrInsertedAgain() {
    IntStream.rangeClosed(1, 4).forEach(id -> offer(target, visit(id, 1)));
    offer(target, write("3", 2, 1, ""));
    server.execute(
        "UPDATE t SET phone = NULL WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
        "INSERT INTO t (id) VALUES (3)",
        "UPDATE t SET visits = 9 WHERE id = 4");

    assertThat(verdicts(target, visit(1, 2), visit(2, 2), visit(3, 3), write("4", 2, 1, "")))
        .containsOnly(ROW_CHANGED);
    assertThat(verdicts(target, write("3", 3, 2, ""))).containsOnly(ROW_CHANGED);
    assertThat(rows()).containsExactly("1 1", "3", "4 555 9");
  }

  @Test
  void aRepeatIsKnownByItsDigestAlthoughTheRowHasChangedSince() {
    Target parts = connect("{}");
    List.of(target, parts).forEach(it -> offer(it, visit(1, 1), visit(2, 1)));
    server.execute(
        "UPDATE t SET phone = 'corrected', visits = 8", "UPDATE fencepost_parts SET value = '8'");

    for (Target each : List.of(target, parts)) {
      assertThat(offer(each, visit(1, 1), write("2", 1, 0, partAfter(7))))
          .extracting(Answer::getHoldsOther)
          .containsExactly(false, true);
      assertThat(verdicts(each, visit(1, 1), visit(1, 2))).containsExactly(STALE, ROW_CHANGED);
    }
  }

  @Test
  void anUpdateThatDestroysNothingPasses() {
    offer(target, visit(1, 1), visit(2, 1), visit(3, 1));
    server.execute(
        "UPDATE t SET phone = '777' WHERE id = 1",
        "DELETE FROM t WHERE id = 2",
        "UPDATE t SET note = 'seen', allergy = 'nuts' WHERE id = 3");

    assertThat(
            verdicts(
                target,
                write("1", 2, 1, json("{'phone':'777','visits':2}")),
                visit(1, 3),
                write("2", 2, 1, ""),
                visit(3, 2)))
        .containsOnly(APPLIED);
  }

  @Test
  void aChangeThatIsCommittedWhileTheUpdateWaitsIsSeen() throws SQLException {
    IntStream.rangeClosed(1, 4).forEach(id -> offer(target, visit(id, 1)));
    commitWhileAwaited(
        "UPDATE t SET phone = 'corrected' WHERE id = 2",
        target,
        IntStream.rangeClosed(1, 4).mapToObj(id -> visit(id, 2)).toList());

    assertThat(verdicts(target, visit(2, 2))).containsExactly(ROW_CHANGED);
    assertThat(rows()).contains("2 corrected 1");
  }

  @Test
  void aRowThatStaysLockedHoldsUpNeitherItsNeighboursNorAnUpdateThatIsGivenUp()
      throws SQLException {
    offer(target, visit(1, 1), visit(2, 1), visit(3, 1));
    server.execute("INSERT INTO t (id, phone, visits) VALUES (4, '555', 0)");
    try (Connection other = server.process().connect()) {
      other.setAutoCommit(false);
      Sql.run(other, "UPDATE t SET note = 'held' WHERE id = 1");
      Sql.run(other, "UPDATE t SET note = 'held' WHERE id = 4");

      assertThat(
              verdicts(
                  target,
                  of(TOKEN_ONLY, visit(1, 2)),
                  visit(2, 2),
                  visit(3, 2),
                  of(TOKEN_ONLY, replacing(visit(4, 1)))))
          .containsOnly(APPLIED);
    }
  }

  @Test
  void aRowWithoutADigestIsComparedWithThePartThatIsReplaced() {
    server.execute("INSERT INTO t (id, phone, visits) VALUES (1,'555',0), (2,'9',0), (3,NULL,0)");
    List<Write> imported =
        IntStream.rangeClosed(1, 4).mapToObj(id -> replacing(visit(id, 1))).toList();

    assertThat(target.apply(imported).join())
        .extracting(Answer::getVerdict)
        .containsExactly(APPLIED, ROW_CHANGED, ROW_CHANGED, ROW_CHANGED);
    assertThat(held(2).getSince()).isEqualTo(UNRECORDED);
  }

  @Test
  void rivalCouriersDoNotTakeEachOtherForStrangers() {
    List<Target> couriers = Stream.generate(() -> connect(PLAIN)).limit(4).toList();
    couriers.forEach(OnEachServer::offer);
    for (int id = 1; id <= 40; id++) {
      server.execute("INSERT INTO t (id, phone, visits) VALUES (%d, '555', 0)".formatted(id));
      List<Write> batch = List.of(replacing(visit(id, 1)), visit(id, 2), visit(id, 3));
      List<CompletableFuture<List<Answer>>> calls =
          couriers.stream().map(it -> new Offers().deliver(it, batch)).toList();
      calls.forEach(
          it -> assertThat(it.join()).extracting(Answer::getVerdict).isSubsetOf(APPLIED, STALE));
    }
  }

  @Test
  void whatAnEarlierVersionWroteMeanwhileIsNoChange() {
    offer(target, visit(1, 1), visit(2, 1), visit(3, 1));
    server.execute(
        "UPDATE fencepost_fence SET token = 2",
        "UPDATE t SET visits = 2",
        "UPDATE t SET phone = 'corrected' WHERE id = 3");

    assertThat(held(1).getSince()).isEqualTo(UNRECORDED);
    assertThat(verdicts(target, visit(1, 3), replacing(visit(2, 3)), replacing(visit(3, 3))))
        .containsExactly(APPLIED, APPLIED, ROW_CHANGED);
    server.execute("UPDATE t SET phone = NULL WHERE id = 3");
    assertThat(verdicts(target, replacing(visit(3, 3)))).containsExactly(ROW_CHANGED);
  }

  @Test
  void aWiderTypeIsNoChangeAndHidesNone() {
    String time = server.either("timestamp", "datetime");
    server.execute(
        "CREATE TABLE w (id int PRIMARY KEY, a int, b varchar(3), c float4, d date, e %s(0), f int, g char(2))"
            .formatted(time));
    Target wide =
        connect(
            "{columns: {table: w, key_column: id, fields: {a: a, b: b, c: c, d: d, e: e, f: f, g: g}}}");
    String part =
        json("{'a':50,'b':'x','c':0.1,'d':'2020-02-02','e':'2020-02-02T10:00:00','f':7,'g':'y'}");
    IntStream.rangeClosed(1, 3).forEach(id -> offer(wide, write("" + id, 1, 0, part)));
    String change = server.either("ALTER TABLE w ALTER %s TYPE %s", "ALTER TABLE w MODIFY %s %s");
    server.execute(
        change.formatted("id", "bigint"),
        change.formatted("a", "numeric(12, 2)"),
        change.formatted("b", "text"),
        change.formatted("c", "double precision"),
        change.formatted("d", time),
        change.formatted("e", time + "(6)"),
        change.formatted("f", "varchar(9)"),
        change.formatted("g", "char(5)"),
        "UPDATE w SET a = 51 WHERE id = 2",
        "UPDATE w SET b = 'z' WHERE id = 3");

    assertThat(
            verdicts(wide, write("1", 2, 1, "{}"), write("2", 2, 1, "{}"), write("3", 2, 1, "{}")))
        .containsExactly(APPLIED, ROW_CHANGED, ROW_CHANGED);
  }

  @Test
  void norIsARenamedColumnOrAMoveToAnEmptyTable() {
    offer(target, visit(1, 1), visit(2, 1));
    server.execute(
        "ALTER TABLE t RENAME COLUMN phone TO tel",
        "CREATE TABLE u (id int PRIMARY KEY, phone varchar(9), visits int)");

    Target renamed = remapped(MAPPING.formatted("tel: phone, visits: visits"));
    assertThat(verdicts(renamed, write("1", 2, 1, json("{'phone':'1'}")))).containsExactly(APPLIED);
    Target moved =
        closeLater(
            Targets.connect(
                Server.database(server.process().url(), PLAIN.replace("table: t", "table: u"))
                    .toBuilder()
                    .setMovedToEmptyTable(true)
                    .build()));
    Write imported = replacing(visit(3, 1));
    assertThat(verdicts(moved, replacing(visit(2, 2)), imported)).containsOnly(APPLIED);

    server.execute("DELETE FROM u");
    assertThat(verdicts(moved, visit(2, 3), visit(3, 2))).containsOnly(ROW_CHANGED);
  }

  @Test
  void anotherColumnWithTheSameValueIsNoRenamedOne() {
    offer(target, visit(1, 1));
    server.execute("UPDATE t SET allergy = phone", "ALTER TABLE t DROP COLUMN phone");
    target = remapped(MAPPING.formatted("allergy: allergy, visits: visits"));

    assertThat(held(1).getSince()).isEqualTo(CHANGED);
    assertThat(verdicts(target, visit(1, 2))).containsExactly(ROW_CHANGED);
    assertThat(verdicts(target, replacing(visit(1, 2)))).containsExactly(ROW_CHANGED);
    assertThat(verdicts(target, write("1", 2, 1, json("{'allergy':'nuts'}"))))
        .containsExactly(ROW_CHANGED);
  }

  @Test
  void aRepairThatBringsOnlyATokenLeavesTheRowGuarded() {
    offer(target, visit(1, 1), visit(2, 1));
    server.execute("DELETE FROM fencepost_fence");
    for (String id : List.of("1", "2")) {
      offer(target, of(TOKEN_ONLY, write(id, 1, 0, "")).toBuilder().setRepair(true).build());
    }
    server.execute("UPDATE t SET phone = 'corrected' WHERE id = 1");

    assertThat(verdicts(target, visit(1, 2), visit(2, 2))).containsExactly(ROW_CHANGED, APPLIED);
  }

  @Test
  void aRowThatIsDeletedFromARenamedTableStaysDeleted() {
    offer(target, visit(1, 1), visit(2, 1));
    server.execute("ALTER TABLE t RENAME TO u", "DELETE FROM u WHERE id = 1");

    Target renamed = connect(PLAIN.replace("table: t", "table: u"));

    assertThat(verdicts(renamed, replacing(visit(1, 2)), replacing(visit(2, 2))))
        .containsExactly(ROW_CHANGED, APPLIED);
  }

  @Test
  void aNewlyMappedColumnIsKeptUntilAnUpdateBringsItsValue() {
    offer(target, visit(1, 1), visit(2, 1));
    server.execute("UPDATE t SET allergy = 'nuts', phone = 'corrected' WHERE id = 1");
    Target wider = connect(WIDER);
    assertThat(verdicts(wider, visit(1, 2), visit(2, 2))).containsExactly(ROW_CHANGED, APPLIED);

    Target adopting =
        closeLater(
            Targets.connect(
                Server.database(server.process().url(), WIDER).toBuilder()
                    .addAllAdoptingColumns(List.of("allergy", "phone"))
                    .build()));
    Write rival = write("1", 4, 3, json("{'phone':'555','allergy':'bees'}"));
    assertThat(verdicts(adopting, visit(1, 2), visit(1, 3), rival))
        .containsExactly(APPLIED, APPLIED, ROW_CHANGED);
    assertThat(rows()).containsExactly("1 corrected 3 nuts", "2 555 2");
    assertThat(adopting.read(List.of("1"), true).join().get(0).getChangedColumnsList())
        .containsExactly("phone");
    assertThat(verdicts(wider, visit(1, 4))).containsExactly(ROW_CHANGED);

    Write adopted = write("1", 4, 3, json("{'phone':'corrected','allergy':'nuts','visits':3}"));
    assertThat(verdicts(adopting, adopted, visit(1, 5))).containsOnly(APPLIED);
    assertThat(rows()).containsExactly("1 555 5", "2 555 2");
  }

  @Test
  void aRenewedDigestGuardsANewColumnButDoesNotCallItWritten() {
    offer(target, visit(1, 1), visit(2, 1), visit(3, 1));
    server.execute(
        "UPDATE t SET allergy = 'none known' WHERE id < 3",
        "UPDATE fencepost_fence SET applied = NULL WHERE entity = '2'");
    target = connect(WIDER);
    ByteString part = ByteString.copyFromUtf8(json("{'phone':'555','visits':1,'allergy':'nuts'}"));
    Target charged = connect(WIDER.replace("}}}", "}}, events: {e: 'SELECT length(:entity)'}}"));
    for (String id : List.of("1", "2", "3")) {
      Write.Builder event = of(TOKEN_ONLY, write(id, 2, 1, "")).toBuilder().setReplaces(part);
      event.addEventsBuilder().setType("e").setValue(ByteString.copyFromUtf8("1"));
      assertThat(verdicts(charged, event.build()))
          .as("An event waits only for a column that is unfilled")
          .containsExactly(id.equals("3") ? ROW_CHANGED : APPLIED);
    }
    server.execute("UPDATE t SET allergy = 'none known'");

    for (int id = 1; id <= 3; id++) {
      assertThat(held(id).getChangedColumnsList()).isEmpty();
      assertThat(verdicts(target, visit(id, id == 3 ? 2 : 3))).containsExactly(ROW_CHANGED);
    }
  }

  @Test
  void aDigestThatIsRenewedOverANullColumnCallsItWrittenOnlyIfThePartAgrees() {
    offer(target, visit(1, 1), visit(2, 1), visit(3, 1));
    target = connect(WIDER.replace("}}}", "}}, events: {e: 'SELECT length(:entity)'}}"));
    ByteString nuts = ByteString.copyFromUtf8(json("{'phone':'555','visits':1,'allergy':'nuts'}"));
    Write givenUp = of(TOKEN_ONLY, write("1", 2, 1, "")).toBuilder().setReplaces(nuts).build();
    Write.Builder event = of(TOKEN_ONLY, write("2", 2, 1, "")).toBuilder();
    event.addEventsBuilder().setType("e").setValue(ByteString.copyFromUtf8("1"));
    Write withoutPart = event.build();
    Write agreeing = replacing(event.setEntity("3").build());

    assertThat(verdicts(target, givenUp, withoutPart, agreeing)).containsOnly(APPLIED);
    server.execute("UPDATE t SET allergy = 'none known'");

    assertThat(held(1).getChangedColumnsList()).isEmpty();
    assertThat(held(2).getChangedColumnsList()).isEmpty();
    assertThat(held(3).getChangedColumnsList()).containsExactly("allergy");
    assertThat(verdicts(target, visit(1, 3), visit(2, 3), visit(3, 3))).containsOnly(ROW_CHANGED);
  }

  @Test
  void givingAnUpdateUpKeepsWhatTheRowShouldHold() {
    server.execute("INSERT INTO t (id, phone, visits) VALUES (2,'555',0), (3,'9',0), (4,'9',0)");
    offer(target, visit(1, 1));
    offer(
        target,
        of(TOKEN_ONLY, write("1", 2, 1, "")),
        of(TOKEN_ONLY, replacing(visit(2, 1)).toBuilder().clearValue().build()),
        of(TOKEN_ONLY, replacing(visit(3, 1)).toBuilder().clearValue().build()),
        of(TOKEN_ONLY, write("4", 1, 0, "")));

    assertThat(IntStream.rangeClosed(1, 4).mapToObj(id -> held(id).getSince()))
        .containsExactly(UNCHANGED, UNCHANGED, CHANGED, UNRECORDED);
    assertThat(server.query("SELECT applied FROM fencepost_fence WHERE entity = '1'").get(0))
        .startsWith("2 1 ");
    server.execute("UPDATE t SET visits = 0 WHERE id = 1");
    assertThat(held(1).getSince()).isEqualTo(CHANGED);
    // The parts that these replace were never delivered.
    assertThat(verdicts(target, replacing(visit(2, 2)), replacing(visit(3, 2)), first(visit(4, 2))))
        .containsExactly(APPLIED, ROW_CHANGED, APPLIED);
  }

  @Test
  void theReadyMadeTableIsGuardedToo() {
    Target parts = connect("{}");
    offer(
        parts, write("a", 1, 0), write("b", 1, 0), write("c", 1, 0, ""), write("d", 1, 0, "\"é\""));
    server.execute(
        "UPDATE fencepost_parts SET value = '7' WHERE entity IN ('a', 'c')",
        "UPDATE fencepost_parts SET value = NULL WHERE entity = 'b'");

    assertThat(parts.page("", 9, true).join())
        .extracting(HeldRow::getSince)
        .containsExactly(CHANGED, CHANGED, CHANGED, UNCHANGED);
    assertThat(
            verdicts(parts, write("a", 2, 1), write("b", 2, 1), write("c", 2, 1), write("d", 2, 1)))
        .containsExactly(ROW_CHANGED, ROW_CHANGED, ROW_CHANGED, APPLIED);
    assertThat(verdicts(parts, write("a", 2, 1, "7"))).containsExactly(APPLIED);
  }

  @Test
  void anUpdateIsRejectedIfATriggerAltersTheReadyMadeTablesValue() {
    Target parts = connect("{}");
    offer(parts, write("a", 1, 0));
    server.execute(
        server.either(
            "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN NEW.value = '0'; RETURN NEW; END $$;"
                + "CREATE TRIGGER f BEFORE UPDATE ON fencepost_parts FOR EACH ROW EXECUTE FUNCTION f()",
            "CREATE TRIGGER f BEFORE UPDATE ON fencepost_parts FOR EACH ROW SET NEW.value = '0'"));

    assertThat(verdicts(parts, write("a", 2, 1))).containsExactly(Answer.Verdict.REJECTED);
    assertThat(server.query("SELECT value FROM fencepost_parts")).containsExactly("1");
    assertThat(verdicts(parts, write("a", 2, 1, "0"))).containsExactly(APPLIED);
  }

  /** Any change of this would make every row that has a digest pass for a changed one. */
  @Test
  void aStoredDigestNeverChanges() {
    offer(target, visit(1, 1));

    assertThat(server.query("SELECT applied FROM fencepost_fence"))
        .containsExactly(
            server.either(
                "1 1 SAC+00IaDSFD1w9iBEM1T5wkvumEqm3yUimxDxdPWHTKahmNcNM1Tw",
                "1 1 r1byUwTJ2adD1w9iBEM1T67xHNaEqm3yUimxD1GcjPLKahmNcNM1Tw"));

    String ofEarlierVersions =
        server.either(
            "1 1 SAC+00IaDSFD1w9iBEM1T5wkvumEqm3yUimxDw",
            "1 1 r1byUwTJ2adD1w9iBEM1T67xHNaEqm3yUimxDw");
    server.execute("UPDATE fencepost_fence SET applied = '%s'".formatted(ofEarlierVersions));
    assertThat(verdicts(target, visit(1, 2))).containsExactly(APPLIED);
  }

  private Target remapped(String options) {
    String url = server.process().url();
    return closeLater(
        Targets.connect(
            RenamedColumns.noted(Server.database(url, PLAIN), Server.database(url, options))));
  }

  private HeldRow held(int id) {
    return target.read(List.of("" + id), true).join().get(0);
  }

  private List<String> rows() {
    return server.query("SELECT concat_ws(' ', id, phone, visits, allergy) FROM t ORDER BY id");
  }

  private static Write visit(int id, long token) {
    return write("" + id, token, token - 1, partAfter(token));
  }

  private static Write replacing(Write visit) {
    return visit.toBuilder()
        .setReplaces(ByteString.copyFromUtf8(partAfter(visit.getPrevious())))
        .build();
  }

  private static String partAfter(long visits) {
    return json("{'phone':'555','visits':" + visits + "}");
  }
}
