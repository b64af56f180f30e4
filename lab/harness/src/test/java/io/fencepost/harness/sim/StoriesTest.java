package io.fencepost.harness.sim;

import static java.time.Duration.ofMillis;
import static java.time.Duration.ofSeconds;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.core.base.Settings;
import io.fencepost.harness.sim.DatabaseModel.Health;
import io.fencepost.harness.sim.Hospital.Pending;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Write;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The hospital's three failures, and the closest calls, in simulated time. */
class StoriesTest {
  private static final String PATIENT = "patient/42";

  private final Hospital hospital = new Hospital(Settings.DEFAULTS);

  @Test
  void aFrozenWriterCannotOverwriteTheNextOne() {
    Granted frozen = hospital.grant(PATIENT);
    Pending waiting = hospital.lock(PATIENT);

    hospital.pass(ofMillis(frozen.getLeaseMs() + 10));
    assertThat(waiting.isAnswered()).isTrue();
    hospital.commit(PATIENT, waiting.answer().getGranted(), "pharmacy", 20).answer();

    hospital.pass(ofSeconds(6));
    Failure refusal = hospital.commit(PATIENT, frozen, "pharmacy", 10).answer().getFailure();

    assertThat(refusal.getCode()).isEqualTo(Code.FENCED);
    assertThat(refusal.getSettled()).isTrue();
    assertThat(hospital.count(PATIENT, "pharmacy")).isEqualTo(20);
    assertThat(hospital.isUpToDate("pharmacy", PATIENT)).isTrue();
  }

  @Test
  void fiveThousandWritersOnOnePatientAllGetTheirTurnAndDelayNobodyElse() {
    for (int writer = 0; writer < 5_000; writer++) {
      hospital.addOneUnderLock(PATIENT, "records");
    }
    Pending bystander = hospital.lock("patient/7");

    hospital.pass(ofMillis(5));
    assertThat(bystander.isAnswered()).isTrue();

    hospital.pass(ofSeconds(10));
    assertThat(hospital.count(PATIENT, "records")).isEqualTo(5_000);
    assertThat(hospital.isUpToDate("records", PATIENT)).isTrue();
  }

  @Test
  void fiveThousandPatchesOnOnePatientShareAFewSyncs() {
    // The default turns of 64 need 79 records.
    assertThat(logRecordsForFiveThousandPatches(hospital)).isLessThan(90);
  }

  @Test
  void longerTurnsShareFewerStill() {
    ObjectMapper json = new ObjectMapper();
    ObjectNode defaults = json.valueToTree(Settings.DEFAULTS);
    Settings settings = json.convertValue(defaults.put("maxTurnPatches", 256), Settings.class);

    assertThat(logRecordsForFiveThousandPatches(new Hospital(settings))).isLessThan(50);
  }

  private static int logRecordsForFiveThousandPatches(Hospital hospital) {
    for (int writer = 0; writer < 5_000; writer++) {
      hospital.addOneByPatch(PATIENT, "records");
    }

    hospital.pass(ofSeconds(1));

    assertThat(hospital.count(PATIENT, "records")).isEqualTo(5_000);
    assertThat(hospital.isUpToDate("records", PATIENT)).isTrue();
    return hospital.group.log.size();
  }

  @Test
  void anOutageDelaysOnlyItsOwnDatabaseAndFreshUpdatesOvertakeTheBacklog() {
    hospital.group.database("pharmacy").become(Health.DOWN);
    // More patients than a courier will take in hand at once.
    for (int update = 0; update < 60_000; update++) {
      hospital.addOneByPatch("patient/" + update % 30_000, "pharmacy");
    }
    hospital.addOneByPatch(PATIENT, "records");
    hospital.pass(ofSeconds(60));
    hospital.replaceLeader();

    assertThat(hospital.isUpToDate("records", PATIENT)).isTrue();
    assertThat(hospital.queue("pharmacy").getPending()).isEqualTo(60_000);
    assertThat(hospital.queue("pharmacy").getOldestMs()).isBetween(58_000L, 61_000L);

    hospital.group.database("pharmacy").become(Health.UP);
    hospital.addOneByPatch("patient/9999", "pharmacy");
    hospital.pass(ofMillis(500));
    assertThat(hospital.isUpToDate("pharmacy", "patient/9999")).isTrue();
    assertThat(hospital.queue("pharmacy").getPending()).isGreaterThan(30_000);

    hospital.pass(ofSeconds(10));
    assertThat(hospital.queue("pharmacy").getPending()).isZero();
  }

  @Test
  void aLeaseThatRunsOutWhileTheCommitIsInFlightDoesNotFreeTheLock() {
    Granted first = hospital.grant(PATIENT);
    hospital.group.log.stallCommits(20 * World.SECOND);
    Pending commit = hospital.commit(PATIENT, first, "pharmacy", 10);
    Pending next = hospital.lock(PATIENT);
    hospital.release(PATIENT, first);

    hospital.pass(ofMillis(5L * first.getLeaseMs()));

    assertThat(commit.isAnswered()).isFalse();
    assertThat(next.isAnswered()).isFalse();
    assertThat(commit.answer().hasSaved()).isTrue();
    assertThat(Hospital.countIn(next.answer().getGranted().getRecord(), "pharmacy")).isEqualTo(10);
  }

  @Test
  void aDeposedLeaderNeitherGrantsNorReadsNorRefuses() {
    hospital.replaceLeader();
    Granted grant = hospital.grant(PATIENT);
    hospital.commit(PATIENT, grant, "pharmacy", 10).answer();

    hospital.talkTo(0);
    List<Pending> asked =
        List.of(
            hospital.lock(PATIENT),
            hospital.read(PATIENT),
            hospital.commit(PATIENT, grant, "pharmacy", 10));
    hospital.pass(ofSeconds(10));

    assertThat(asked).noneMatch(Pending::isAnswered);
  }

  @Test
  void aDeposedLeaderDoesNotCallANewPatchTooOld() {
    hospital.replaceLeader();
    hospital.group.nodes.get(1).advanceClock(3_600 * World.SECOND);
    hospital.pass(ofMillis(100));

    hospital.talkTo(0);
    Pending patch = hospital.addOneByPatch(PATIENT, "pharmacy");
    hospital.pass(ofSeconds(1));

    assertThat(patch.isAnswered()).isFalse();
  }

  @Test
  void aRetriedChainIsConfirmedFromItsOldestEntryOn() {
    DatabaseModel pharmacy = hospital.group.database("pharmacy");
    pharmacy.setPicky(true);
    Granted rejected = hospital.grant(PATIENT);
    hospital.commit(PATIENT, rejected, "pharmacy", 3).answer();
    hospital.pass(ofMillis(300));
    assertThat(hospital.queue("pharmacy").getParked()).isOne();

    // An offer that had timed out gets through after all, once the database is repaired.
    pharmacy.repair();
    Write.Builder late = Write.newBuilder().setEntity(PATIENT).setToken(rejected.getToken());
    pharmacy.offer(
        hospital.group.nodes.get(1),
        List.of(late.setFirst(true).setValue(Values.part(3, 0)).build()),
        answers -> {},
        failure -> {});
    hospital.retryParked("pharmacy");
    hospital.commit(PATIENT, hospital.grant(PATIENT), "pharmacy", 4).answer();
    hospital.pass(ofSeconds(5));

    assertThat(hospital.queue("pharmacy").getParked()).isZero();
    assertThat(hospital.queue("pharmacy").getPending()).isZero();
  }
}
