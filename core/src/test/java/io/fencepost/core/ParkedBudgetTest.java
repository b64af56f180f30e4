package io.fencepost.core;

import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.increment;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static io.fencepost.core.Requests.patch;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Response;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** A parked chain only grows, and must not take the room of other entities. */
class ParkedBudgetTest {
  private static final int BUDGET_BYTES = 2_000_000;
  private static final String VALUE = "{\"notes\":\"" + "x".repeat(10_000) + "\"}";

  private final LoneShard shard = new LoneShard(Map.of());

  ParkedBudgetTest() {
    shard.allowBacklogs(BUDGET_BYTES);
  }

  @Test
  void aParkedEntityThatIsUpdatedOnAndOnStopsOnlyItself() {
    shard.reject("busy", "quiet");
    write("quiet", "records");

    Failure refusal = writeUntilRefused("busy", "records");

    assertThat(write("quiet", "records").hasSaved()).as("another parked entity goes on").isTrue();
    assertThat(refusal.getSettled()).isTrue();
    assertThat(refusal.getDetail()).contains("parked");
    assertThat(shard.ask(patch("a", increment("records")).setEntity("busy")).getFailure().getCode())
        .isEqualTo(Code.BACKLOG_FULL);
    assertThat(write("busy", "pharmacy").hasSaved()).isTrue();
    assertOthersGoOn("records");
  }

  @Test
  void anOperatorsDecisionIsNotRefusedForTheBacklogThatItFrees() {
    shard.reject("busy");
    writeUntilRefused("busy", "records");
    long token = shard.ask(lock("busy")).getGranted().getToken();
    QueueControl.Builder note = QueueControl.newBuilder().setDatabase("records");
    note.addDecisionsBuilder().setEntity("busy").setToken(token);
    shard.controls(List.of(note.build()));
    shard.pass(Duration.ofMillis(100));

    assertThat(shard.ask(commit(token, part("records", VALUE)).setEntity("busy")).hasSaved())
        .isTrue();
    assertThat(write("busy", "records").getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void andSoDoMany() {
    for (int n = 0; n < 20; n++) {
      shard.reject("parked/" + n);
      write("parked/" + n, "records");
    }
    for (int n = 0; n < 20; n++) {
      writeUntilRefused("parked/" + n, "records");
    }

    assertThat(shard.report().getQueues(0).getPendingBytes()).isLessThan(BUDGET_BYTES * 3 / 4);
    assertOthersGoOn("records");
  }

  @Test
  void alsoIfAnotherDatabaseThenTakesTheRestOfThePool() {
    shard.reject("busy");
    writeUntilRefused("busy", "records");
    writeUntilRefused("other", "pharmacy");

    assertOthersGoOn("records");
  }

  @Test
  void alsoIfItFilledTheBudgetBeforeItWasParked() {
    writeUntilRefused("busy", "pharmacy");
    shard.reject("busy");
    shard.bringPharmacyBack();
    shard.pass(Duration.ofSeconds(3));

    assertOthersGoOn("pharmacy");
    assertThat(write("busy", "pharmacy").getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void alsoIfTheBudgetShrinksFarBelowWhatIsParked() {
    shard.reject("busy");
    writeUntilRefused("busy", "records");

    shard.allowBacklogs(BUDGET_BYTES / 8);

    assertOthersGoOn("records");
    shard.restartWithFoundingList();
    assertOthersGoOn("records");
    assertThat(write("busy", "records").getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);
  }

  @Test
  void andAgainOnceTheChainHasGrownUnderALargerBudget() {
    shard.reject("busy");
    for (int budget : new int[] {BUDGET_BYTES, 2 * BUDGET_BYTES}) {
      shard.allowBacklogs(budget);
      writeUntilRefused("busy", "records");
      shard.allowBacklogs(BUDGET_BYTES / 8);

      assertOthersGoOn("records");
    }
  }

  @Test
  void busyEntitiesThatGetStuckInTurnLeaveTheOthersTheirRoom() {
    shard.reject("busy");
    writeUntilRefused("busy", "records");
    shard.allowBacklogs(BUDGET_BYTES / 2);

    for (int n = 0; n < 4; n++) {
      shard.reject("next/" + n);
      shard.holdAnswers();
      writeUntilRefused("next/" + n, "records");
      shard.releaseAnswers();
      shard.pass(Duration.ofSeconds(5));
    }

    assertOthersGoOn("records");
  }

  @Test
  void whatIsParkedAfterThatMakesNoMoreRoom() {
    shard.reject("busy");
    writeUntilRefused("busy", "records");
    shard.allowBacklogs(BUDGET_BYTES / 8);
    long before = pendingBytes();

    for (int n = 0; n < 50; n++) {
      shard.reject("parked/" + n);
      write("parked/" + n, "records");
      shard.pass(Duration.ofSeconds(3));
    }

    assertThat(pendingBytes() - before).as("bytes beyond the chain").isLessThan(BUDGET_BYTES / 16);
  }

  @Test
  void norDoElectionsWhileTheDatabaseIsBehindWithOthers() {
    shard.reject("quiet");
    write("quiet", "records");
    shard.pass(Duration.ofSeconds(3));
    shard.holdAnswers();
    writeUntilRefused("behind", "records");
    shard.pass(Duration.ofSeconds(3));
    long before = pendingBytes();

    shard.restartWithFoundingList();
    writeUntilRefused("behind", "records");

    assertThat(pendingBytes() - before).isLessThan(2L * VALUE.length());
  }

  private long pendingBytes() {
    return shard.report().getQueues(0).getPendingBytes();
  }

  private void assertOthersGoOn(String database) {
    for (int n = 0; n < 50; n++) {
      assertThat(write("healthy/" + n, database).hasSaved()).as("other entities go on").isTrue();
    }
    shard.pass(Duration.ofSeconds(1));
    assertThat(shard.delivered()).contains("healthy/49");
  }

  private Failure writeUntilRefused(String entity, String database) {
    Response answer = write(entity, database);
    for (int n = 0; n < 1_000 && answer.hasSaved(); n++) {
      answer = write(entity, database);
    }
    assertThat(answer.getFailure().getCode()).isEqualTo(Code.BACKLOG_FULL);
    return answer.getFailure();
  }

  private Response write(String entity, String database) {
    long token = shard.ask(lock(entity)).getGranted().getToken();
    Response answer = shard.ask(commit(token, part(database, VALUE)).setEntity(entity));
    shard.pass(Duration.ofMillis(100));
    return answer;
  }
}
