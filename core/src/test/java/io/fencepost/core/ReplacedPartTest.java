package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.port.Databases;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Which updates tell a table what their row should hold, and what comes of a row that does not. */
final class ReplacedPartTest implements Databases {
  private static final Database RECORDS =
      Database.newBuilder().setId(1).setName("records").setAddress("jdbc:postgresql:db").build();

  private final SeededShards world = new SeededShards(1);
  private final SeededTables tables = new SeededTables(world);
  private @Nullable Verdict refusal;
  private int patches;

  @BeforeEach
  void found() {
    world.found(List.of(RECORDS), this);
    world.pass(20);
  }

  @Test
  void onlyTheFirstAfterAChangeOfTheListDoesAlsoFromAnotherLeadersBacklog() {
    update(2);
    world.relist(1, List.of(RECORDS));
    world.pass(20);
    tables.down.add("records");
    update(2);
    world.pass(3_000);
    world.electSomewhere();
    tables.down.clear();
    world.pass(4_000);

    assertThat(replaced()).containsExactly("", "", "{\"n\":2}", "");
  }

  @Test
  void soDoesTheFirstOfAnImportedRow() {
    tables.put("records", PATIENT, 0, "{\"n\":41}");
    world.relist(1, List.of(RECORDS.toBuilder().setImporting(true).build()));
    world.pass(20);
    update(1);

    assertThat(replaced()).containsExactly("{\"n\":41}");
  }

  @Test
  void andTheFirstAfterAnUpgradeFromALogWithoutDigests() {
    world.asLogged = entry -> entry.toBuilder().clearDigestsAfter().build();
    update(2);
    world.asLogged = entry -> entry;
    world.electSomewhere();
    world.pass(200);
    update(2);

    assertThat(replaced()).containsExactly("", "", "{\"n\":2}", "");
  }

  @Test
  void aPartThatWasGivenUpIsMarkedAsNoWitness() {
    update(1);
    refusal = Verdict.REJECTED;
    update(1);
    GiveUp.Builder giveUp =
        GiveUp.newBuilder()
            .setEntity(PATIENT)
            .setToken(parked().getToken())
            .setBy("a")
            .setReason("b");
    refusal = null;
    control(QueueControl.newBuilder().setGiveUp(giveUp));
    world.relist(1, List.of(RECORDS));
    world.pass(20);
    update(1);

    assertThat(tables.applied)
        .map(it -> it.write().getAfterGiveUp())
        .containsExactly(false, false, true);
  }

  @Test
  void aChangedRowIsParkedAsSuch() {
    refusal = Verdict.ROW_CHANGED;
    update(1);

    assertThat(parked().getReason()).isEqualTo(ParkedChain.Reason.ROW_CHANGED);
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    if (refusal == null) {
      tables.offer(database, writes, done, failed);
    } else {
      Answer answer = Answer.newBuilder().setVerdict(refusal).build();
      world.within(5, () -> done.accept(writes.stream().map(it -> answer).toList()));
    }
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    tables.read(database, entities, withValues, answered, failed);
  }

  private void update(int times) {
    for (int i = 0; i < times; i++) {
      assertThat(world.ask(patch("p" + patches++, increment("records"))).hasSaved()).isTrue();
    }
    world.pass(1_000);
  }

  private void control(QueueControl.Builder control) {
    world.leaderOf(PATIENT).control(control.setDatabase("records").build(), failure -> {});
    world.pass(4_000);
  }

  private ParkedChain parked() {
    ListParkedRequest all = ListParkedRequest.newBuilder().setDatabase("records").build();
    return world.leaderOf(PATIENT).listParked(all).orElseThrow().getParked(0);
  }

  private List<String> replaced() {
    return tables.applied.stream().map(it -> it.write().getReplaces().toStringUtf8()).toList();
  }
}
