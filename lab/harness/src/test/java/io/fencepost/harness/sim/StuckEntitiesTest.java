package io.fencepost.harness.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Settings;
import io.fencepost.harness.sim.DatabaseModel.Health;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Entities whose rows stay locked. Time is simulated, so the others' lag can be asserted. */
class StuckEntitiesTest {
  private static final String PHARMACY = "pharmacy";

  private Hospital hospital = new Hospital(Settings.DEFAULTS);
  private DatabaseModel pharmacy = hospital.group.database(PHARMACY);

  /** With a chance of 0, the database never even says which update fails. */
  @ParameterizedTest
  @CsvSource({"4, 2500, 1", "4, 2500, 0", "100, 400, 1", "100, 400, 0"})
  void theOthersLagStaysNormalAlsoUnderANewLeader(int entities, int updates, double verdictChance) {
    pharmacy.lockedRows.setVerdictChance(verdictChance);
    assertOthersArrive(List.of(), 1);
    pharmacy.become(Health.DOWN);
    List<String> stuck = lockAndUpdate(entities, updates);
    hospital.replaceLeader();
    pharmacy.become(Health.UP);
    hospital.pass(ofMillis(300));

    assertOthersArrive(stuck, 30);
    hospital.replaceLeader();
    assertOthersArrive(stuck, 10);

    pharmacy.lockedRows.freeAll();
    hospital.pass(ofSeconds(10));
    assertThat(queue().getPending()).isZero();
    assertThat(queue().getParked()).isZero();
  }

  @Test
  void oneThatKeepsFailingIsNamedAndThenParkedAndGoesOnByItself() {
    pharmacy.lockedRows.setVerdictChance(1);
    lockAndUpdate(1, 3);
    hospital.pass(ofSeconds(5));
    assertThat(queue().getParked()).isZero();
    assertThat(queue().getState()).isNotEqualTo(QueueReport.State.DOWN);
    assertThat(queue().getLastError()).startsWith("stuck/0");

    hospital.pass(ofSeconds(10));
    assertThat(queue().getParkedChainsList())
        .singleElement()
        .returns("stuck/0", ParkedChain::getEntity)
        .returns(ParkedChain.Reason.FAILING, ParkedChain::getReason);

    hospital.replaceLeader();
    pharmacy.lockedRows.freeAll();
    hospital.pass(ofSeconds(3));
    assertThat(queue().getPending()).isZero();
    assertThat(queue().getParked()).isZero();
  }

  @Test
  void aNewLeaderGoesOnCountingHowLongAnUpdateHasFailed() {
    pharmacy.lockedRows.setVerdictChance(1);
    lockAndUpdate(1, 3);
    hospital.replaceLeader();
    hospital.pass(ofSeconds(4));
    assertThat(queue().getParked()).isZero();

    hospital.replaceLeader();
    hospital.pass(ofSeconds(7));
    assertThat(queue().getParked()).isOne();
  }

  @Test
  void anOperatorCanGiveUpAnUpdateThatKeepsFailing() {
    lockAndUpdate(1, 1);
    hospital.pass(ofSeconds(20));
    GiveUp.Builder wish =
        GiveUp.newBuilder()
            .setEntity("stuck/0")
            .setToken(queue().getParkedChains(0).getToken())
            .setBy("operator")
            .setReason("A trigger never returns");

    hospital.group.control(
        hospital.group.nodes.get(0),
        QueueControl.newBuilder().setDatabase(PHARMACY).setGiveUp(wish));
    hospital.pass(ofSeconds(5));

    assertThat(queue().getPending()).isZero();
  }

  @Test
  void ifEveryUpdateFailsTheDatabaseIsDownAndNothingIsParked() {
    lockAndUpdate(3_000, 1);
    hospital.pass(ofSeconds(30));
    assertThat(queue().getState()).isEqualTo(QueueReport.State.DOWN);
    assertThat(queue().getParked()).isZero();

    pharmacy.lockedRows.freeAll();
    hospital.pass(ofSeconds(10));
    assertThat(queue().getPending()).isZero();
  }

  /** As when a nightly job has locked thousands of rows, and nothing else was updated meanwhile. */
  @Test
  void othersArriveAfterSoManyHaveFailedThatTheDatabaseSeemedDown() {
    pharmacy.lockedRows.setVerdictChance(1);
    lockAndUpdate(3_000, 1);
    assertThat(queue().getState()).isEqualTo(QueueReport.State.DOWN);

    assertOthersArrive(List.of(), 10);
  }

  private List<String> lockAndUpdate(int entities, int updates) {
    List<String> stuck = IntStream.range(0, entities).mapToObj(i -> "stuck/" + i).toList();
    stuck.forEach(pharmacy.lockedRows::lock);
    for (int i = 0; i < entities * updates; i++) {
      hospital.addOneByPatch(stuck.get(i % entities), PHARMACY);
      hospital.pass(ofMillis(i % 10 == 0 ? 5 : 0));
    }
    hospital.pass(ofSeconds(3));
    assertThat(queue().getPending()).isEqualTo((long) entities * updates);
    return stuck;
  }

  /** The stuck ones stay busy meanwhile, and come first. */
  private void assertOthersArrive(List<String> stuck, int rounds) {
    List<String> others = IntStream.range(0, 20).mapToObj(i -> "well/" + i).toList();
    for (int round = 0; round < rounds; round++) {
      stuck.forEach(entity -> hospital.addOneByPatch(entity, PHARMACY));
      others.forEach(entity -> hospital.addOneByPatch(entity, PHARMACY));
      hospital.pass(ofMillis(400));
      assertThat(others)
          .as("the others in round %d", round)
          .allMatch(entity -> hospital.isUpToDate(PHARMACY, entity));
    }
  }

  private QueueReport queue() {
    return hospital.queue(PHARMACY);
  }
}
