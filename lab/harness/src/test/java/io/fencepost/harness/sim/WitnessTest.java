package io.fencepost.harness.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.common.collect.Maps;
import io.fencepost.core.base.Settings;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.RestoreAlarm;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.WriteId;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * A database goes back to a backup, and no write ever meets a gap, since each is its entity's
 * first. That there is no alarm without a cause is checked in every run of the simulator.
 */
class WitnessTest {
  private static final long SEEDS = Long.getLong("witness.seeds", 30);
  private static final long NOTICED_WITHIN_MICROS = 5 * World.SECOND;

  enum Meanwhile {
    NOTHING,
    ELECTION,
    SPLIT,
    ALL_NODES_DOWN,
    PAUSE
  }

  @ParameterizedTest
  @EnumSource
  void theLossOfEvenOneConfirmedWriteIsNoticed(Meanwhile meanwhile) {
    for (long next = 1; next <= SEEDS; next++) {
      long seed = next;
      assertThatCode(() -> new Story(seed).loseLastWrite(meanwhile, seed % 2 == 0))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
  }

  @Test
  void aFailOverBetweenTwoBatchesIsNoticedThoughNoCallFails() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      Story story = new Story(seed);
      story.writeFor(story.world.between(1, 3 * World.SECOND));
      Map<String, Long> standby = story.database.backUp();
      while (story.database.backUp().equals(standby)) {
        story.writeFor(1);
      }

      story.database.restore(standby);
      story.writeFor(NOTICED_WITHIN_MICROS);

      assertThat(story.alarms()).as("seed %d", seed).hasSize(1);
    }
  }

  @Test
  void theLossOfOneLaneIsNoticedThoughTheRestOfItsBatchStays() {
    for (long seed = 1; seed <= SEEDS; seed++) {
      Story story = new Story(seed);
      String lost = "patient/" + (10 + seed);
      story.database.laneOf = write -> write.getEntity().equals(lost) ? 2 : 1;
      while (story.database.tokenOf(lost) == 0) {
        story.writeFor(1);
      }

      story.database.restore(Maps.filterKeys(story.database.backUp(), it -> !it.equals(lost)));
      story.writeFor(NOTICED_WITHIN_MICROS);

      assertThat(story.alarms()).as("seed %d", seed).hasSize(1);
    }
  }

  @Test
  void anAlarmStaysUntilClearedAndReturnsUnlessTheLossWasRepaired() {
    Story story = new Story(1);
    Map<String, Long> backup = story.loseLastWrite(Meanwhile.NOTHING, false);
    List<RestoreAlarm> first = story.alarms();
    story.clear(first);
    assertThat(story.alarms()).as("nothing was repaired").hasSize(1).isNotEqualTo(first);

    story.database.repair();
    story.clear(first);
    assertThat(story.alarms()).as("it was raised since").hasSize(1);
    story.clear(story.alarms());
    assertThat(story.alarms()).isEmpty();

    story.database.restore(backup);
    story.world.runFor(NOTICED_WITHIN_MICROS);
    assertThat(story.alarms()).as("the same backup again").hasSize(1);
  }

  private static final class Story {
    final World world;
    final DatabaseModel database;
    private final Cluster cluster;
    private final Group first;
    private long writes;

    Story(long seed) {
      world = new World(seed, null);
      cluster = new Cluster(world, Settings.DEFAULTS, List.of("pharmacy"), 1, 1, 1);
      database = cluster.database("pharmacy");
      first = cluster.groups.get(0);
      world.runFor(200 * World.MILLISECOND);
    }

    /** Returns the backup. */
    Map<String, Long> loseLastWrite(Meanwhile meanwhile, boolean busy) {
      writeFor(world.between(1, 3 * World.SECOND));
      world.runFor(100 * World.MILLISECOND);
      Map<String, Long> backup = database.backUp();
      writeFor(1);
      world.runFor(world.anyMagnitude(200 * World.MILLISECOND, 5 * World.SECOND));
      assertThat(database.backUp()).hasSize(backup.size() + 1);
      assertThat(alarms()).isEmpty();

      database.become(DatabaseModel.Health.DOWN);
      begin(meanwhile);
      database.restore(backup);
      world.runFor(world.anyMagnitude(300 * World.MILLISECOND, 5 * World.SECOND));
      database.become(DatabaseModel.Health.UP);
      end(meanwhile);
      if (busy) {
        writeFor(NOTICED_WITHIN_MICROS);
        assertThat(database.backUp().size()).isGreaterThan(backup.size() + 10);
      } else {
        world.runFor(NOTICED_WITHIN_MICROS);
      }
      assertThat(alarms()).hasSameSizeAs(cluster.groups);
      return backup;
    }

    List<RestoreAlarm> alarms() {
      return cluster.groups.stream()
          .map(group -> group.report().orElseThrow().getQueues(0))
          .filter(QueueReport::hasAlarm)
          .map(QueueReport::getAlarm)
          .toList();
    }

    void clear(List<RestoreAlarm> alarms) {
      control(QueueControl.newBuilder().addAllClearAlarms(alarms));
      world.runFor(NOTICED_WITHIN_MICROS);
    }

    private void begin(Meanwhile meanwhile) {
      switch (meanwhile) {
        case NOTHING -> {}
        case ELECTION -> {
          first.log.cutOffLeader();
          first.log.elect(first.nodes.get(1));
        }
        case SPLIT -> {
          Node leader = leaderOf(first);
          HashRange range = leader.shard().range();
          Split split = Split.newBuilder().setAt(range.getUntil() / 2).build();
          leader.later(1, () -> leader.shard().split(split, failure -> {}));
        }
        case ALL_NODES_DOWN -> {
          world.pick(first.nodes).takeSnapshot();
          first.nodes.forEach(Node::crash);
        }
        case PAUSE -> control(QueueControl.newBuilder().setPaused(true));
      }
    }

    private void end(Meanwhile meanwhile) {
      if (meanwhile == Meanwhile.ALL_NODES_DOWN) {
        first.nodes.forEach(node -> node.restart(false));
        first.log.elect(world.pick(first.nodes));
      } else if (meanwhile == Meanwhile.PAUSE) {
        world.runFor(NOTICED_WITHIN_MICROS);
        assertThat(alarms()).as("a paused database is not read").isEmpty();
        control(QueueControl.newBuilder().setPaused(false));
      }
    }

    private void writeFor(long micros) {
      for (long until = world.nowMicros() + micros; world.nowMicros() < until; ) {
        String entity = "patient/" + ++writes;
        Group owner = cluster.ownerOf(entity);
        WriteId.Builder id =
            WriteId.newBuilder().setBornMs(owner.truth.logMillis()).setSequence(writes);
        Patch.Builder patch = Patch.newBuilder().setWriteId(id);
        patch.addPartsBuilder().setDatabase(database.name()).setValue(Values.increment(1));
        Request request =
            Request.newBuilder().setId(writes).setEntity(entity).setPatch(patch).build();
        new Connection("caller", owner, leaderOf(owner)).send(request, 200, response -> {});
        world.runFor(30 * World.MILLISECOND);
      }
    }

    private void control(QueueControl.Builder control) {
      first.control(leaderOf(first), control.setDatabase(database.name()));
    }

    private static Node leaderOf(Group group) {
      return requireNonNull(group.log.leader());
    }
  }
}
