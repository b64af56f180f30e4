package io.fencepost.harness.sim;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.fencepost.core.Shard;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueImage;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/**
 * The simulator's storms, splits and moves, with picky databases and a hasty operator, who asks
 * deposed leaders too, repeats wishes and names wrong tokens. The simulator itself checks that a
 * write goes without its data exactly if the log says so.
 */
class GivingUpTest {
  private static final long SEEDS = Long.getLong("givingup.seeds", 300);

  private final List<Operator> operators = new ArrayList<>();
  private int givenUp;

  @Test
  void onlyARejectedUpdateIsGivenUpAndEachIsListedOnce() {
    for (long next = 1; next <= SEEDS; next++) {
      long seed = next;
      assertThatCode(
              () -> {
                Simulation.run(
                    seed,
                    Simulation.Mode.LOCK_FIRST_AND_GROWING,
                    null,
                    (cluster, scenario) -> operators.add(new Operator(cluster, scenario)));
                operators.remove(0).checkLists();
              })
          .as("seed %d", seed)
          .doesNotThrowAnyException();
    }
    assertThat(givenUp).isGreaterThan((int) SEEDS);
  }

  private final class Operator {
    private final Cluster cluster;
    private final World world;
    private final long untilMicros;
    private int wishes;

    Operator(Cluster cluster, Scenario scenario) {
      this.cluster = cluster;
      world = cluster.world;
      untilMicros = scenario.stormMicros();
      later();
    }

    private void later() {
      world.after(
          world.between(0, untilMicros / 50),
          () -> {
            if (world.nowMicros() < untilMicros) {
              DatabaseModel database = world.pick(cluster.databases);
              database.setPicky(true);
              cluster.groups.forEach(group -> group.nodes.forEach(node -> look(node, database)));
              later();
            }
          });
    }

    private void look(Node node, DatabaseModel database) {
      if (node.isServing()) {
        for (ParkedChain chain : list(node.shard(), database, false).getParkedList()) {
          for (int times = world.oneOf(0, 1, 1, 2); times > 0; times--) {
            node.later(
                world.anyMagnitude(1, 100 * World.MILLISECOND), () -> act(node, database, chain));
          }
        }
      }
    }

    private void act(Node node, DatabaseModel database, ParkedChain chain) {
      QueueControl.Builder control = QueueControl.newBuilder().setDatabase(database.name());
      if (world.chance(0.2)) {
        node.shard().control(control.setRetryEntity(chain.getEntity()).build(), failure -> {});
        return;
      }
      GiveUp wish =
          GiveUp.newBuilder()
              .setEntity(chain.getEntity())
              .setToken(chain.getToken() + world.oneOf(0, 0, 0, 1))
              .setBy("operator")
              .setReason("Wish " + ++wishes)
              .build();
      node.shard()
          .control(control.setGiveUp(wish).build(), failure -> check(database, wish, failure));
    }

    private void check(DatabaseModel database, GiveUp wish, Optional<Failure> failure) {
      if (failure.isEmpty()) {
        assertThat(database.rejections.givenUp)
            .anyMatch(
                it -> it.getEntity().equals(wish.getEntity()) && it.getToken() == wish.getToken());
      } else if (failure.get().getCode() == Code.INVALID) {
        assertThat(database.rejections.givenUp)
            .noneMatch(it -> it.getReason().equals(wish.getReason()));
      }
    }

    void checkLists() {
      List<Shard> leaders =
          cluster.groups.stream().map(group -> requireNonNull(group.log.leader()).shard()).toList();
      for (DatabaseModel database : cluster.databases) {
        List<GiveUp> listed =
            leaders.stream().flatMap(it -> allGivenUp(it, database).stream()).toList();
        assertThat(listed)
            .as("Given up, and delivered all the same")
            .filteredOn(it -> database.has(it.getEntity(), it.getToken()))
            .allMatch(GiveUp::getUnsure);
        assertThat(listed)
            .as("Unsure without a reason")
            .filteredOn(GiveUp::getUnsure)
            .allMatch(database.rejections::leavesDoubt);
        assertThat(listed.stream().map(it -> it.toBuilder().clearUnsure().build()))
            .containsExactlyInAnyOrderElementsOf(database.rejections.givenUp);
        givenUp += database.rejections.givenUp.size();
      }
      for (Shard leader : leaders) {
        assertThat(leader.image().get().getQueuesList())
            .extracting(QueueImage::getTokenOnlyCount)
            .containsOnly(0);
      }
    }
  }

  private static ParkedPage list(Shard shard, DatabaseModel database, boolean givenUp) {
    return shard.listParked(request(database).setGivenUp(givenUp).build()).orElseThrow();
  }

  private static List<GiveUp> allGivenUp(Shard shard, DatabaseModel database) {
    List<GiveUp> all = new ArrayList<>();
    ParkedPage page = list(shard, database, true);
    while (page.getGivenUpCount() > 0) {
      all.addAll(page.getGivenUpList());
      GiveUp last = all.get(all.size() - 1);
      ListParkedRequest.Builder next =
          request(database)
              .setGivenUp(true)
              .setAfterEntity(last.getEntity())
              .setAfterToken(last.getToken());
      page = shard.listParked(next.build()).orElseThrow();
    }
    return all;
  }

  private static ListParkedRequest.Builder request(DatabaseModel database) {
    return ListParkedRequest.newBuilder().setDatabase(database.name());
  }
}
