package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.base.Settings;
import io.fencepost.harness.sim.DatabaseModel.Health;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Rewind;
import java.time.Duration;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A quiet database is restored long after its last update. */
class KeptClockTest {
  private static final String PHARMACY = "pharmacy";
  private static final String PATIENT = "patient/1";
  private static final Duration WINDOW = Duration.ofSeconds(20);

  private final Hospital hospital = new Hospital(Settings.DEFAULTS);
  private final DatabaseModel database = hospital.group.database(PHARMACY);
  private Map<String, Long> backup = Map.of();
  private long lastToken;

  @BeforeEach
  void saveBeforeAndAfterABackup() {
    hospital.group.cluster.kept.isOn = true;
    hospital.group.cluster.kept.expireAfter(WINDOW.toMillis() * World.MILLISECOND);
    save();
    backup = database.backUp();
    save();
    save();
    lastToken = database.tokenOf(PATIENT);
  }

  @Test
  void updatesExpireWhileTheDatabaseTakesWrites() {
    hospital.pass(WINDOW.multipliedBy(2));
    database.restore(backup);

    assertThat(rewind()).isEqualTo(Rewind.Stage.INCOMPLETE);
  }

  @ParameterizedTest
  @EnumSource(names = {"DOWN", "HANGING"})
  void theyStayWhileItTakesNoMarks(Health trouble) {
    database.become(trouble);
    hospital.pass(WINDOW.multipliedBy(3));
    database.restore(backup);
    database.become(Health.UP);

    assertThatARewindBringsAllBack();
  }

  @Test
  void theyStayUnderAnAlarm() {
    database.restore(backup);
    hospital.pass(WINDOW.multipliedBy(3));

    assertThatARewindBringsAllBack();
  }

  private void save() {
    hospital.addOneByPatch(PATIENT, PHARMACY).answer();
    hospital.pass(Duration.ofSeconds(1));
  }

  private void assertThatARewindBringsAllBack() {
    assertThat(rewind()).isEqualTo(Rewind.Stage.COMPLETE);
    assertThat(database.tokenOf(PATIENT)).isEqualTo(lastToken);
  }

  /** A leader knows more than the log says, so its own copy must not be what saves the day. */
  private Rewind.Stage rewind() {
    hospital.group.cluster.kept.lostDisk(hospital.group.nodes.get(0));
    hospital.control(
        QueueControl.newBuilder().setDatabase(PHARMACY).setRewind(Rewind.newBuilder().setId(1)));
    hospital.pass(Duration.ofSeconds(15));
    return hospital.queue(PHARMACY).getRewind().getStage();
  }
}
