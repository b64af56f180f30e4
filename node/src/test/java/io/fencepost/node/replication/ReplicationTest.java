package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.node.Stalls;
import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReplicationTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void electsCommitsConfirmsAndSurvivesARestartOfAll(int replicas) throws IOException {
    try (Sites sites = new Sites(folder, replicas)) {
      sites.found();
      AtomicBoolean confirmed = new AtomicBoolean();
      await()
          .until(
              () -> {
                Site leader = sites.leader();
                leader.log().confirm(leader.state().term, () -> confirmed.set(true));
                return confirmed.get();
              });
      await()
          .untilAsserted(
              () -> {
                for (Site site : sites.all) {
                  assertThat(site.report().getRole())
                      .isEqualTo(site == sites.get(0) ? Role.LEADER : Role.FOLLOWER);
                  assertThat(site.report().getLeader()).isEqualTo("a");
                }
              });

      sites.all.forEach(Site::stop);
      sites.all.forEach(Site::start);
      sites.write("second");
      sites.awaitEverywhere("first", "second");
    }
  }

  @Test
  void leadershipPassesOnAndReturnsToTheFirstReplica() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      a.replication().handOver();
      await().until(() -> sites.get(1).leads() || sites.get(2).leads());
      a.stop();
      sites.write("second");

      a.start();
      await().until(a::leads);
      assertThat(a.values()).contains("second");
    }
  }

  @Test
  void leadershipReturnsOnlyToAReplicaThatIsReadyAndReachesAllTheOthers() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      a.state().readyToLead = false;
      sites.cutOff(a);
      await().until(() -> !a.leads() && (sites.get(1).leads() || sites.get(2).leads()));
      sites.write("second");
      Stalls.outlast();
      sites.heal();
      sites.awaitEverywhere("first", "second");
      Duration longEnough = Progress.STEADY.plusSeconds(2);
      await().during(longEnough).failFast(a::leads).until(() -> true);

      Site follower = sites.get(sites.get(1).leads() ? 2 : 1);
      follower.stop();
      forAWhile(() -> !a.leads());
      a.state().readyToLead = true;
      await().during(longEnough).failFast(a::leads).until(() -> true);

      follower.start();
      await().until(a::leads);
    }
  }

  @Test
  void aLeaderThatIsCutOffConfirmsAndCommitsNothing() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      long term = a.state().term;
      AtomicBoolean confirmed = new AtomicBoolean();
      sites.cutOff(a);
      a.log().confirm(term, () -> confirmed.set(true));
      a.propose("lost");
      await().until(() -> !a.leads() && a.report().getRole() != Role.LEADER);
      sites.write("second");

      sites.heal();
      sites.awaitEverywhere("first", "second");
      a.log().confirm(term, () -> confirmed.set(true));
      await().until(a::leads);
      a.log().confirm(term, () -> confirmed.set(true));
      a.log().propose(term, new byte[] {'x'});
      sites.write("third");
      sites.awaitEverywhere("first", "second", "third");
      assertThat(confirmed).isFalse();
    }
  }

  @Test
  void aReplicaThatCannotSendIsNotHandedTheLead() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      sites.all.forEach(other -> a.cutTo(other, Object.class));
      await().until(() -> a.report().getRole() == Role.FOLLOWER);
      Site leader = sites.leader();
      Stalls.outlast();
      long term = leader.state().term;
      forAWhile(() -> !a.leads() && leader.state().term == term);
      forAWhile(() -> !a.leads() && leader.state().term == term);
    }
  }

  @Test
  void aFollowerCatchesUpOnMoreLargeEntriesThanTheConnectionHolds() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site c = sites.get(2);
      c.stop();
      List<String> names = IntStream.range(0, 14).mapToObj(i -> "large " + i).toList();
      names.forEach(name -> sites.write(name + "\n" + "x".repeat(12 << 20)));
      c.start();
      await().until(() -> c.values().containsAll(names));
    }
  }

  @Test
  void aFollowerWhoseStreamIsStuckHasItStartedAfresh() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      Site c = sites.get(2);
      Network.swallowNextEntriesTo(c.member.getReplicationAddress());
      sites.write("second");
      sites.awaitEverywhere("first", "second");
      assertThat(a.leads()).isTrue();
    }
  }

  @Test
  void aNodeOfAnotherClusterIsNeverHeard() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.get(0).found();
      sites.get(1).found();
      sites.get(2).start(sites.charter.toBuilder().setClusterId("another").build(), true);
      await().until(() -> sites.get(0).report().getWaitingForList().equals(List.of("c")));
      forAWhile(() -> sites.all.stream().allMatch(site -> site.report().getRole() == Role.WAITING));
    }
  }

  @Test
  void aPortInUseIsNamed() throws IOException {
    try (Sites sites = new Sites(folder, 1)) {
      String address = sites.get(0).member.getReplicationAddress();
      int port = Integer.parseInt(address.substring(address.indexOf(':') + 1));
      try (ServerSocket taken = new ServerSocket(port, 1, InetAddress.getByName("127.0.0.1"))) {
        assertThatThrownBy(sites.get(0)::found)
            .hasMessageContaining(":" + taken.getLocalPort())
            .hasMessageContaining("change replication_address");
      }
    }
  }
}
