package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fencepost.protocol.Database;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/**
 * The simulator's storms, splits and moves, while the list of databases keeps changing. Each node
 * hears of a list late or never, and forgets it when it crashes. Every rule must still hold for the
 * databases that stay.
 */
class RelistingTest {
  private static final long SEEDS = Long.getLong("relisting.seeds", 150);

  private int reignsWithANewList;

  @Test
  void noRuleBreaksAndNoShardGoesBackToAnOlderList() {
    for (long next = 1; next <= SEEDS; next++) {
      long seed = next;
      assertThatCode(
              () ->
                  Simulation.run(
                      seed,
                      Simulation.Mode.LOCK_FIRST_AND_GROWING,
                      null,
                      (cluster, scenario) -> new Relisting(cluster, scenario).later()))
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(reignsWithANewList).isGreaterThan((int) SEEDS);
  }

  private final class Relisting {
    private final Cluster cluster;
    private final World world;
    private final long untilMicros;
    private final List<List<Database>> lists = new ArrayList<>();
    private final Map<Group, Long> versionsSeen = new HashMap<>();

    Relisting(Cluster cluster, Scenario scenario) {
      this.cluster = cluster;
      world = cluster.world;
      untilMicros = scenario.stormMicros();
      lists.add(cluster.databases.stream().map(DatabaseModel::listing).toList());
    }

    void later() {
      world.after(
          world.between(0, untilMicros / 5),
          () -> {
            if (world.nowMicros() < untilMicros) {
              cluster.groups.forEach(this::checkList);
              change();
              later();
            }
          });
    }

    /** Each of the first databases gets a new address, and an idle one comes or goes. */
    private void change() {
      int version = lists.size();
      List<Database> list = new ArrayList<>();
      lists.get(0).forEach(it -> list.add(it.toBuilder().setAddress("host:" + version).build()));
      if (world.chance(0.5)) {
        DatabaseModel idle =
            new DatabaseModel(world, cluster.databases.size() + 1, "idle" + version);
        cluster.databases.add(idle);
        list.add(0, idle.listing());
      }
      lists.add(list);
      for (Group group : cluster.groups) {
        for (Node node : group.nodes) {
          if (world.chance(0.7)) {
            node.later(
                world.anyMagnitude(1, untilMicros / 4),
                () -> node.shard().adoptDatabases(version, list));
          }
        }
      }
    }

    private void checkList(Group group) {
      Node leader = group.log.leader();
      if (leader == null || !leader.isServing() || leader.replayed() < group.log.size()) {
        return;
      }
      long version = group.report().orElseThrow().getDatabasesVersion();
      long before = versionsSeen.getOrDefault(group, 0L);
      assertThat(version).isGreaterThanOrEqualTo(before);
      if (version > before) {
        assertThat(leader.shard().databases()).isEqualTo(lists.get((int) version));
        versionsSeen.put(group, version);
        reignsWithANewList++;
      }
    }
  }
}
