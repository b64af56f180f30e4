package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** No update gets a verdict out of order by a way that the search for ties has not seen. */
class UnforeseenWritesTest extends OnEachServer {
  private static final String MAPPED = "columns: {table: t, key_column: id, fields: {bed: ''}}}";
  private static final String DECLARED = "{independent_entities: true, " + MAPPED;

  /** No search follows a check's operator to its function. */
  private static final String HIDDEN =
      "ALTER TABLE t ADD CONSTRAINT hidden CHECK (CASE WHEN bed > 100 THEN id ### bed > 0 END)";

  UnforeseenWritesTest() {
    super(Server.POSTGRES);
  }

  @BeforeEach
  void makeTables() {
    server.execute(
        "CREATE TABLE t (id text PRIMARY KEY, bed int)",
        "CREATE TABLE stays (id text PRIMARY KEY, bed int UNIQUE)",
        "CREATE TABLE log (id text) PARTITION BY LIST (id)",
        "CREATE TABLE rest PARTITION OF log DEFAULT",
        "CREATE FUNCTION move(who text, there int) RETURNS int LANGUAGE sql AS 'INSERT INTO stays VALUES (who, there) ON CONFLICT (id) DO UPDATE SET bed = there RETURNING 1'",
        "CREATE FUNCTION copy() RETURNS trigger LANGUAGE plpgsql AS 'BEGIN PERFORM move(NEW.id, NEW.bed); RETURN NULL; END'",
        "CREATE OPERATOR ### (LEFTARG = text, RIGHTARG = int, FUNCTION = move)");
  }

  @ParameterizedTest
  @ValueSource(ints = {101, 102})
  void aTableThatTheSearchCannotFindTurnsOrderOnUntilTheWayToItIsGone(int secondBed)
      throws InterruptedException {
    server.execute(HIDDEN);
    Target target = connect("{" + MAPPED);

    assertThat(move(target, 1, 101, secondBed).get(0).getNeedsOrder()).isTrue();
    assertThat(server.query("SELECT id FROM t UNION SELECT id FROM stays")).isEmpty();
    assertThat(target.whyOrdered()).contains("stays");
    assertThat(offer(target, inOrder(write("a", 1, 0, "101"))))
        .allMatch(it -> it.getVerdict() == APPLIED && !it.getUntied());

    server.execute("DROP TABLE t", "CREATE TABLE t (id text PRIMARY KEY, bed int)");
    Thread.sleep(1_100);
    assertThat(offer(target, inOrder(write("a", 2, 1)), write("b", 3, 0)).get(0).getUntied())
        .isTrue();
  }

  @Test
  void aNodeThatGetsABatchInOrderDoesNotEndTheOrderWhichAnotherHasAskedFor() {
    server.execute(HIDDEN);

    assertThat(offer(connect("{" + MAPPED), inOrder(write("a", 1, 0, "101"))))
        .allMatch(it -> it.getVerdict() == APPLIED && !it.getUntied());
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE UNIQUE INDEX ON t (bed)",
        "CREATE UNIQUE INDEX ON t ((bed / 10)) WHERE bed > 9",
        "ALTER TABLE t ADD mother text REFERENCES t",
        "CREATE TRIGGER copy AFTER UPDATE ON t FOR EACH ROW EXECUTE FUNCTION copy()",
        "CREATE CONSTRAINT TRIGGER copy AFTER UPDATE ON t INITIALLY DEFERRED FOR EACH ROW EXECUTE FUNCTION copy()",
        "CREATE RULE copy AS ON DELETE TO t DO ALSO DELETE FROM stays"
      })
  void aTieThatIsAddedBetweenTwoSearchesCountsAtOnce(String change) {
    Target target = connect("{" + MAPPED);
    move(target, 1, 1, 2);
    move(target, 2, 1, 2);
    server.execute(change);

    assertThat(move(target, 3, 11, 12).get(0).getNeedsOrder()).isTrue();
    assertThat(server.query("SELECT bed FROM t ORDER BY id")).containsExactly("1", "2");
  }

  @Test
  void aDeclaredAuditThatIsAddedBetweenTwoSearchesNeedsNoOrder() {
    Target target = connect(DECLARED);
    move(target, 1, 1, 2);
    addTrigger("t", "INSERT INTO log VALUES (NEW.id)");

    assertThat(move(target, 2, 3, 4)).extracting(Answer::getVerdict).containsOnly(APPLIED);
    assertThat(server.query("SELECT id FROM log")).containsExactlyInAnyOrder("a", "b");
    assertThat(target.whyOrdered()).isEmpty();
  }

  @Test
  void aDeclarationAnswersAnUnknownTableButNotANewKey() {
    addTrigger("t", "PERFORM move(NEW.id, NEW.bed)");
    Target target = connect(DECLARED);
    assertThat(move(target, 1, 101, 102)).extracting(Answer::getVerdict).containsOnly(APPLIED);
    server.execute("CREATE UNIQUE INDEX ON t (bed)");

    assertThat(move(target, 2, 1, 2).get(0).getNeedsOrder()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "CREATE TABLE IF NOT EXISTS audit (id text REFERENCES t)",
        "EXECUTE format('CREATE TABLE %I (id text REFERENCES t)', 'audit' || NEW.bed)",
        "INSERT INTO log VALUES (NEW.bed); CREATE UNIQUE INDEX IF NOT EXISTS once ON rest (id)"
      })
  void aTransactionThatAltersItsOwnTablesPasses(String change) {
    addTrigger("t", change);
    Target target = connect(DECLARED);

    assertThat(move(target, 1, 1, 2)).extracting(Answer::getVerdict).containsOnly(APPLIED);
    assertThat(move(target, 2, 3, 4)).extracting(Answer::getVerdict).containsOnly(APPLIED);
    assertThat(server.query("SELECT bed FROM t ORDER BY id")).containsExactly("3", "4");
  }

  @Test
  void aHiddenAlterationIsADoubt() {
    server.execute(
        "CREATE OR REPLACE FUNCTION move(who text, there int) RETURNS int LANGUAGE plpgsql AS 'BEGIN CREATE TABLE IF NOT EXISTS audit (id text REFERENCES t); RETURN 1; END'");
    server.execute(HIDDEN);
    Target target = connect("{" + MAPPED);

    assertThat(move(target, 1, 101, 102).get(0).getNeedsOrder()).isTrue();
    assertThat(verdicts(target, inOrder(write("a", 1, 0, "101")))).containsExactly(APPLIED);
  }

  @Test
  void aTransactionThatSurprisesEachSearchFailsAndSaysWhy() {
    server.execute(
        "CREATE SEQUENCE turn",
        "DO $$ BEGIN FOR n IN 1..99 LOOP EXECUTE format('CREATE TABLE log%s (n int)', n); END LOOP; END $$");
    addTrigger("t", "EXECUTE format('INSERT INTO log%s VALUES (1)', nextval('turn'))");
    Target target = connect(DECLARED);

    assertThatThrownBy(Offers.insist(() -> target.apply(moves(1, 1, 2)))::join)
        .hasMessageContaining("keep changing");
    assertThat(server.query("SELECT id FROM t")).isEmpty();
  }

  private static List<Answer> move(Target target, int token, int firstBed, int secondBed) {
    return Offers.whole(target, moves(token, firstBed, secondBed));
  }

  private static List<Write> moves(int token, int firstBed, int secondBed) {
    return List.of(
        write("a", token, token - 1, "" + firstBed).toBuilder().setCouldBeOrdered(true).build(),
        write("b", token, token - 1, "" + secondBed));
  }

  private static Write inOrder(Write write) {
    return write.toBuilder().setCommittedUs(write.getToken()).build();
  }
}
