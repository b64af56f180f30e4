package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import io.fencepost.core.state.Rewinds;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Rewind;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;

/**
 * An operator restores and rewinds databases in the midst of the storm, under all the simulator's
 * rules. Afterwards one is restored to a moment of the storm. A rewind that then calls itself
 * complete must have brought back every update.
 */
class RewindStormTest {
  private static final long SEEDS = Long.getLong("rewind.seeds", 40);

  private int complete;
  private int incomplete;

  @Test
  void rewindsKeepEveryRuleAndAreCompleteOnlyIfNothingIsMissing() {
    for (long next = 1; next <= SEEDS; next++) {
      long seed = next;
      Simulation.Mode mode = new Simulation.Mode(Simulation.Subject.CORE, true, true, true);
      List<Operator> operators = new ArrayList<>();
      assertThatCode(
              () -> {
                Simulation.run(
                    seed,
                    mode,
                    null,
                    (cluster, scenario) -> operators.add(new Operator(cluster, scenario, seed)));
                operators.get(0).restoreAndRewind();
              })
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(complete).isGreaterThan((int) SEEDS / 2);
    assertThat(incomplete).isPositive();
  }

  private final class Operator {
    private final Cluster cluster;
    private final World world;
    private final DatabaseModel database;
    private Map<String, Long> backup = Map.of();
    private long ids;

    Operator(Cluster cluster, Scenario scenario, long seed) {
      this.cluster = cluster;
      world = cluster.world;
      database = world.pick(cluster.databases);
      cluster.kept.isOn = true;
      cluster.kept.gaps = seed % 4 == 0 ? 0.5 : 0;
      long third = scenario.stormMicros() / 3;
      world.after(world.between(0, third), this::backUp);
      world.after(world.between(third, 2 * third), () -> database.restore(backup));
      for (int i = 0; i < 3; i++) {
        world.after(world.between(third, 3 * third), () -> rewind(++ids));
      }
    }

    void restoreAndRewind() {
      await(() -> reports().stream().noneMatch(it -> Rewinds.isUnderWay(it.getRewind())));
      Map<String, Long> whole = database.backUp();
      database.restore(backup);
      long id = ++ids;
      await(
          () -> {
            rewind(id);
            return reports().stream()
                .allMatch(
                    it -> it.getRewind().getId() == id && !Rewinds.isUnderWay(it.getRewind()));
          });
      await(() -> reports().stream().allMatch(it -> it.getPending() == 0 || it.getParked() > 0));

      if (reports().stream().allMatch(it -> it.getRewind().getStage() == Rewind.Stage.COMPLETE)) {
        complete++;
        // A request that the storm has delayed may have added an update since.
        whole.forEach(
            (entity, token) ->
                assertThat(database.tokenOf(entity))
                    .isGreaterThanOrEqualTo(token)
                    .isEqualTo(database.expected.appliedToken(entity, 0)));
        assertThat(reports()).noneMatch(it -> it.hasAlarm() || it.getParked() > 0);
      } else {
        incomplete++;
      }
    }

    /** Without what the storm has done to the tokens. */
    private void backUp() {
      backup =
          Maps.toMap(database.expected.entities(), it -> database.expected.appliedToken(it, 0));
    }

    private void rewind(long id) {
      Group group = world.pick(cluster.groups);
      Node leader = group.log.leader();
      if (leader != null) {
        QueueControl.Builder wish = QueueControl.newBuilder().setDatabase(database.name());
        group.control(leader, wish.setRewind(Rewind.newBuilder().setId(id)));
      }
    }

    private void await(BooleanSupplier isReached) {
      for (int look = 0; reports().size() < cluster.groups.size() || !isReached.getAsBoolean(); ) {
        assertThat(look++).as("looks, at last at %s", reports()).isLessThan(1_200);
        world.runFor(100 * World.MILLISECOND);
      }
    }

    private List<QueueReport> reports() {
      return cluster.groups.stream()
          .flatMap(group -> group.report().stream())
          .flatMap(report -> report.getQueuesList().stream())
          .filter(queue -> queue.getDatabase().equals(database.name()))
          .toList();
    }
  }
}
