package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.forAWhile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fencepost.node.Stalls;
import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Snapshots, and replicas whose files are lost or damaged. */
class RebuildTest {
  @TempDir Path folder;

  /** As when the last leader's snapshot arrives just after the next has asked how far it is. */
  @Test
  void aFollowerWhoseSnapshotIsAheadOfWhatTheLeaderSendsCatchesUp() throws Exception {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site b = sites.get(1);
      Site c = sites.get(2);
      for (String value : List.of("1", "2")) {
        sites.write(value);
        Sites.snapshot(sites.get(0));
      }
      sites.awaitEverywhere("first", "1", "2");
      c.stop();
      // Each is too large to travel with another.
      for (String value : List.of("3", "4", "5", "6")) {
        sites.write(value + "\n" + "x".repeat(600_000));
        Sites.await().until(() -> b.values().contains(value));
        Sites.snapshot(b);
      }
      // With nothing committed beyond its snapshot, c cannot tell that it is stuck.
      sites.get(0).stopClock();
      sites.get(0).cutTo(b, AppendEntriesRequest.class);
      b.cutTo(c, RequestVoteRequest.class);
      Stalls.outlast();
      b.stop();
      c.wipeDisk();
      b.keepOldDisk();
      Files.move(b.oldDisk(), c.folder);
      sites.named("bc").forEach(Site::start);
      sites.get(0).propose("7");

      Sites.awaitAt(sites.named("ac"), "first", "1", "2", "3", "4", "5", "6", "7");
    }
  }

  @Test
  void anEmptyReplicaGetsASnapshotWhileTheLeaderHoldsTheLogForIt() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      Site c = sites.get(2);
      Sites.snapshot(a);
      sites.write("second");
      Sites.snapshot(a);
      c.stop();
      c.wipeDisk();
      c.cutTo(a, GetFileRequest.class);
      Stalls.outlast();
      c.start();
      await()
          .until(
              () -> c.report().getRole() == Role.CATCHING_UP && !c.report().getLeader().isEmpty());
      assertThat(c.report().getTargetIndex()).isEqualTo(a.report().getCommittedIndex());

      sites.write("third");
      int saves = a.state().saves.get();
      a.log().snapshot();
      forAWhile(() -> a.state().saves.get() == saves);
      sites.heal();
      sites.awaitEverywhere("first", "second", "third");
      assertThat(c.state().loads).hasValue(1);
      await().until(() -> a.state().saves.get() > saves);

      // It also waits until the received snapshot has been deleted.
      Sites.snapshot(c);
      c.stop();
      c.start();
      sites.awaitEverywhere("first", "second", "third");
      assertThat(c.damagedFolder()).doesNotExist();
    }
  }

  @Test
  void aSnapshotReplacesALongerLogThatWasNeverCommitted() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site a = sites.get(0);
      sites.cutOff(a);
      for (int i = 0; i < 50; i++) {
        a.propose("lost");
      }
      await().until(() -> !a.leads());
      a.stop();
      sites.heal();
      Stalls.outlast();
      sites.write("second");
      Sites.snapshot(sites.leader());
      sites.write("third");
      Sites.snapshot(sites.leader());

      a.start();
      sites.awaitEverywhere("first", "second", "third");
      assertThat(a.state().loads).hasValue(1);
      a.stop();
      a.start();
      await().until(a::leads);
      sites.write("fourth");
      sites.awaitEverywhere("first", "second", "third", "fourth");
      assertThat(a.damagedFolder()).doesNotExist();
    }
  }

  @Test
  void aDamagedReplicaIsMovedAsideAndRebuilt() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site c = sites.get(2);
      List<Damage> damages =
          List.of(
              () -> c.flipBit("vote"),
              () -> c.flipBit("__raft_snapshot_meta"),
              () -> c.flipBit(Values.FILE),
              () -> c.flipBit(Values.TABLE),
              () -> LogFiles.flipBit(LogFiles.inUse(c.folder.resolve("log")).get(0), 20),
              () -> Files.delete(LogFiles.inUse(c.folder.resolve("log")).get(0)),
              () -> Files.delete(c.folder.resolve("vote")),
              () -> new ReplicaFolder(c.folder).markDamaged());
      for (Damage damage : damages) {
        Sites.snapshot(c);
        c.stop();
        Path witness = Files.createTempFile(c.folder, "witness", "");
        damage.inflict();
        c.start();
        assertThat(c.damagedFolder().resolve(witness.getFileName()))
            .as("damage " + damages.indexOf(damage))
            .exists();
        sites.awaitEverywhere("first");
      }
      try (Stream<Path> folders = Files.list(folder)) {
        assertThat(folders).hasSize(4);
      }
    }
  }

  @Test
  void damageToTheLogsTableOfMembersIsRebuiltToo() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      sites.awaitEverywhere("first");
      Site c = sites.get(2);
      c.stop();
      c.start();
      c.stop();
      Path oldest = LogFiles.inUse(c.folder.resolve("log")).get(0);
      String address = c.member.getReplicationAddress();
      LogFiles.flipBit(oldest, Files.readString(oldest, ISO_8859_1).indexOf(address));

      c.start();

      assertThat(c.damagedFolder()).exists();
      sites.awaitEverywhere("first");
    }
  }

  @Test
  void damageToAnOldSegmentIsRebuiltToo() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.found();
      Site c = sites.get(2);
      for (int i = 0; i < 24; i++) {
        sites.write(i + "x".repeat(512 << 10)); // Enough to fill several segments.
      }
      List<String> values = sites.leader().values();
      sites.awaitEverywhere(values.toArray(String[]::new));
      c.stop();
      List<Path> segments = LogFiles.inUse(c.folder.resolve("log"));
      assertThat(segments).hasSizeGreaterThan(1);
      Path oldest = segments.get(0);
      LogFiles.flipBit(oldest, LogFiles.endOfRecords(oldest) / 2);

      c.start();

      assertThat(c.damagedFolder()).exists();
      sites.awaitEverywhere(values.toArray(String[]::new));
    }
  }

  @Test
  void anOnlyReplicaThatIsDamagedOrEmptyRefusesToStart() throws IOException {
    try (Sites sites = new Sites(folder, 1)) {
      sites.found();
      Site a = sites.get(0);
      a.stop();
      a.flipBit("vote");
      assertThatThrownBy(a::start).hasMessageContaining("damaged").hasMessageContaining("a copy");
      assertThat(a.folder.resolve("vote")).exists();
      a.stop();
      a.wipeDisk();
      assertThatThrownBy(a::start).hasMessageContaining("empty");
    }
  }

  @Test
  void anOnlyReplicaWhoseLastEntryIsDamagedRefusesToStartUntilThatIsGivenUp() throws IOException {
    try (Sites sites = new Sites(folder, 1)) {
      sites.found();
      Site a = sites.get(0);
      sites.write("x");
      a.stop();
      LogFiles.damageLastEntry(a.folder.resolve("log"));
      assertThatThrownBy(a::start).hasMessageContaining("ends before what was synced");
      a.stop();
      Files.delete(a.folder.resolve("log-end"));
      a.start();
      sites.write("second");
      sites.awaitEverywhere("first", "second");
    }
  }

  /** The two may have saved updates without the first, and then lost their disks. */
  @Test
  void oneFounderThatStopsBesideTwoEmptyDisksFoundsOnlyAfterAnOverride() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      sites.get(0).found();
      sites.get(0).stop();
      sites.all.forEach(Site::start);
      for (Site empty : sites.named("bc")) {
        await().until(() -> empty.report().getLostDisksList().equals(List.of("b", "c")));
      }
      forAWhile(() -> sites.all.stream().noneMatch(Site::leads));

      sites.all.forEach(site -> site.override());
      sites.write("first");
      sites.awaitEverywhere("first");
    }
  }

  @Test
  void foundersThatStopBeforeTheirFirstWriteStillFound() throws IOException {
    try (Sites sites = new Sites(folder, 3)) {
      for (Site site : sites.all) {
        site.found();
        site.stop();
      }
      sites.all.forEach(Site::start);
      sites.write("first");
      sites.awaitEverywhere("first");
    }
  }

  private interface Damage {
    void inflict() throws IOException;
  }
}
