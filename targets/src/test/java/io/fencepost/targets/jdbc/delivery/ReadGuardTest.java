package io.fencepost.targets.jdbc.delivery;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.targets.jdbc.EventStatementsTest.charge;
import static io.fencepost.targets.jdbc.EventStatementsTest.onlyEvents;
import static io.fencepost.targets.jdbc.EventStatementsTest.withPart;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.WithheldFields;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A department's statements overwrite nothing that its {@code read} shows to be another's. */
@ParameterizedClass
@EnumSource(Server.class)
class ReadGuardTest extends OnEachServer {
  private static final String FIELDS = "'phone', phone, 'allergy', allergy";
  private static final String CHANGE = "UPDATE patients SET allergy = 'nuts' WHERE id = 'a'";

  ReadGuardTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTable() {
    server.execute(
        "CREATE TABLE patients (id varchar(8) PRIMARY KEY, phone int, allergy text, bed int)");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", unguarded: true"})
  void aBatchOfUpdatesTakesOneTransaction(String more) {
    Target target = giving(FIELDS, more);
    offer(target, put("a", 1, 0, "'phone':1"), put("b", 2, 0, "'phone':1"));

    assertThat(verdicts(target, put("a", 3, 1, "'phone':2"), put("b", 4, 2, "'phone':2")))
        .containsOnly(APPLIED);
    assertThat(
            server.query(
                "SELECT DISTINCT %s FROM patients".formatted(server.either("xmin::text", "phone"))))
        .hasSize(1);
  }

  @Test
  void aRowTellsWhichFieldsOfItsPartTheSameReadHasWithheld() {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1,'by':'ada'"), onlyEvents("a", 2, 1, charge(1)));

    assertThat(target.read(List.of("a"), true).join().get(0).getWithheld().getFieldsList())
        .containsExactly(WithheldFields.hashOf(List.of("by")));
    assertThat(giving("'phone', phone", "").read(List.of("a"), true).join().get(0).hasWithheld())
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {CHANGE, "DELETE FROM patients WHERE id = 'a'"})
  void aRowTellsAChangeFromWhatTheSameReadHasSpelledAnew(String change) {
    Target target = giving("'phone', phone, 'allergy', upper(allergy)", "");
    offer(target, put("a", 1, 0, "'phone':1,'allergy':'latex'"), onlyEvents("a", 2, 1, charge(1)));
    assertThat(isUnlikeReadBack(target)).isFalse();

    server.execute(change);
    assertThat(isUnlikeReadBack(target)).isTrue();
    assertThat(isUnlikeReadBack(giving(FIELDS, ""))).as("By another read").isFalse();
  }

  @Test
  void theCheckWarnsOfFieldsThatAreWithheldWithinAnArray() {
    Target target =
        giving("'stays', %s(1)".formatted(server.either("json_build_array", "json_array")), "");
    assertThat(target.check().join().toString()).doesNotContain("within arrays");
    offer(target, put("a", 1, 0, "'stays':[{'by':'ada'}]"));

    assertThat(target.check().join().toString()).contains("within arrays");
  }

  @Test
  void anEventEarlierInItsBatchDoesNotVouchForAChangedRow() {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1"), put("b", 2, 0, "'phone':1"));
    server.execute(CHANGE);
    List<String> before = allergies();

    assertThat(
            verdicts(
                target,
                onlyEvents("a", 3, 1, charge(1)),
                put("b", 4, 2, "'phone':2"),
                put("a", 5, 3, "'phone':2")))
        .containsExactly(APPLIED, APPLIED, ROW_CHANGED);
    assertThat(allergies()).isEqualTo(before);
  }

  @ParameterizedTest
  @ValueSource(strings = {CHANGE, "DELETE FROM patients WHERE id = 'a'"})
  void anUpdateOfAChangedRowIsParkedAndOthersGoOn(String change) {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1"), put("b", 2, 0, "'phone':1"));
    server.execute(CHANGE);
    assertThat(verdicts(target, onlyEvents("a", 3, 1, charge(1)))).containsExactly(APPLIED);
    server.execute(change);
    List<String> before = allergies();

    assertThat(verdicts(target, put("b", 4, 2, "'phone':2"), put("a", 5, 3, "'phone':2")))
        .containsExactly(APPLIED, ROW_CHANGED);
    assertThat(allergies()).isEqualTo(before);

    Write.Builder allowed = put("a", 5, 3, "'phone':2").toBuilder();
    allowed.setSeen(SeenRows.of(target.read(List.of("a"), true).join().get(0)));
    assertThat(verdicts(target, allowed.build(), put("a", 6, 5, "'phone':3")))
        .containsOnly(APPLIED);
  }

  /** The change is still open when the row is judged, and the write waits for it. */
  @ParameterizedTest
  @ValueSource(strings = {"a", "new"})
  void aChangeThatIsCommittedDuringTheDeliveryIsKept(String entity) throws SQLException {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1"));
    boolean isNew = entity.equals("new");
    Write update = put(entity, 3, isNew ? 0 : 1, "'phone':2");
    try (Connection clerk = server.process().connectAsAdmin()) {
      clerk.setAutoCommit(false);
      Sql.run(clerk, isNew ? "INSERT INTO patients (id, allergy) VALUES ('new', 'nuts')" : CHANGE);
      CompletableFuture<List<Answer>> answers =
          target.apply(List.of(put("b", 2, 0, "'phone':1"), isNew ? asFirst(update) : update));
      String waiting =
          server.either(
              "SELECT 1 FROM pg_locks WHERE NOT granted",
              "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'INSERT INTO patients%' AND time_ms > 100");
      await()
          .atMost(Duration.ofMinutes(1))
          .pollInSameThread()
          .until(() -> answers.isDone() || !Sql.ask(clerk, waiting).isEmpty());
      clerk.commit();

      assertThat(answers.join().get(0).getVerdict()).isEqualTo(APPLIED);
    }
    assertThat(allergies()).contains("nuts");
    assertThat(verdicts(target, isNew ? asFirst(update) : update))
        .containsExactly(isNew ? Answer.Verdict.UNADOPTED : ROW_CHANGED);
  }

  @Test
  void aDeletionIsParkedTooButNotAnUpdateThatBringsTheSameValue() {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1"));
    server.execute(CHANGE);

    assertThat(verdicts(target, withPart("a", 2, 1, ""))).containsExactly(ROW_CHANGED);
    assertThat(
            verdicts(target, put("a", 2, 1, "'phone':2,'allergy':'nuts'"), withPart("a", 3, 2, "")))
        .containsOnly(APPLIED);
    server.execute("INSERT INTO patients (id, allergy) VALUES ('a', 'latex')");
    assertThat(verdicts(target, put("a", 4, 3, "'phone':2"))).containsExactly(ROW_CHANGED);
  }

  @Test
  void aReadThatDoesNotGiveThePartBackParksNothingByItself() {
    Target target = giving("'phone', phone + 1, 'allergy', upper(allergy), 'more', 7", "");
    for (int token = 1; token < 4; token++) {
      assertThat(verdicts(target, put("a", token, token - 1, "'allergy':'nuts','phone':" + token)))
          .containsExactly(APPLIED);
    }
  }

  @Test
  void anImportedRowIsGuardedAlsoBehindAnEvent() {
    server.execute("INSERT INTO patients (id, phone) VALUES ('a', 1), ('b', 1), ('c', 1)");
    Target target = giving(FIELDS, "");
    offer(target, imported(onlyEvents("a", 1, 0, charge(1))));
    server.execute("UPDATE patients SET allergy = 'nuts' WHERE id <> 'c'");

    assertThat(
            verdicts(
                target,
                put("a", 2, 1, "'phone':2"),
                imported(put("b", 3, 0, "'phone':2")),
                imported(put("c", 4, 0, "'phone':2"))))
        .containsExactly(ROW_CHANGED, ROW_CHANGED, APPLIED);
  }

  @Test
  void whatAnEarlierUpdateOfTheBatchHasChangedIsNotOverwritten() {
    Target target = giving(FIELDS, "");
    offer(target, put("a", 1, 0, "'phone':1"), put("b", 2, 0, "'phone':1"));
    Write changing = onlyEvents("b", 3, 2, charge(1).toBuilder().setType("change").build());

    assertThat(verdicts(target, changing, put("a", 4, 1, "'phone':2")))
        .containsExactly(APPLIED, ROW_CHANGED);
    assertThat(allergies()).contains("nuts");
  }

  @Test
  void aFieldThatReadHasGainedIsGuardedOnlyIfItHoldsAValue() {
    offer(giving(FIELDS, ""), put("a", 1, 0, "'bed':1"), put("b", 2, 0, "'bed':1"));
    server.execute("UPDATE patients SET bed = 5 WHERE id = 'b'");

    assertThat(
            verdicts(
                giving(FIELDS + ", 'bed', bed", ""),
                put("a", 3, 1, "'bed':2"),
                put("b", 4, 2, "'bed':2")))
        .containsExactly(APPLIED, ROW_CHANGED);
  }

  @Test
  void aRowThatCameBeforeTheFirstPartIsGuarded() {
    Target target = giving(FIELDS, "");
    offer(target, onlyEvents("a", 1, 0, charge(1)), givenUp("b", 2, 0));
    offer(target, onlyEvents("c", 3, 0, charge(1)), givenUp("d", 4, 0));
    offer(target, asFirst(givenUp("c", 5, 3)));
    server.execute(
        "INSERT INTO patients (id, allergy) VALUES ('a', 'nuts'), ('b', 'nuts'), ('c', 'nuts')");

    assertThat(
            verdicts(
                target,
                asFirst(put("a", 6, 1, "'phone':2")),
                put("b", 7, 2, "'phone':2"),
                put("c", 8, 5, "'phone':2"),
                put("d", 9, 4, "'phone':2")))
        .containsExactly(ROW_CHANGED, ROW_CHANGED, ROW_CHANGED, APPLIED);
    assertThat(verdicts(target, put("b", 7, 2, "'allergy':'nuts'"))).containsExactly(APPLIED);
  }

  @Test
  void aDeletionIsNoticedByAnotherReadButNotAfterAMove() {
    offer(giving(FIELDS, ""), put("a", 1, 0, "'phone':1"));
    server.execute("DELETE FROM patients");

    assertThat(verdicts(giving("'phone', phone", ""), put("a", 2, 1, "'phone':2")))
        .containsExactly(ROW_CHANGED);
    assertThat(verdicts(withDocuments("doc"), put("a", 2, 1, "'phone':2"))).containsOnly(APPLIED);
  }

  @ParameterizedTest
  @ValueSource(strings = {"doc", "concat(doc)"})
  void aFieldThatWasRemovedFromAnImportedRowIsNotBroughtBack(String read) {
    Target target = withDocuments(read);
    server.execute(
        "INSERT INTO docs VALUES ('a', '{\"bed\":1,\"phone\":1}'), ('b', '{\"bed\":1}')");
    offer(target, imported(onlyEvents("a", 1, 0, charge(1)), "'bed':1,'phone':1"));
    server.execute("UPDATE docs SET doc = '{\"bed\":1}'");

    assertThat(
            verdicts(
                target,
                put("a", 2, 1, "'bed':2,'phone':1"),
                imported(put("b", 3, 0, "'bed':2,'phone':1"), "'bed':1,'phone':1")))
        .containsExactly(ROW_CHANGED, ROW_CHANGED);
    assertThat(verdicts(target, put("a", 2, 1, "'bed':2"))).containsExactly(APPLIED);
  }

  @Test
  void anotherReadOfTheWholeValueShowsARemovedField() {
    offer(withDocuments("doc"), put("a", 1, 0, "'bed':1,'phone':1"));
    server.execute("UPDATE docs SET doc = '{\"bed\":1}'");

    assertThat(verdicts(withDocuments("docs.doc"), put("a", 2, 1, "'bed':2,'phone':1")))
        .containsExactly(ROW_CHANGED);
  }

  @Test
  void aReadThatNowGivesFewerFieldsParksNothing() {
    offer(withDocuments("doc"), put("a", 1, 0, "'bed':1,'phone':1"));
    server.execute("INSERT INTO docs SELECT 'b', doc FROM docs");
    String fewer = server.either("doc::jsonb - 'phone'", "json_object('bed', 1)");

    assertThat(
            verdicts(
                withDocuments(fewer),
                put("a", 2, 1, "'bed':1,'phone':2"),
                imported(put("b", 3, 0, "'bed':1,'phone':2"), "'bed':1,'phone':1")))
        .containsExactly(APPLIED, APPLIED);
  }

  @Test
  void anOperatorMayDoWithoutIt() {
    Target target = giving(FIELDS, ", unguarded: true");
    offer(target, put("a", 1, 0, "'phone':1"));
    server.execute(CHANGE);

    assertThat(verdicts(target, put("a", 2, 1, "'phone':2"))).containsExactly(APPLIED);
  }

  private static boolean isUnlikeReadBack(Target target) {
    return target.read(List.of("a"), true).join().get(0).getUnlikeReadBack();
  }

  private Target giving(String fields, String more) {
    return connect(
        """
        {statements: {
           write: "INSERT INTO patients (id, phone, allergy) VALUES (:entity, :value.phone, :value.allergy) %s phone = :value.phone, allergy = :value.allergy",
           delete: "DELETE FROM patients WHERE id = :entity",
           read: "SELECT %s(%s) FROM patients WHERE id = :entity",
           keys: "SELECT id FROM patients WHERE id > :after ORDER BY id LIMIT :limit"%s},
         events: {charge: "SELECT 1", change: "%s"}}
        """
            .formatted(
                server.either("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE"),
                server.either("json_build_object", "json_object"),
                fields,
                more,
                CHANGE));
  }

  private Target withDocuments(String read) {
    server.execute("CREATE TABLE IF NOT EXISTS docs (id varchar(8) PRIMARY KEY, doc text)");
    return connect(
        """
        {statements: {
           write: "INSERT INTO docs VALUES (:entity, :value) %s doc = :value",
           read: "SELECT %s FROM docs WHERE id = :entity",
           keys: "SELECT id FROM docs WHERE id > :after ORDER BY id LIMIT :limit"},
         events: {charge: "SELECT 1"}}
        """
            .formatted(
                server.either("ON CONFLICT (id) DO UPDATE SET", "ON DUPLICATE KEY UPDATE"), read));
  }

  private static Write givenUp(String entity, long token, long previous) {
    return onlyEvents(entity, token, previous);
  }

  private static Write asFirst(Write write) {
    return write.toBuilder().setFirst(true).build();
  }

  private List<String> allergies() {
    return server.query("SELECT allergy FROM patients ORDER BY id");
  }

  private static Write put(String entity, long token, long previous, String fields) {
    return withPart(entity, token, previous, json("{" + fields + "}"));
  }

  private static Write imported(Write write) {
    return imported(write, "'phone':1,'allergy':null");
  }

  private static Write imported(Write write, String fields) {
    return write.toBuilder()
        .clearFirst()
        .setReplaces(ByteString.copyFromUtf8(json("{" + fields + "}")))
        .build();
  }
}
