package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.awaitAt;
import static io.fencepost.node.replication.Sites.forAWhile;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Old disks, empty disks and deposed leaders, once the shard has left a, b and c. */
class MovedGuardTest {
  @TempDir Path folder;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskThatNamesOldMembersWaitsForTheNewOne(boolean noted) throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.keepNotesIf(noted);
      sites.found();
      Site b = sites.get(1);
      keepOldDisk(b);
      sites.moveTo("dba");
      sites.named("ab").forEach(Site::stop);
      sites.get(3).stop();
      b.restoreOldDisk();
      sites.named("ab").forEach(Site::boot);
      await().until(() -> b.report().getWaitingForList().equals(List.of("d")));
      forAWhile(() -> b.report().getRole() == Role.WAITING);

      sites.get(3).boot();
      sites.write("second");
      awaitAt(sites.named("abd"), "first", "second");
    }
  }

  @Test
  void anEmptyDiskIsRebuiltThoughItsCharterKnowsNothingOfTheMove() throws IOException {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site d = sites.get(3);
      sites.moveTo("abd");
      sites.named("cd").forEach(Site::stop);
      d.wipeDisk();
      sites.write("second");
      d.boot();
      awaitAt(sites.named("abd"), "first", "second");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aTombstoneKeepsAnOldDiskAndASleeperFromGoingOnAsASecondShard(boolean noted)
      throws IOException {
    try (Sites sites = new Sites(folder, 3, 5)) {
      sites.keepNotesIf(noted);
      sites.found();
      Site a = sites.get(0);
      Site b = sites.get(1);
      Site c = sites.get(2);
      keepOldDisk(b);
      c.stop();
      sites.moveTo("abd");
      sites.moveTo("de");
      sites.write("x");
      await().until(() -> a.state().removed && b.state().removed);
      sites.all.forEach(Site::stop);

      b.restoreOldDisk();
      sites.named("abc").forEach(Site::boot);
      await()
          .failFast("a second shard", () -> b.leads() || c.leads() || a.leads())
          .until(() -> b.state().removed && c.state().removed);

      sites.named("de").forEach(Site::boot);
      awaitAt(sites.named("de"), "first", "x");
    }
  }

  @Test
  void aStartThatFindsATombstoneBesideAReplicaFinishesTheDeletion() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site c = sites.get(2);
      keepOldDisk(c);
      sites.moveTo("ab");
      await().until(() -> c.state().removed);
      c.stop();
      byte[] tombstone = Files.readAllBytes(c.folder.resolve("TOMBSTONE"));
      c.restoreOldDisk();
      Files.write(c.folder.resolve("TOMBSTONE"), tombstone);
      c.boot();
      assertThat(c.hasTombstoneOnly()).isTrue();
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRolledBackSoleVoterDoesNotElectItselfWhileItsLearnerMayVote(boolean noted)
      throws IOException {
    try (Sites sites = new Sites(folder, 1, 2)) {
      sites.keepNotesIf(noted);
      sites.found();
      Site a = sites.get(0);
      Site b = sites.get(1);
      sites.addLearnerFor("ab");
      awaitAt(List.of(b), "first");
      keepOldDisk(a);
      sites.moveTo("ab");
      sites.write("x");
      sites.all.forEach(Site::stop);
      a.restoreOldDisk();
      a.boot();
      forAWhile(() -> !a.leads());

      b.boot();
      sites.write("y");
      sites.awaitEverywhere("first", "x", "y");
    }
  }

  @Test
  void aDeposedLeaderIsNotConfirmedByItsLearner() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      Site d = sites.get(3);
      sites.addLearnerFor("abd");
      awaitAt(List.of(d), "first");
      long term = a.state().term;
      a.stopClock();
      for (Site voter : sites.named("bc")) {
        voter.cutTo(d, Object.class);
        voter.cutTo(a, Object.class);
        a.cutTo(voter, Object.class);
      }
      await().until(() -> sites.named("bc").stream().anyMatch(Site::leads));
      expectNoConfirmation(a, term);
    }
  }

  @Test
  void aDeposedLeaderIsNotConfirmedByTombstones() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      long term = a.state().term;
      a.stopClock();
      sites.cutOff(a);
      a.state().term = 0; // So that the test asks the real leader for steps.
      sites.moveTo("bcd");
      sites.moveTo("d");
      await().until(() -> sites.named("bc").stream().allMatch(site -> site.state().removed));
      sites.heal();
      a.state().term = term;
      expectNoConfirmation(a, term);
    }
  }

  @Test
  void aLeaderInMidChangeIsNotConfirmedByTheOldVotersAlone() throws Exception {
    try (Sites sites = new Sites(folder, 3, 4)) {
      sites.found();
      Site a = sites.get(0);
      sites.addLearnerFor("abd");
      awaitAt(sites.named("d"), "first");
      long term = a.state().term;
      sites.holdUpChangesOf(a);
      await()
          .until(
              () -> {
                sites.stepTowards("abd");
                return a.report().getVotersList().size() == 4;
              });
      sites.named("bd").forEach(newVoter -> a.cutTo(newVoter, Object.class));
      expectNoConfirmation(a, term);
    }
  }

  private static void expectNoConfirmation(Site leader, long term) {
    assertThat(leader.state().term).isEqualTo(term);
    AtomicBoolean confirmed = new AtomicBoolean();
    await()
        .during(Duration.ofSeconds(1))
        .failFast("wrongly confirmed", confirmed::get)
        .until(
            () -> {
              leader.log().confirm(term, () -> confirmed.set(true));
              return true;
            });
  }

  private static void keepOldDisk(Site site) throws IOException {
    site.stop();
    site.keepOldDisk();
    site.boot();
    await().until(() -> site.report().getRole() != Role.WAITING);
  }
}
