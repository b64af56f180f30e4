package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.CONFLICT;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static io.fencepost.targets.TargetConformance.write;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Rejections that come in crowds are cheap, and are those that each update would get alone. */
@ParameterizedClass
@EnumSource(Server.class)
class ManyRejectionsTest extends OnEachServer {
  private static final int ENTITIES = 300;

  /** By an amount's index: a check refuses 0, and a foreign key 2. */
  private static final List<Verdict> VERDICTS = List.of(REJECTED, APPLIED, CONFLICT);

  enum Way {
    READY_MADE(""),
    COLUMNS("columns: {table: bills, key_column: id, fields: {cents: ''}},"),
    STATEMENTS("statements: {write: 'INSERT INTO notes VALUES (:entity)'},");

    final String options;

    Way(String forParts) {
      options =
          "{%s independent_entities: true, events: {charge: 'INSERT INTO charges VALUES (:entity, :token, :value)'}}"
              .formatted(forParts);
    }
  }

  ManyRejectionsTest(Server server) {
    super(server);
  }

  @BeforeEach
  void makeTables() {
    server.execute(
        "CREATE TABLE bills (id varchar(9) PRIMARY KEY, cents int CHECK (cents > 0))",
        "CREATE TABLE notes (id varchar(9))",
        "CREATE TABLE prices (cents int PRIMARY KEY)",
        "INSERT INTO prices VALUES (0), (1)",
        "CREATE TABLE charges (id varchar(9), token int, cents int CHECK (cents > 0), FOREIGN KEY (cents) REFERENCES prices (cents))");
  }

  @ParameterizedTest
  @EnumSource
  void eachChainArrivesOnceUpToItsFirstBadUpdate(Way way) {
    Random random = new Random(1);
    List<Write> writes = new ArrayList<>();
    Map<Write, Verdict> expected = new HashMap<>();
    for (int entity = 0; entity < ENTITIES; entity++) {
      boolean isSound = true;
      for (int token = 1; token <= 3; token++) {
        int cents = random.nextInt(40) == 0 ? 2 : random.nextInt(2);
        Write write = charge(entity, token, cents);
        writes.add(write);
        if (isSound) {
          expected.put(write, VERDICTS.get(cents));
        }
        isSound &= cents == 1;
      }
    }

    assertThat(deliver(connect(way.options), writes)).isEqualTo(expected);
    assertThat(server.query("SELECT concat(id, ' ', token) FROM charges"))
        .containsExactlyInAnyOrderElementsOf(
            writes.stream()
                .filter(it -> expected.get(it) == APPLIED)
                .map(it -> it.getEntity() + " " + it.getToken())
                .toList());
  }

  @ParameterizedTest
  @EnumSource
  void aRejectionAmongManyTakesNoTransactionOfItsOwn(Way way) throws IOException {
    try (TripCounter counter = new TripCounter(server.process());
        Target target = Server.connect(counter.url(), way.options)) {
      offer(target, charge(ENTITIES, 1, 1));
      List<Write> writes = IntStream.range(0, ENTITIES).mapToObj(n -> charge(n, 1, 0)).toList();
      counter.trips();

      assertThat(deliver(target, writes).values()).hasSize(ENTITIES).containsOnly(REJECTED);
      assertThat(counter.trips()).isLessThan(4 * ENTITIES);
    }
  }

  @Test
  void aHandlerThatRollsBackFailsNoOtherUpdate() {
    String insert = "INSERT INTO charges VALUES (who, 1, amount);";
    server.execute(
        "CREATE PROCEDURE charge_or_undo(who varchar(9), amount int) "
            + server
                .either(
                    "LANGUAGE plpgsql AS 'BEGIN %s EXCEPTION WHEN OTHERS THEN RAISE; END'",
                    "BEGIN DECLARE EXIT HANDLER FOR SQLEXCEPTION BEGIN ROLLBACK; RESIGNAL; END; %s END")
                .formatted(insert));
    List<Write> writes = IntStream.range(0, ENTITIES).mapToObj(n -> charge(n, 1, n % 2)).toList();

    Map<Write, Verdict> verdicts =
        deliver(
            connect(
                "{independent_entities: true, events: {charge: 'CALL charge_or_undo(:entity, :value)'}}"),
            writes);

    assertThat(writes.stream().map(verdicts::get))
        .containsExactlyElementsOf(
            IntStream.range(0, ENTITIES).mapToObj(n -> VERDICTS.get(n % 2)).toList());
    assertThat(server.query("SELECT id FROM charges"))
        .hasSize(ENTITIES / 2)
        .doesNotHaveDuplicates();
  }

  /** Offers, as a courier would, what has no verdict and follows none that was refused. */
  private static Map<Write, Verdict> deliver(Target target, List<Write> writes) {
    Map<Write, Verdict> verdicts = new HashMap<>();
    Set<String> parked = new HashSet<>();
    List<Write> open = new ArrayList<>(writes);
    while (!open.isEmpty()) {
      List<Answer> answers = target.apply(List.copyOf(open)).join();
      assertThat(answers).noneMatch(it -> it.getMessage().contains("SAVEPOINT"));
      for (int i = 0; i < open.size(); i++) {
        Write write = open.get(i);
        Verdict verdict = answers.get(i).getVerdict();
        if (verdict != VERDICT_UNSPECIFIED && !parked.contains(write.getEntity())) {
          verdicts.put(write, verdict);
          if (verdict != APPLIED) {
            assertThat(answers.get(i).getToken()).isEqualTo(write.getPrevious());
            parked.add(write.getEntity());
          }
        }
      }
      open.removeIf(it -> verdicts.containsKey(it) || parked.contains(it.getEntity()));
    }
    return verdicts;
  }

  private static Write charge(int entity, int token, int cents) {
    return write("e" + entity, token, token - 1, "" + cents).toBuilder()
        .addEvents(
            QueuedEvent.newBuilder()
                .setType("charge")
                .setValue(ByteString.copyFromUtf8("" + cents)))
        .build();
  }
}
