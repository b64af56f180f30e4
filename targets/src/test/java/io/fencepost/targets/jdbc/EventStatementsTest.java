package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.CONFLICT;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.UNADOPTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Author;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A department's statement runs once for each event, in order, and with its update or not at all.
 */
@ParameterizedClass
@EnumSource(Server.class)
public class EventStatementsTest extends OnEachServer {
  /** Each event notes the part as it finds it. */
  enum Way {
    READY_MADE("", "SELECT value FROM fencepost_parts WHERE entity = :entity"),
    COLUMNS(
        "columns: {table: wards, key_column: id, fields: {bed: ''}},",
        "SELECT bed FROM wards WHERE id = :entity"),
    STATEMENTS(
        "statements: {write: 'INSERT INTO moves (id, bed) VALUES (:entity, :value)', restore: 'INSERT INTO moves (id, bed) VALUES (:entity, :value)'},",
        "SELECT bed FROM moves WHERE id = :entity ORDER BY n DESC LIMIT 1");

    final String options;

    Way(String forParts, String part) {
      String charge =
          "\"INSERT INTO charges (id, token, place, kind, cents, bed) VALUES (:entity, :token, :index, '%s', :value.cents, ("
              + part
              + "))\"";
      options =
          "{%s events: {charge: %s, refund: %s}}"
              .formatted(forParts, charge.formatted("charge"), charge.formatted("refund"));
    }
  }

  static final List<String> TABLES =
      List.of(
          "CREATE TABLE wards (id varchar(8) PRIMARY KEY, bed int)",
          "CREATE TABLE moves (n SERIAL, id varchar(8), bed int)",
          "CREATE TABLE charges (n SERIAL, id varchar(8), token bigint, place int, kind text, cents int CHECK (cents > 0), bed text)");

  EventStatementsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() {
    server.execute(TABLES.toArray(String[]::new));
  }

  @Test
  void statementsAndEventsGetTheUpdatesCallerActorAndTimeAsValues() {
    boolean isPostgres = server == Server.POSTGRES;
    server.execute(
        "CREATE TABLE trail (n SERIAL, caller text, actor text, moment %s)"
            .formatted(isPostgres ? "timestamptz" : "datetime(6)"));
    String note = "'INSERT INTO trail (caller, actor, moment) VALUES (:caller, :actor, :time)'";
    Target target = connect("{statements: {write: %1$s}, events: {charge: %1$s}}".formatted(note));
    String actor = "Ø'); DROP TABLE trail; -- :time ?";
    Write signed =
        withPart("a", 1, 0, "10", charge(1)).toBuilder()
            .setAuthor(Author.newBuilder().setCaller("ward-7").setActor(actor))
            .setTimeMs(1_800_000_000_001L)
            .build();

    assertThat(verdicts(target, signed, withPart("a", 2, 1, "11"))).containsOnly(APPLIED);

    String moment = isPostgres ? "'2027-01-15 09:00:00.001000+01'" : "'2027-01-15 08:00:00.001000'";
    assertThat(
            server.query("SELECT actor FROM trail WHERE caller = 'ward-7' AND moment = " + moment))
        .containsExactly(actor, actor);
    assertThat(
            server.query(
                "SELECT count(*) FROM trail WHERE caller IS NULL AND actor IS NULL AND moment IS NULL"))
        .containsExactly("1");
  }

  @Test
  void oneUpdateDeletesARowAndItsChildren() {
    server.execute("CREATE TABLE orders (id varchar(8), FOREIGN KEY (id) REFERENCES wards (id))");
    Target target =
        connect(
            "{columns: {table: wards, key_column: id, fields: {bed: ''}}, events: {charge: 'INSERT INTO orders VALUES (:entity)', erase: 'DELETE FROM orders WHERE id = :entity'}}");

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, "10", charge(1)),
                withPart("b", 2, 0, "20", charge(1)),
                withPart("a", 3, 1, "", event("erase", 0))))
        .containsOnly(APPLIED);

    assertThat(server.query("SELECT id FROM wards UNION ALL SELECT id FROM orders"))
        .containsExactly("b", "b");
  }

  @Test
  void anEventDoesNotRunAgainWhenTheTableOfItsTokenIsPutAway() {
    Write charge = onlyEvents("a", 1, 0, charge(1));
    offer(connect(Way.READY_MADE.options), charge);
    Target target =
        closeLater(
            Targets.connect(
                Server.database(server.process().url(), Way.READY_MADE.options), () -> Usage.USED));
    server.execute("ALTER TABLE fencepost_parts_given_up RENAME TO put_away");

    assertThatThrownBy(() -> offer(target, charge)).hasMessageContaining("is missing");

    server.execute("ALTER TABLE put_away RENAME TO fencepost_parts_given_up");
    offer(target, charge);
    assertThat(server.query("SELECT id FROM charges")).containsExactly("a");
  }

  @ParameterizedTest
  @EnumSource
  void eachEventRunsOnceBetweenItsOwnPartAndTheNextThoughCouriersRace(Way way) {
    Target target = connect(way.options);
    offer(target);
    List<Write> batch =
        List.of(
            onlyEvents("a", 1, 0, charge(1)),
            withPart("a", 2, 1, "20", event("refund", 2), charge(3)),
            onlyEvents("a", 3, 2, charge(4)),
            withPart("a", 4, 3, "40"),
            withPart("a", 5, 4, "50", charge(5)),
            withPart("a", 6, 5, "", charge(6)),
            withPart("b", 7, 0, "70", charge(7), event("refund", 8)),
            onlyEvents("b", 8, 7, charge(9)));

    Stream.generate(() -> connect(way.options).apply(batch).exceptionally(starved -> List.of()))
        .limit(3)
        .toList()
        .forEach(CompletableFuture::join);

    assertThat(verdicts(target, batch.toArray(Write[]::new))).isSubsetOf(APPLIED, STALE);
    assertThat(charges("a"))
        .as("Events of a chain")
        .containsExactly(
            "1/0 charge 1 in -",
            "2/0 refund 2 in 20",
            "2/1 charge 3 in 20",
            "3/0 charge 4 in 20",
            "5/0 charge 5 in 50",
            "6/0 charge 6 in 50");
    assertThat(charges("b"))
        .containsExactly("7/0 charge 7 in 70", "7/1 refund 8 in 70", "8/0 charge 9 in 70");
    assertThat(target.read(List.of("a", "b"), false).join())
        .extracting(HeldRow::getToken)
        .containsExactly(6L, 8L);
    assertThat(problemsOf(target)).isEmpty();
  }

  @ParameterizedTest
  @EnumSource
  void aRejectedEventTakesItsWholeUpdateBackAndNoOther(Way way) {
    Target target = connect(way.options);

    assertThat(
            verdicts(
                target,
                withPart("a", 1, 0, "10", charge(1)),
                withPart("a", 2, 1, "20", charge(2), charge(-1)),
                onlyEvents("b", 3, 0, charge(3))))
        .containsExactly(APPLIED, REJECTED, APPLIED);

    offer(target, onlyEvents("a", 2, 1), onlyEvents("a", 4, 2, charge(4)));
    assertThat(charges("a")).containsExactly("1/0 charge 1 in 10", "4/0 charge 4 in 10");
  }

  @Test
  void aTypeThatWasRemovedIsRejectedUntilItIsBack() {
    Write write = withPart("a", 1, 0, "10", charge(1));

    Answer refusal = offer(connect("{}"), write).get(0);

    assertThat(refusal.getVerdict()).isEqualTo(REJECTED);
    assertThat(refusal.getMessage()).contains("no statement for events of the type 'charge'");
    assertThat(verdicts(connect(Way.READY_MADE.options), write)).containsExactly(APPLIED);
    assertThat(charges("a")).hasSize(1);
  }

  @Test
  void anUpdateWithOnlyEventsFiresNoTriggerOfTheReadyMadeTable() {
    Target target = connect(Way.READY_MADE.options);
    offer(target, withPart("a", 1, 0, "10"));
    addTrigger("fencepost_parts", "INSERT INTO moves (bed) VALUES (NEW.token)");

    offer(target, onlyEvents("a", 2, 1, charge(2)), withPart("a", 3, 2, "30"));

    assertThat(server.query("SELECT bed FROM moves")).containsExactly("3");
  }

  @Test
  void aReadyMadeTableThatHasHadOnlyEventsDoesNotPassForNew() {
    Target target = connect(Way.READY_MADE.options);
    assertThat(target.holdsAnything().join()).isFalse();

    offer(target, onlyEvents("a", 1, 0, charge(1)));

    assertThat(target.holdsAnything().join()).isTrue();
    assertThat(target.page("", 10, true).join()).extracting(HeldRow::getToken).containsExactly(1L);
  }

  @Test
  void eventsPassARowThatSomeoneElseChangedButDoNotHideTheChange() {
    Target target = connect(Way.COLUMNS.options);
    offer(target, withPart("a", 1, 0, "10"));
    server.execute("UPDATE wards SET bed = 11", "INSERT INTO wards VALUES ('adopted', 12)");
    Write afterImport =
        onlyEvents("adopted", 2, 0, charge(2)).toBuilder()
            .setFirst(false)
            .setReplaces(ByteString.copyFromUtf8("10"))
            .build();

    assertThat(verdicts(target, onlyEvents("a", 2, 1, charge(2)), afterImport))
        .containsOnly(APPLIED);

    assertThat(
            verdicts(target, withPart("a", 3, 2, "30", charge(3)), withPart("adopted", 3, 2, "30")))
        .containsOnly(ROW_CHANGED);
    assertThat(charges("a")).containsExactly("2/0 charge 2 in 11");
  }

  @Test
  void aFirstEventWaitsForARowToBeAdoptedAndAnEntityWithoutOneIsListed() {
    Target target = connect(Way.COLUMNS.options);
    server.execute("INSERT INTO wards VALUES ('a', 10)");

    assertThat(verdicts(target, onlyEvents("a", 1, 0, charge(1)), onlyEvents("b", 2, 0, charge(2))))
        .containsExactly(UNADOPTED, APPLIED);

    assertThat(target.page("", 10, true).join())
        .extracting(HeldRow::getToken)
        .containsExactly(0L, 2L);
  }

  @ParameterizedTest
  @EnumSource
  void anUpdateThatBringsADecisionRunsItsEventsOnlyIfItHasNotArrivedMeanwhile(Way way) {
    Target target = connect(way.options);
    offer(target, onlyEvents("a", 1, 0, charge(1)), onlyEvents("a", 2, 1, charge(2)));
    Write overtaken = withPart("a", 2, 1, "90", charge(2)).toBuilder().setDecision(true).build();
    Write decided = withPart("a", 3, 2, "90", charge(3)).toBuilder().setDecision(true).build();

    assertThat(verdicts(target, overtaken)).containsExactly(STALE);
    assertThat(
            verdicts(
                target,
                decided,
                decided.toBuilder().setValue(ByteString.copyFromUtf8("91")).build()))
        .containsExactly(APPLIED, STALE);
    assertThat(charges("a"))
        .containsExactly("1/0 charge 1 in -", "2/0 charge 2 in -", "3/0 charge 3 in 90");
  }

  @Test
  void anEventWaitsWhileItsRowIsGoneAndPassesOneThatHasChanged() {
    Target target = connect(Way.COLUMNS.options);
    offer(target, withPart("a", 1, 0, "10"), withPart("b", 1, 0, "10"));
    server.execute("DELETE FROM wards WHERE id = 'a'", "UPDATE wards SET bed = 7");
    Write charge = onlyEvents("a", 2, 1, charge(1));

    assertThat(verdicts(target, charge, onlyEvents("b", 2, 1, charge(1))))
        .containsExactly(Verdict.ROW_CHANGED, APPLIED);

    offer(target, restoring(withPart("a", 1, 0, "10")));
    offer(target, charge);
    assertThat(charges("a")).containsExactly("2/0 charge 1 in 10");
  }

  @ParameterizedTest
  @EnumSource(names = {"COLUMNS", "STATEMENTS"})
  void anEventWaitsForAnImportedRowThatIsGoneOrMayBeOlder(Way way) {
    String reads =
        "read: 'SELECT bed FROM wards WHERE id = :entity', keys: 'SELECT id FROM wards WHERE id > :after ORDER BY id', write:";
    Target target = connect(way.options.replace("write:", reads));
    server.execute("INSERT INTO wards VALUES ('older', 7), ('changed', 7), ('sound', 10)");
    Write[] charges =
        Stream.of("gone", "older", "changed", "sound")
            .map(it -> onlyEvents(it, 1, 0, charge(1)).toBuilder().clearFirst())
            .map(it -> it.setReplaces(ByteString.copyFromUtf8("10")))
            .map(it -> it.setRowMayBeOlder(!it.getEntity().equals("changed")).build())
            .toArray(Write[]::new);

    assertThat(verdicts(target, charges))
        .containsExactly(Verdict.ROW_CHANGED, Verdict.ROW_CHANGED, APPLIED, APPLIED);
  }

  @Test
  void keysThatEventsReachTieEntitiesAndTheOrderOfCommitsIsKept() {
    server.execute("CREATE UNIQUE INDEX one_bed ON wards (bed)");
    Target target =
        connect(
            "{events: {admit: 'INSERT INTO wards (id, bed) VALUES (:entity, :value.cents)', leave: 'DELETE FROM wards WHERE id = :entity'}}");
    List<Write> history =
        List.of(
            onlyEvents("a", 1, 0, event("admit", 7)),
            onlyEvents("a", 2, 1, event("leave", 7)),
            onlyEvents("b", 3, 0, event("admit", 7)));
    offer(target);

    assertThat(
            offer(target, history.get(0).toBuilder().setCouldBeOrdered(true).build())
                .get(0)
                .getNeedsOrder())
        .isTrue();

    Write[] inOrder =
        history.stream()
            .map(it -> it.toBuilder().setCommittedUs(it.getToken()).build())
            .toArray(Write[]::new);
    assertThat(verdicts(target, inOrder)).containsOnly(APPLIED);
    assertThat(verdicts(target, onlyEvents("c", 4, 0, event("admit", 7))))
        .containsExactly(CONFLICT);
  }

  @Test
  void theCheckFindsAStatementThatTheServerRefuses() {
    assertThat(problemsOf(connect("{events: {charge: 'INSERT INTO nowhere VALUES (:value)'}}")))
        .contains("nowhere");
    assertThat(problemsOf(connect("{events: {charge: 'COMMIT'}}"))).contains("cannot be used");
  }

  private List<String> charges(String entity) {
    return server.query(
        "SELECT concat(token, '/', place, ' ', kind, ' ', cents, ' in ', coalesce(bed, '-')) FROM charges WHERE id = ? ORDER BY n",
        entity);
  }

  public static Write withPart(
      String entity, long token, long previous, String part, QueuedEvent... events) {
    return Write.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setPrevious(previous)
        .setFirst(previous == 0)
        .setValue(ByteString.copyFromUtf8(part))
        .addAllEvents(List.of(events))
        .build();
  }

  public static Write onlyEvents(String entity, long token, long previous, QueuedEvent... events) {
    return withPart(entity, token, previous, "", events).toBuilder()
        .setKind(Write.Kind.TOKEN_ONLY)
        .build();
  }

  private static Write restoring(Write write) {
    return write.toBuilder().setKind(Write.Kind.RESTORE).build();
  }

  public static QueuedEvent charge(int cents) {
    return event("charge", cents);
  }

  private static QueuedEvent event(String type, int cents) {
    return QueuedEvent.newBuilder()
        .setType(type)
        .setValue(ByteString.copyFromUtf8("{\"cents\":" + cents + "}"))
        .build();
  }
}
