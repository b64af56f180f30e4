package io.fencepost.targets.jdbc;

import static io.fencepost.protocol.Answer.Verdict.APPLIED;
import static io.fencepost.protocol.Answer.Verdict.GAP;
import static io.fencepost.protocol.Answer.Verdict.REJECTED;
import static io.fencepost.protocol.Answer.Verdict.ROW_CHANGED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A transaction that leaves out its reads of single rows still notices all that they would show.
 */
@ParameterizedClass
@EnumSource(Server.class)
class LeanTest extends OnEachServer {
  private final Map<String, Long> tokens = new HashMap<>();
  private long lastToken;
  private Target target;

  LeanTest(Server server) {
    super(server);
  }

  @BeforeEach
  void admitThree() {
    server.execute(
        "CREATE TABLE stays (id varchar(9) PRIMARY KEY, dose numeric(4,1), level %s)"
            .formatted(server.either("real", "float")),
        "CREATE TABLE notes (n SERIAL, word varchar(3))");
    target =
        connect(
            """
            {columns: {table: stays, key_column: id, fields: {dose: dose, level: level}}, events: {
              note: "INSERT %s INTO notes (word) VALUES (:value.text)",
              insist: "UPDATE stays SET dose = 9 WHERE id = :value.text",
              nudge: "UPDATE stays SET level = 1.0000001 WHERE id = :value.text"}}"""
                .formatted(server.either("", "IGNORE")));
    offer(target, dose("a", "1"), dose("b", "1"), dose("c", "1"));
  }

  /** A rollback would leave a gap in the numbers. */
  @Test
  void withoutASurpriseNothingRunsTwice() {
    assertThat(
            verdicts(
                target,
                with(dose("a", "2"), "note", "x"),
                dose("b", "2"),
                with(dose("a", "3"), "note", "y"),
                dose("new", "1")))
        .containsOnly(APPLIED);

    assertThat(server.query("SELECT n FROM notes ORDER BY n")).containsExactly("1", "2");
  }

  @Test
  void theSlightestChangeByAnEarlierEventIsNotOverwritten() {
    assertThat(verdicts(target, with(dose("a", "2"), "nudge", "b"), dose("b", "2"), dose("c", "2")))
        .containsExactly(APPLIED, ROW_CHANGED, APPLIED);
  }

  @Test
  void norIsOneBetweenTwoUpdatesOfAnEntity() {
    assertThat(verdicts(target, dose("b", "2"), with(dose("a", "2"), "nudge", "b"), dose("b", "3")))
        .containsExactly(APPLIED, APPLIED, ROW_CHANGED);
  }

  @Test
  void aChangeByALaterEventCountsAsAnothers() {
    assertThat(verdicts(target, dose("b", "2"), with(dose("a", "2"), "nudge", "b")))
        .containsOnly(APPLIED);

    assertThat(verdicts(target, dose("b", "3"))).containsExactly(ROW_CHANGED);
  }

  @Test
  void aRoundedValueIsRejectedAlthoughTheNextUpdateWouldReplaceIt() {
    assertThat(
            verdicts(target, dose("a", "2.25"), dose("b", "2.25"), dose("a", "3"), dose("c", "2")))
        .containsExactly(REJECTED, REJECTED, GAP, APPLIED);
  }

  @Test
  void aValueThatATriggerChangesIsRejectedAlthoughAnEventChangesItBack() {
    addCap();

    assertThat(verdicts(target, with(dose("a", "9"), "insist", "a"), dose("b", "2")))
        .containsExactly(REJECTED, APPLIED);
  }

  /** These are enough for MariaDB to be asked about the table's triggers. */
  @Test
  void soItIsAmongManyEventsAndWithATriggerThatIsNew() {
    assertThat(verdicts(target, beforeManyNotes(dose("b", "2")))).containsOnly(APPLIED);
    addCap();

    assertThat(verdicts(target, beforeManyNotes(with(dose("a", "9"), "insist", "a"))))
        .startsWith(REJECTED)
        .containsOnlyOnce(REJECTED);
  }

  @Test
  void amongManyEventsARoundedValueAndAChangedRowAreStillNoticed() {
    Write[] batch =
        beforeManyNotes(dose("c", "2.25"), with(dose("a", "2"), "nudge", "b"), dose("b", "2"));

    assertThat(verdicts(target, batch)).startsWith(REJECTED, APPLIED, ROW_CHANGED, APPLIED);
  }

  private Write[] beforeManyNotes(Write... first) {
    return Stream.concat(
            Stream.of(first),
            IntStream.range(0, 20).mapToObj(n -> with(dose("p" + n, "1"), "note", "x")))
        .toArray(Write[]::new);
  }

  private void addCap() {
    String cap = "IF NEW.dose = 9 AND OLD.dose = 1 THEN %s NEW.dose = 5; END IF";
    if (server == Server.POSTGRES) {
      server.execute(
          "CREATE FUNCTION cap() RETURNS trigger LANGUAGE plpgsql AS $$ BEGIN %s; RETURN NEW; END $$"
              .formatted(cap.formatted("")));
    }
    server.execute(
        "CREATE TRIGGER cap BEFORE UPDATE ON stays FOR EACH ROW "
            + server.either("EXECUTE FUNCTION cap()", cap.formatted("SET")));
  }

  @Test
  void aValueThatAnEventCutsIsRejected() {
    assertThat(
            verdicts(
                target, with(dose("a", "2"), "note", "long"), with(dose("b", "2"), "note", "ok")))
        .containsExactly(REJECTED, APPLIED);
  }

  private static Write with(Write write, String type, String text) {
    return write.toBuilder()
        .addEvents(
            QueuedEvent.newBuilder()
                .setType(type)
                .setValue(ByteString.copyFromUtf8(json("{'text':'" + text + "'}"))))
        .build();
  }

  private Write dose(String patient, String dose) {
    Long previous = tokens.put(patient, ++lastToken);
    return Write.newBuilder()
        .setEntity(patient)
        .setValue(ByteString.copyFromUtf8(json("{'dose':%s,'level':1}".formatted(dose))))
        .setPrevious(previous == null ? 0 : previous)
        .setToken(lastToken)
        .setCommittedUs(lastToken)
        .build();
  }
}
