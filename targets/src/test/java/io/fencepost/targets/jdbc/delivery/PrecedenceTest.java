package io.fencepost.targets.jdbc.delivery;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.FAILED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.jdbc.OnEachServer;
import io.fencepost.targets.jdbc.Server;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/** What may pass an update that is locked or failing, in a table whose beds are unique. */
@ParameterizedClass
@EnumSource(Server.class)
class PrecedenceTest extends OnEachServer {
  private static final String MAPPED =
      "{columns: {table: stays, key_column: id, fields: {bed: bed, pulse: pulse}}}";
  private static final String DECLARED = "{independent_entities: true, " + MAPPED.substring(1);

  private final Map<String, Long> tokens = new HashMap<>();
  private long lastToken;

  PrecedenceTest(Server server) {
    super(server);
  }

  @BeforeEach
  void makeTable() {
    server.execute(
        "CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed int, pulse int, CONSTRAINT one_a_bed UNIQUE (bed))");
  }

  @Test
  void aValidHistoryArrivesWholeWhateverIsLockedOrFailsAtEachCall() throws SQLException {
    server.execute("CREATE TABLE faulty (id varchar(9))");
    failWhile("stays", "EXISTS (SELECT 1 FROM faulty WHERE id IN (NEW.id, 'all'))");
    Target target = connect(DECLARED);
    Random random = new Random(1);
    List<String> patients = List.of("a", "b", "c", "d", "e", "f");
    patients.forEach(patient -> offer(target, move(patient, null)));
    List<Write> open = validHistory(patients, random);
    while (!open.isEmpty()) {
      String victim = random.nextInt(8) == 0 ? "all" : patients.get(random.nextInt(6));
      boolean fails = random.nextBoolean();
      server.execute(
          "DELETE FROM faulty", "INSERT INTO faulty VALUES ('%s')".formatted(fails ? victim : ""));
      List<Write> batch = List.copyOf(open.subList(0, Math.min(open.size(), 12)));
      try (Connection clerk = lock(fails ? "" : victim)) {
        List<Answer> answers = target.apply(batch).exceptionally(outage -> List.of()).join();
        clerk.rollback();
        for (int i = 0; i < answers.size(); i++) {
          if (answers.get(i).getVerdict() != VERDICT_UNSPECIFIED) {
            assertThat(answers.get(i).getVerdict()).isIn(APPLIED, STALE);
            open.remove(batch.get(i));
          }
        }
      }
    }
  }

  @Test
  void aLockHoldsBackOnlyTheUpdatesThatMayBeTiedToOneThatWaits() throws SQLException {
    Target target = connect(MAPPED);
    offer(target, move("x", 1), move("y", 2), move("z", 3));
    try (Connection clerk = lock("x")) {
      List<Answer> answers =
          offer(
              target,
              move("x", 1),
              move("y", 4),
              move("x", 2),
              move("z", 3),
              move("y", 5),
              move("y", 5),
              move("new", null));
      clerk.rollback();
      assertThat(answers)
          .extracting(Answer::getWaits)
          .containsExactly(true, false, true, false, true, true, false);
      assertThat(answers).allMatch(it -> it.getWaits() || it.getVerdict() == APPLIED);
      assertThat(answers.get(0).getMessage()).contains("locked");
    }
  }

  /** Twelve seconds outlast the proof that this is no outage. */
  @Test
  void anUpdateThatKeepsFailingHoldsWhatMayBeTiedToItAndNothingElse() throws InterruptedException {
    failWhile("stays", "NEW.id = 'poison'");
    Target target = connect(DECLARED);
    offer(target, move("z", 3));
    List<Write> batch = List.of(move("poison", 1), move("y", 2), move("z", 3));
    List<Answer> answers = List.of();
    long startNanos = System.nanoTime();
    while (answers.isEmpty() || System.nanoTime() - startNanos < 12_000_000_000L) {
      Thread.sleep(200);
      answers = target.apply(batch).exceptionally(outage -> List.of()).join();
    }

    assertThat(answers).map(Answer::getWaits).containsExactly(true, true, false);
    assertThat(answers).map(it -> it.getMessage().isEmpty()).containsExactly(false, true, true);
    assertThat(answers)
        .map(Answer::getVerdict)
        .containsExactly(VERDICT_UNSPECIFIED, VERDICT_UNSPECIFIED, STALE);
    assertThat(server.query("SELECT id FROM stays")).containsExactly("z");
    assertThat(verdicts(target, batch.get(1))).as("once it is let by").containsExactly(APPLIED);
  }

  @Test
  void onlyWhatChangesNoColumnOfAKeyGoesOutOfTurn() {
    Target target = connect(MAPPED);
    offer(target, move("x", 1), move("y", 2));
    assertThat(
            verdicts(
                target,
                outOfTurn(move("x", 1)),
                move("y", null),
                move("new", null),
                move("late", 7)))
        .containsExactly(APPLIED, VERDICT_UNSPECIFIED, APPLIED, VERDICT_UNSPECIFIED);
  }

  @Test
  void aMovePassesALockedPulseBehindOwnStatementsAndWhereReadsTakeLocks() throws SQLException {
    String write =
        "INSERT INTO stays VALUES (:entity, :value.bed, :value.pulse) "
            + server.either(
                "ON CONFLICT (id) DO UPDATE SET bed = excluded.bed, pulse = excluded.pulse",
                "ON DUPLICATE KEY UPDATE bed = VALUES(bed), pulse = VALUES(pulse)");
    for (String options :
        List.of(
            "{tying_fields: [bed], statements: {write: '%s'}}".formatted(write),
            "{events: {look: 'SELECT 1 FROM stays'}, " + DECLARED.substring(1))) {
      server.empty();
      makeTable();
      tokens.clear();
      Target target = connect(options);
      offer(target, move("x", 1), move("y", 2), move("z", 3));

      try (Connection clerk = lock("z")) {
        assertThat(verdicts(target, move("z", 3), move("y", 7)))
            .as(options)
            .containsExactly(VERDICT_UNSPECIFIED, APPLIED);
        clerk.rollback();
      }
    }
  }

  @Test
  void aTyingFieldIsFoundWithinAColumnOfText() {
    server.execute("CREATE TABLE rota (id varchar(9) PRIMARY KEY, duty text)");
    addTrigger("rota", "DELETE FROM stays WHERE id = NEW.id");
    Target target =
        connect(
            "{tying_fields: ['/duty/ward'], columns: {table: rota, key_column: id, fields: {duty: duty}}}");
    String onA = "{'duty':{'ward':'A'}}";
    offer(target, put("x", onA), put("y", onA), put("z", onA));

    assertThat(
            verdicts(
                target,
                outOfTurn(put("x", "{'duty':{'ward':'A','phone':1}}")),
                put("y", "{'duty':{'ward':null}}"),
                put("z", "{'duty':{'ward':'B'}}")))
        .containsExactly(APPLIED, VERDICT_UNSPECIFIED, VERDICT_UNSPECIFIED);
  }

  @Test
  void aColumnThatChoosesAPartitionWithAKeyOfItsOwnTies() {
    assumeTrue(server == Server.POSTGRES);
    for (String choice : List.of("pulse", "(pulse + 0)")) {
      server.empty();
      tokens.clear();
      server.execute(
          "CREATE TABLE stays (id varchar(9), bed int, pulse int) PARTITION BY RANGE (%s)"
              .formatted(choice),
          "CREATE TABLE low PARTITION OF stays FOR VALUES FROM (MINVALUE) TO (0)",
          "CREATE TABLE high PARTITION OF stays DEFAULT",
          "ALTER TABLE low ADD UNIQUE (bed)");
      Target target = connect(MAPPED);
      assertThat(verdicts(target, move("x", 1))).containsExactly(APPLIED);

      assertThat(verdicts(target, outOfTurn(move("x", 1))))
          .as(choice)
          .containsExactly(VERDICT_UNSPECIFIED);
    }
  }

  @Test
  void aColumnThatAKeySeesIndirectlyTiesToo() {
    List<List<String>> schemas =
        server.either(
            List.of(
                List.of("CREATE UNIQUE INDEX ON stays (bed) WHERE pulse > 0"),
                List.of("CREATE UNIQUE INDEX ON stays ((pulse / 2))"),
                List.of(
                    "ALTER TABLE stays ADD half int GENERATED ALWAYS AS (pulse / 2) STORED UNIQUE"),
                List.of(
                    "CREATE FUNCTION f() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN IF NEW.pulse < 0 THEN NEW.bed := 0; END IF; RETURN NEW; END $$",
                    "CREATE TRIGGER f BEFORE UPDATE ON stays FOR EACH ROW EXECUTE FUNCTION f()")),
            List.of(
                List.of("ALTER TABLE stays ADD half int AS (pulse DIV 2) STORED UNIQUE"),
                List.of(
                    "CREATE TRIGGER f BEFORE UPDATE ON stays FOR EACH ROW SET NEW.bed = NEW.pulse")));
    for (List<String> schema : schemas) {
      server.empty();
      makeTable();
      tokens.clear();
      schema.forEach(server::execute);
      Target target = connect(MAPPED);
      assertThat(verdicts(target, move("x", 1))).containsExactly(APPLIED);
      assertThat(verdicts(target, outOfTurn(move("x", 1))))
          .as("%s", schema)
          .containsExactly(VERDICT_UNSPECIFIED);
    }
  }

  @Test
  void anUpdateThatFailsInAQuietDatabaseIsToldFromAnOutage() throws InterruptedException {
    server.execute("ALTER TABLE stays DROP CONSTRAINT one_a_bed");
    failWhile("stays", "NEW.id = 'poison'");
    Target target = connect(DECLARED);
    offer(target, move("x", 1));
    List<Write> alone = List.of(move("poison", 2).toBuilder().clearCommittedUs().build());
    List<Answer> answers = List.of();
    while (answers.isEmpty()) {
      Thread.sleep(100);
      answers = target.apply(alone).exceptionally(outage -> List.of()).join();
    }
    assertThat(answers.get(0).getVerdict()).isEqualTo(FAILED);
    assertThat(server.query("SELECT token FROM fencepost_fence")).containsExactly("1");
  }

  private List<Write> validHistory(List<String> patients, Random random) {
    Map<String, Integer> beds = new HashMap<>();
    List<Write> history = new ArrayList<>();
    while (history.size() < 120) {
      String patient = patients.get(random.nextInt(patients.size()));
      int bed = random.nextInt(3);
      if (bed == 0) {
        beds.remove(patient);
      } else if (!beds.containsValue(bed)) {
        beds.put(patient, bed);
      }
      history.add(move(patient, beds.get(patient)));
    }
    return history;
  }

  private Connection lock(String patient) throws SQLException {
    Connection clerk = server.process().connect();
    clerk.setAutoCommit(false);
    Sql.run(clerk, "SELECT id FROM stays WHERE id = '%s' FOR UPDATE".formatted(patient));
    return clerk;
  }

  private static Write outOfTurn(Write first) {
    return first.toBuilder().clearCommittedUs().setCouldBeOrdered(true).setOutOfTurn(true).build();
  }

  private Write move(String patient, @Nullable Integer bed) {
    return put(patient, "{'bed': %s, 'pulse': %s}".formatted(bed, lastToken + 1));
  }

  private Write put(String patient, String part) {
    Long previous = tokens.put(patient, ++lastToken);
    return Write.newBuilder()
        .setEntity(patient)
        .setValue(ByteString.copyFromUtf8(json(part)))
        .setPrevious(previous == null ? 0 : previous)
        .setToken(lastToken)
        .setCommittedUs(lastToken)
        .build();
  }
}
