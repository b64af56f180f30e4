package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static io.fencepost.node.replication.Sites.awaitAt;
import static io.fencepost.node.replication.Sites.forAWhile;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import com.alipay.sofa.jraft.util.Endpoint;
import com.google.common.io.MoreFiles;
import io.fencepost.protocol.Echo;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ReplicaReport.Role;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Restarts on machines that kept running. {@link RestartTest} has those after a reboot. */
class NotedRestartTest {
  @TempDir Path folder;
  private Sites sites;
  private Site a;
  private Site b;
  private Site c;

  @BeforeEach
  void prepare() throws IOException {
    sites = new Sites(folder, 3);
    sites.keepNotesIf(true);
    sites.found();
    a = sites.get(0);
    b = sites.get(1);
    c = sites.get(2);
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void twoReplicasRestartWithoutTheThirdUntilOneReboots() throws IOException {
    commitXOnAAndBAndStopAll();
    List.of(a, b).forEach(site -> site.onStart = fresh -> fresh.databasesAllow = false);
    List.of(a, b).forEach(Site::start);
    assertThat(b.report().getRole()).as("with a note that vouches").isNotEqualTo(Role.WAITING);
    sites.write("y");
    awaitAt(List.of(a, b), "first", "x", "y");

    b.reboot();
    b.start();
    await().until(() -> b.report().getWaitingForList().equals(List.of("c")));
  }

  @Test
  void afterAFailedSyncTheNoteVouchesForNothing() {
    c.stop();
    b.failDisk();
    b.stop();
    b.start();
    await().until(() -> b.report().getWaitingForList().equals(List.of("c")));
  }

  @Test
  void oneOldDiskWaitsForTheReplicaThatHasTheWriteAndThenHeals() throws IOException {
    keepOldDisks(b);
    commitXOnAAndBAndStopAll();
    b.restoreOldDisk();
    List.of(b, c).forEach(Site::start);
    await().until(() -> b.report().getWaitingForList().equals(List.of("a")));
    expectNoLeader();
    a.start();
    sites.awaitEverywhere("first", "x");
  }

  @Test
  void twoOldDisksWaitForAnOverrideEvenIfTheirMachinesThenReboot() throws IOException {
    keepOldDisks(a, b);
    commitXOnAAndBAndStopAll();
    a.restoreOldDisk();
    b.restoreOldDisk();
    sites.all.forEach(Site::start);
    expectLostDisks(a, "a", "b");

    for (Site site : sites.all) {
      site.reboot();
    }
    sites.all.forEach(Site::start);
    expectLostDisks(b, "a", "b");
    expectNoLeader();
    sites.all.forEach(site -> site.override());
    sites.write("second");
    sites.awaitEverywhere("first", "second");
  }

  @Test
  void twoOldDisksHealIfTheThirdHasAllThatTheyHad() throws IOException {
    keepOldDisks(a, b);
    sites.write("x");
    sites.awaitEverywhere("first", "x");
    // An election in between could leave an entry on those two alone.
    sites.all.forEach(from -> sites.all.forEach(to -> from.cutTo(to, RequestVoteRequest.class)));
    await()
        .until(() -> sites.all.stream().map(NotedRestartTest::lastIndex).distinct().count() == 1);
    sites.all.forEach(Site::stop);
    a.restoreOldDisk();
    b.restoreOldDisk();
    sites.heal();
    sites.all.forEach(Site::start);
    sites.awaitEverywhere("first", "x");
  }

  @Test
  void anOldDiskAndAnEmptyOneWaitForAnOverride() throws IOException {
    keepOldDisks(b);
    commitXOnAAndBAndStopAll();
    b.restoreOldDisk();
    a.wipeDisk();
    sites.all.forEach(Site::start);
    expectLostDisks(b, "a", "b");
    expectNoLeader();
  }

  @Test
  void aFloorOutlivesTheProcessThatLearnedIt() throws IOException {
    keepOldDisks(b);
    commitXOnAAndBAndStopAll();
    b.reboot();
    b.restoreOldDisk();
    for (Site other : List.of(b, c)) {
      a.cutTo(other, RequestVoteRequest.class);
      a.cutTo(other, AppendEntriesRequest.class);
    }
    sites.all.forEach(Site::start);
    await().until(() -> b.report().getRole() != Role.WAITING);
    a.stop();
    b.stop();
    b.start();
    expectNoLeader();

    sites.heal();
    a.start();
    sites.awaitEverywhere("first", "x");
  }

  @Test
  void aMachineThatIsSetBackWithItsNotesIsToldSoByItsPeer() throws IOException {
    b.stop();
    b.keepOldDisk();
    Map<Path, byte[]> memory = new HashMap<>();
    for (Path note : MoreFiles.listFiles(b.keepNotes())) {
      memory.put(note, Files.readAllBytes(note));
    }
    b.start();
    awaitMoreBeatsOfBAtC();
    commitXOnAAndBAndStopAll();
    b.restoreOldDisk();
    for (Map.Entry<Path, byte[]> note : memory.entrySet()) {
      Files.write(note.getKey(), note.getValue());
    }
    List.of(b, c).forEach(Site::start);
    await()
        .failFast("went on without the write", () -> b.leads() || c.leads())
        .until(() -> b.log().participation().standsAside());

    b.stop();
    b.start();
    await().until(() -> b.report().getWaitingForList().equals(List.of("a")));
    a.start();
    sites.awaitEverywhere("first", "x");
  }

  /** The mark stands for a write that one of them has forgotten together with its notes. */
  @Test
  void replicasThatWereAwayElectNobodyWhoLacksWhatADatabaseHasSeen() {
    sites.all.forEach(Site::stop);
    c.onStart = fresh -> fresh.markedIndex = Long.MAX_VALUE;

    List.of(b, c).forEach(Site::start);
    expectNoLeader();

    c.state().markedIndex = 0;
    sites.write("x");
  }

  @Test
  void ifAllOfThemLackItTheySaySo() {
    sites.all.forEach(Site::stop);
    sites.all.forEach(site -> site.onStart = fresh -> fresh.markedIndex = Long.MAX_VALUE);

    sites.all.forEach(Site::start);

    await().until(() -> a.state().sawLoss);
  }

  @Test
  void aSoleVoterOnAnOldDiskStartsAndWaitsForAnOverride() throws IOException {
    sites.moveTo("a");
    List.of(b, c).forEach(site -> await().until(() -> site.state().removed));
    Sites.snapshot(a);
    keepOldDisks(a);
    sites.write("x");
    a.stop();
    a.restoreOldDisk();
    a.start();
    expectLostDisks(a, "a");
    expectNoLeader();
    a.override();
    sites.write("second");
    awaitAt(List.of(a), "first", "second");
  }

  /** It listens to c as any stranger can. Two may have been sent before, and heard only now. */
  private void awaitMoreBeatsOfBAtC() {
    long fromB = new Roster(sites.charter).fingerprintOf(Roster.addressOf(b.member));
    Endpoint atC = Group.peer(Roster.addressOf(c.member)).getEndpoint();
    AtomicReference<ReplicaMark> beat = new AtomicReference<>();
    PeerClient listener = new PeerClient();
    listener.callOnlyIf((peer, latest) -> beat.getAndSet(latest) != null);
    try {
      await()
          .until(
              () -> {
                listener.connect(atC);
                return listener.checkConnection(atC);
              });
      long before = heard(requireNonNull(beat.get()), fromB);
      await()
          .until(
              () -> {
                listener.connect(atC);
                return listener.checkConnection(atC)
                    && heard(requireNonNull(beat.get()), fromB) > before + 2;
              });
    } finally {
      listener.shutdown();
    }
  }

  private static long heard(ReplicaMark beat, long peer) {
    return beat.getEchoesList().stream()
        .filter(echo -> echo.getPeer() == peer)
        .mapToLong(Echo::getHeard)
        .sum();
  }

  private static long lastIndex(Site site) {
    return site.engine().getLastLogIndex();
  }

  private void expectLostDisks(Site site, String... lost) {
    await()
        .failFast("went on with no operator", () -> sites.all.stream().anyMatch(Site::leads))
        .until(() -> site.report().getLostDisksList().equals(List.of(lost)));
  }

  private void expectNoLeader() {
    forAWhile(() -> sites.all.stream().noneMatch(Site::leads));
  }

  private void keepOldDisks(Site... some) throws IOException {
    for (Site site : some) {
      site.stop();
      site.keepOldDisk();
      site.start();
    }
  }

  private void commitXOnAAndBAndStopAll() {
    c.stop();
    sites.write("x");
    a.stop();
    b.stop();
  }
}
