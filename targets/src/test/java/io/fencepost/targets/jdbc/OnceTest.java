package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.targets.TargetConformance.answer;
import static io.fencepost.targets.TargetConformance.of;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRow.Since;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** No statement or trigger of a department takes effect twice for one token. */
@ParameterizedClass
@EnumSource(Server.class)
class OnceTest extends OnEachServer {
  private static final String NOTE = "INSERT INTO effects (effect) VALUES (concat(%s))";
  private static final String MAPPED =
      "{columns: {table: doses, key_column: id, fields: {mg: mg}}}";
  private static final String OWN =
      "{statements: {write: \"%s\", delete: \"%s\", restore: \"%s\"}}"
          .formatted(noting("write"), noting("delete"), noting("restore"));

  OnceTest(Server server) {
    super(server);
  }

  @BeforeEach
  void createTables() {
    server.execute(
        "CREATE TABLE effects (n SERIAL, effect text)",
        "CREATE TABLE doses (id varchar(4) PRIMARY KEY, mg decimal(4,1))");
  }

  @Test
  void rivalAndRepeatedResyncsRunEachStatementOnce() {
    offer(connect(OWN), write("a", 1, 0), write("b", 1, 0));
    Write[] page = {restore("a", 5, ""), restore("b", 6, "6"), restore("c", 7, "7")};

    offerAtOnce(OWN, page);

    assertThat(verdicts(connect(OWN), page)).containsOnly(STALE);
    assertThat(effects())
        .as("Effects of resyncs")
        .containsExactlyInAnyOrder("write a", "write b", "delete a", "restore b", "restore c");
  }

  @Test
  void theFirstUpdateAfterAResyncIsWrittenOnceAndThenSetsTheState() {
    offer(connect(OWN), write("a", 1, 0), write("b", 1, 0));

    offerAtOnce(OWN, queued("a", 5, 1, "5"), queued("b", 6, 1, ""));

    assertThat(effects())
        .as("Effects of queued updates")
        .containsExactly("write a", "write b", "write a", "restore a", "delete b");
  }

  @Test
  void aStatementThatBothWritesAndRestoresRunsOnceForAQueuedUpdate() {
    String both = "{statements: {write: \"%1$s\", restore: \"%1$s\"}}".formatted(noting("set"));

    offer(connect(both), queued("a", 5, 0, "5"));

    assertThat(effects()).containsExactly("set a");
  }

  @Test
  void aQueuedUpdateFiresATriggerOnceWhateverTheRowHolds() {
    Target target = watchedParts();
    offer(target, write("a", 1, 0));

    offer(target, queued("a", 5, 1, "1"));
    server.execute("UPDATE fencepost_parts SET value = '7'");
    List<String> before = effects();

    assertThat(before).as("Effects of an equal value").startsWith("a 1", "a 5").hasSize(3);
    assertThat(verdicts(target, queued("a", 5, 1, "1"))).containsExactly(STALE);
    assertThat(effects()).isEqualTo(before);
  }

  @Test
  void aResyncDeletesNoEntityThatTheFenceShowsToBeGone() {
    Target target = connect(OWN);
    offer(target, write("a", 1, 0), write("b", 1, 0), write("a", 2, 1, ""));
    offer(target, givenUp("a", 3, 2));

    assertThat(verdicts(target, restore("a", 5, ""), restore("b", 5, ""))).containsOnly(APPLIED);
    assertThat(effects()).containsExactly("write a", "write b", "delete a", "delete b");
  }

  @Test
  void theFenceOfOwnStatementsTellsWhetherARowHasChangedOnceItHasItsColumn() {
    String options =
        "{statements: {write: 'INSERT INTO doses VALUES (:entity, :value)', read: 'SELECT mg FROM doses WHERE id = :entity', keys: 'SELECT id FROM doses WHERE id > :after ORDER BY id LIMIT :limit'}}";
    offer(connect(options), write("a", 1, 0));
    server.execute("ALTER TABLE fencepost_fence DROP COLUMN applied");
    Target target = connect(options);
    offer(target, write("b", 1, 0), write("c", 1, 0));
    offer(target, givenUp("b", 2, 1));

    server.execute("UPDATE doses SET mg = 7 WHERE id = 'c'");

    assertThat(target.read(List.of("a", "b", "c"), true).join())
        .extracting(HeldRow::getSince)
        .containsExactly(Since.UNRECORDED, Since.UNCHANGED, Since.CHANGED);
  }

  @Test
  void theFenceOfOwnStatementsTellsHowOldARowIsFromAGiveUpUntilTheNextPart() {
    Target target = withRead();
    offer(target, write("a", 1, 0), write("b", 1, 0));
    offer(target, givenUp("a", 2, 1), givenUp("b", 2, 1), givenUp("never", 2, 0));
    offer(target, givenUp("a", 3, 2), write("b", 3, 2));

    assertThat(target.read(List.of("a", "b", "never"), true).join())
        .map(it -> it.hasDataToken() ? it.getDataToken() : -1)
        .containsExactly(1L, -1L, 0L);
  }

  @Test
  void aResyncDeletesNoEntityThatReadShowsToBeGone() {
    Target target = withRead();
    offer(target, write("a", 1, 0), write("b", 1, 0));
    server.execute("DELETE FROM doses WHERE id = 'a'");

    assertThat(verdicts(target, restore("a", 5, ""), restore("b", 5, ""))).containsOnly(APPLIED);

    assertThat(effects()).containsExactly("write a", "write b", "delete b");
  }

  /** A write leaves a row for the read to find. */
  private Target withRead() {
    addTrigger(
        "effects",
        "IF NEW.effect LIKE 'write %' THEN DELETE FROM doses WHERE id = right(NEW.effect, 1); INSERT INTO doses VALUES (right(NEW.effect, 1), 0); END IF");
    String reads =
        "read: 'SELECT mg FROM doses WHERE id = :entity', keys: 'SELECT id FROM doses WHERE id > :after ORDER BY id LIMIT :limit', write:";
    return connect(OWN.replace("write:", reads));
  }

  @Test
  void aResyncDeletesNoEntityThatTheDatabaseNeverHad() {
    Target target = connect(OWN);

    assertThat(offer(target, restore("a", 5, ""))).containsExactly(answer(APPLIED, 5));

    assertThat(effects()).as("Effects for a stranger").isEmpty();
    assertThat(verdicts(target, write("a", 6, 5))).containsExactly(APPLIED);
  }

  @Test
  void givingUpFiresNoTriggerOfTheReadyMadeTable() {
    Target target = watchedParts();
    offer(target, write("a", 1, 0));
    Write[] givenUp = {givenUp("a", 2, 1), givenUp("a", 3, 2), givenUp("b", 2, 0)};

    offerAtOnce("{}", givenUp);

    assertThat(verdicts(target, givenUp)).containsOnly(STALE);
    assertThat(verdicts(target, write("a", 4, 3), write("b", 4, 2))).containsOnly(APPLIED);
    assertThat(effects()).as("Effects of giving up").containsExactlyInAnyOrder("a 1", "a 4", "b 4");
  }

  @Test
  void aLateCopyOfAnUpdateThatWasGivenUpHasNoEffect() {
    Target target = watchedParts();
    offer(target, write("a", 1, 0));
    offer(target, givenUp("a", 2, 1), givenUp("a", 3, 2), givenUp("b", 2, 0));

    assertThat(offer(target, write("a", 2, 1), write("b", 2, 0)))
        .as("Answers to late copies")
        .containsExactly(
            answer(STALE, 3), answer(STALE, 2).toBuilder().setHoldsOther(true).build());

    assertThat(effects()).containsExactly("a 1");
  }

  /** The test plays the successor, which is in mid-transaction when the deposed courier comes. */
  @Test
  void aDeposedCourierDoesNotOverwriteWhatItsSuccessorIsCommitting() throws SQLException {
    Target deposed = watchedParts();
    offer(deposed, write("a", 1, 0));
    String waiters =
        server.either(
            "SELECT 1 FROM pg_locks WHERE NOT granted",
            "SELECT 1 FROM information_schema.innodb_lock_waits");

    try (Connection successor = server.process().connectAsAdmin()) {
      successor.setAutoCommit(false);
      Sql.run(successor, "UPDATE fencepost_parts SET token = 2, value = '2' WHERE entity = 'a'");
      Sql.run(successor, "UPDATE fencepost_parts SET token = 3, value = '3' WHERE entity = 'a'");
      // On a starved machine its wait for the row may run out, which must have no effect either.
      var late = deposed.apply(List.of(write("a", 2, 1))).exceptionally(timedOut -> List.of());
      // MariaDB refreshes that list only once nobody has read it for 100 ms.
      await()
          .pollInterval(Duration.ofMillis(150))
          .until(() -> late.isDone() || !Sql.text(successor, waiters).isEmpty());
      successor.commit();
      late.join();
    }

    assertThat(effects()).as("Effects of rival couriers").containsExactly("a 1", "a 2", "a 3");
    assertThat(offer(deposed, write("a", 2, 1))).containsExactly(answer(STALE, 3));
  }

  @Test
  void aTableFromBeforeThereWasOneForGivenUpTokensStillServes() {
    Target target = watchedParts();
    server.execute("DROP TABLE IF EXISTS fencepost_parts_given_up");

    assertThat(verdicts(target, write("a", 1, 0), write("a", 1, 0)))
        .containsExactly(APPLIED, STALE);
    assertThat(verdicts(target, write("a", 1, 0))).containsExactly(STALE);
    assertThat(target.page("", 9, true).join()).hasSize(1);
    assertThat(verdicts(target, givenUp("a", 2, 1), write("a", 3, 2))).containsOnly(APPLIED);
    assertThat(effects()).containsExactly("a 1", "a 3");
  }

  @Test
  void aTriggerBeforeInsertsFiresOnlyForAnEntitysFirstUpdate() {
    Target target = connect("{}");
    offer(target);
    String note = NOTE.formatted("NEW.token");
    server.execute(
        server.either(
            "CREATE FUNCTION fire() RETURNS trigger LANGUAGE plpgsql"
                + " AS $$ BEGIN %s; RETURN NEW; END $$".formatted(note),
            "DO 0"),
        "CREATE TRIGGER fire BEFORE INSERT ON fencepost_parts FOR EACH ROW "
            + server.either("EXECUTE FUNCTION fire()", note));

    offer(target, write("a", 1, 0), write("a", 2, 1));
    offer(target, write("a", 3, 2));

    assertThat(effects()).as("Effects before inserts").containsExactly("1");
  }

  @Test
  void aWriteAroundFencepostIsUndoneOnce() {
    offer(watchedParts(), write("a", 1, 0));
    server.execute("UPDATE fencepost_parts SET value = '7'", "DELETE FROM effects");

    offerAtOnce("{}", restore("a", 1, "1"));

    assertThat(effects()).containsExactly("a 1");
    assertThat(server.query("SELECT value FROM fencepost_parts")).containsExactly("1");
  }

  @Test
  void aRowIsNotWrittenAgainForAValueThatItsColumnRounds() {
    Target target = connect(MAPPED);
    // An earlier version applied 1.26 and left this.
    offer(target, write("a", 1, 0, json("{'mg':1.3}")));
    addTrigger("doses", NOTE.formatted("NEW.mg"));

    assertThat(verdicts(target, restore("a", 1, json("{'mg':1.26}")))).containsExactly(REJECTED);

    assertThat(effects()).isEmpty();
  }

  @Test
  void aRowIsNotWrittenAgainForAValueThatATriggerAlters() {
    Target target = watchedParts();
    offer(target, write("a", 1, 0));
    server.execute(
        server.either(
            "CREATE FUNCTION spoil() RETURNS trigger LANGUAGE plpgsql"
                + " AS $$ BEGIN NEW.value = '7'; RETURN NEW; END $$",
            "DO 0"),
        "CREATE TRIGGER spoil BEFORE UPDATE ON fencepost_parts FOR EACH ROW "
            + server.either("EXECUTE FUNCTION spoil()", "SET NEW.value = '7'"));
    server.execute("UPDATE fencepost_parts SET token = 2");

    assertThat(verdicts(target, restore("a", 2, "2"))).containsExactly(REJECTED);

    assertThat(effects()).containsExactly("a 1", "a 2");
  }

  @Test
  void anUpdateIsRejectedIfATriggerPutsTheOldRowBack() {
    Target target = connect("{}");
    offer(target, write("a", 1, 0));
    server.execute(
        server.either(
            "CREATE FUNCTION keep() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN RETURN OLD; END $$",
            "DO 0"),
        "CREATE TRIGGER keep BEFORE UPDATE ON fencepost_parts FOR EACH ROW "
            + server.either(
                "EXECUTE FUNCTION keep()", "SET NEW.token = OLD.token, NEW.value = OLD.value"));

    assertThat(verdicts(target, write("a", 2, 1), write("b", 2, 0)))
        .as("Verdicts under a trigger that keeps rows")
        .containsExactly(REJECTED, APPLIED);
  }

  @Test
  void aRowThatLostOnlyItsTokenGetsOnlyItsToken() {
    addTrigger("doses", NOTE.formatted("NEW.mg"));
    Target target = connect(MAPPED);
    String value = json("{'mg':1.5}");
    offer(target, write("a", 1, 0, value));
    server.execute("DELETE FROM fencepost_fence");

    assertThat(offer(target, restore("a", 1, value))).containsExactly(answer(APPLIED, 1));

    assertThat(effects()).containsExactly("1.5");
  }

  @Test
  void anEntityWhoseFirstInsertWasGivenUpIsListedWithItsToken() {
    Target target = connect(MAPPED);

    assertThat(verdicts(target, givenUp("a", 2, 0), givenUp("too long", 3, 0)))
        .containsOnly(APPLIED);

    assertThat(target.page("", 9, false).join())
        .extracting(HeldRow::getEntity, HeldRow::getToken)
        .containsExactly(tuple("a", 2L));
  }

  private Target watchedParts() {
    Target target = connect("{}");
    offer(target);
    addTrigger("fencepost_parts", NOTE.formatted("NEW.entity, ' ', NEW.token"));
    return target;
  }

  /** As several nodes would, whose connections are open already. */
  private void offerAtOnce(String options, Write... writes) {
    List<Target> rivals = Stream.generate(() -> connect(options)).limit(4).toList();
    rivals.forEach(rival -> offer(rival));
    var calls = rivals.stream().map(rival -> new Offers().deliver(rival, List.of(writes))).toList();
    assertThat(calls.stream().flatMap(call -> call.join().stream()))
        .extracting(Answer::getVerdict)
        .isSubsetOf(APPLIED, STALE);
  }

  private List<String> effects() {
    return server.query("SELECT effect FROM effects ORDER BY n");
  }

  private static String noting(String statement) {
    return NOTE.formatted("'" + statement + " ', CAST(:entity AS char(1))");
  }

  private static Write restore(String entity, long token, String value) {
    return of(Write.Kind.RESTORE, write(entity, token, 0, value));
  }

  private static Write queued(String entity, long token, long previous, String value) {
    return write(entity, token, previous, value).toBuilder().setAlsoRestores(true).build();
  }

  private static Write givenUp(String entity, long token, long previous) {
    return of(Write.Kind.TOKEN_ONLY, write(entity, token, previous, ""));
  }
}
