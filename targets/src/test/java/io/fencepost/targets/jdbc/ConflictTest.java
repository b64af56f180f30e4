package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.CONFLICT;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.STALE;
import static io.fencepost.protocol.Answer.Verdict.VERDICT_UNSPECIFIED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Delivery to a table in which a bed has one patient at most. */
@ParameterizedClass
@EnumSource(Server.class)
class ConflictTest extends OnEachServer {
  private static final String MAPPED =
      "{columns: {table: stays, key_column: id, fields: {bed: bed}}}";

  private final Map<String, Long> tokens = new HashMap<>();
  private long lastToken;

  ConflictTest(Server server) {
    super(server);
  }

  @BeforeEach
  void makeTable() {
    server.execute(
        "CREATE TABLE stays (id varchar(9) PRIMARY KEY, bed varchar(9) CHECK (bed <> 'none'), CONSTRAINT one_a_bed UNIQUE (bed)%s)"
            .formatted(server.either(" DEFERRABLE", "")));
  }

  @Test
  void aBatchThatCouldBeOrderedIsNotTriedUntilTheKeyIsGone() {
    Write first = move("x", "1").toBuilder().clearCommittedUs().setCouldBeOrdered(true).build();
    assertThat(offer(connect(MAPPED), first)).singleElement().matches(Answer::getNeedsOrder);
    assertThat(beds()).isEmpty();
    server.execute("ALTER TABLE stays DROP CONSTRAINT one_a_bed");
    assertThat(verdicts(connect(MAPPED), first)).containsExactly(APPLIED);
    assertThat(offer(connect(MAPPED), move("y", "1"))).singleElement().matches(Answer::getUntied);
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aValidHistoryPassesInOneBatch(boolean mapped) {
    makeKeyImmediate();
    String body =
        "BEGIN DELETE FROM stays WHERE id = who; INSERT INTO stays VALUES (who, place); END";
    server.execute(
        "CREATE PROCEDURE admit(who varchar(9), place varchar(9)) "
            + server.either("LANGUAGE plpgsql AS $$ " + body + " $$", body));
    Target target =
        connect(mapped ? MAPPED : "{statements: {write: 'CALL admit(:entity, :value.bed)'}}");
    assertThat(target.apply(handovers()).join()).allMatch(it -> it.getVerdict() == APPLIED);
    assertThat(beds()).containsExactly("c0=0", "c1=1", "c2=2", "c3=3");
  }

  @Test
  void aMergersProbeIsAnsweredAndLeavesNothingWhateverTheKeysLookLike() {
    server.execute("CREATE TABLE numbered (id int PRIMARY KEY, bed int UNIQUE)");
    Write probe = move("probe", null).toBuilder().setPrevious(1).clearCommittedUs().build();
    assertThat(verdicts(connect(MAPPED.replace("stays", "numbered")), probe))
        .containsExactly(Answer.Verdict.GAP);
    assertThat(server.query("SELECT entity FROM fencepost_fence")).isEmpty();
  }

  @Test
  void onlyAKeysRefusalIsAConflictAndItHoldsUpOnlyItsOwnChain() {
    Target target = connect(MAPPED);
    offer(target, move("x", "1"));
    List<Answer> answers =
        offer(target, move("y", "1"), move("z", "none"), move("w", "2"), move("y", "2"));
    assertThat(answers)
        .extracting(Answer::getVerdict)
        .containsExactly(CONFLICT, REJECTED, APPLIED, VERDICT_UNSPECIFIED);
    assertThat(answers.get(0).getMessage()).contains("one_a_bed");
  }

  @Test
  void aRefusedWritePassesOnceALaterOneOfItsBatchHasMadeRoom() {
    makeKeyImmediate();
    Target target = connect(MAPPED);
    offer(target, move("x", "1"), move("y", "2"));
    assertThat(verdicts(target, move("z", "2"), move("y", "1"), move("x", null), move("z", "3")))
        .containsOnly(APPLIED);
    assertThat(beds()).containsExactly("y=1", "z=3");
  }

  @Test
  void deferralLetsASwapAndAFinishedStayPassBesideATrueConflict() {
    Target target = connect(MAPPED);
    offer(target, move("x", "1"), move("y", "2"), move("holder", "3"));
    List<Answer.Verdict> verdicts =
        verdicts(
            target,
            move("x", "2"),
            move("late", "3"),
            move("y", "1"),
            move("gone", "3"),
            move("gone", null));
    assertThat(verdicts)
        .isEqualTo(
            server.either(
                List.of(APPLIED, CONFLICT, APPLIED, APPLIED, APPLIED),
                List.of(CONFLICT, CONFLICT, CONFLICT, CONFLICT, VERDICT_UNSPECIFIED)));
    assertThat(beds())
        .isEqualTo(
            server.either(List.of("holder=3", "x=2", "y=1"), List.of("holder=3", "x=1", "y=2")));
  }

  @Test
  void deferralLetsASwapPassThatOwnStatementsWrite() {
    server.execute("INSERT INTO stays VALUES ('x', '1'), ('y', '2')");
    Target target =
        connect("{statements: {write: 'UPDATE stays SET bed = :value.bed WHERE id = :entity'}}");

    assertThat(verdicts(target, move("x", "2"), move("y", "1")))
        .containsOnly(server.either(APPLIED, CONFLICT));
    assertThat(beds()).isEqualTo(server.either(List.of("x=2", "y=1"), List.of("x=1", "y=2")));
  }

  @Test
  void deferralLetsASwapPassThatComesAfterAStepWhichNeverCould() {
    Target target = connect(MAPPED);
    offer(target, move("x", "1"), move("y", "2"), move("holder", "3"));
    offer(target, move("x", "3"), move("late", "3"), move("x", "2"), move("y", "1"));
    assertThat(beds())
        .contains(server.either("x=2", "x=1"), server.either("y=1", "y=2"))
        .hasSize(3);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 7})
  void anOutageThatEndsAtAnyMomentLeavesTheOrderAsItWas(int failingTransactions) {
    makeKeyImmediate();
    server.execute("CREATE SEQUENCE tries");
    failWhile(
        "stays",
        server.either("nextval('tries')", "nextval(tries)") + " <= " + failingTransactions);
    Target target = connect(MAPPED);
    assertThat(offerUntilAllHaveVerdicts(target, handovers(), Duration.ZERO).values())
        .isSubsetOf(APPLIED, STALE);
  }

  /** As a courier would. Twenty calls must be enough, once the patience is over. */
  private static Map<Write, Answer.Verdict> offerUntilAllHaveVerdicts(
      Target target, List<Write> writes, Duration patience) {
    Map<Write, Answer.Verdict> verdicts = new HashMap<>();
    long untilNanos = System.nanoTime() + patience.toNanos();
    int calls = 0;
    while (calls < 20 && verdicts.size() < writes.size()) {
      calls += System.nanoTime() - untilNanos >= 0 ? 1 : 0;
      List<Write> open = writes.stream().filter(it -> !verdicts.containsKey(it)).toList();
      List<Answer> answers = target.apply(open).exceptionally(outage -> List.of()).join();
      for (int i = 0; i < answers.size(); i++) {
        if (answers.get(i).getVerdict() != VERDICT_UNSPECIFIED) {
          verdicts.put(open.get(i), answers.get(i).getVerdict());
        }
      }
    }
    assertThat(verdicts).hasSameSizeAs(writes);
    return verdicts;
  }

  private void makeKeyImmediate() {
    server.execute(
        "ALTER TABLE stays DROP CONSTRAINT one_a_bed",
        "CREATE UNIQUE INDEX one_a_bed ON stays (bed)");
  }

  private List<Write> handovers() {
    List<Write> writes = new ArrayList<>();
    for (String bed : List.of("0", "1", "2", "3")) {
      for (String patient : List.of("a", "b")) {
        writes.add(move(patient + bed, bed));
        writes.add(move(patient + bed, null));
      }
      writes.add(move("c" + bed, bed));
    }
    return writes;
  }

  private Write move(String patient, @Nullable String bed) {
    long previous = tokens.getOrDefault(patient, 0L);
    tokens.put(patient, ++lastToken);
    return Write.newBuilder()
        .setEntity(patient)
        .setToken(lastToken)
        .setPrevious(previous)
        .setCommittedUs(lastToken)
        .setValue(
            ByteString.copyFromUtf8(json(bed == null ? "{'bed': null}" : "{'bed': '" + bed + "'}")))
        .build();
  }

  private List<String> beds() {
    return server.query("SELECT concat(id, '=', bed) FROM stays WHERE bed IS NOT NULL ORDER BY 1");
  }
}
