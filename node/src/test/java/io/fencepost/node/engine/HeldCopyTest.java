package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A follower with an empty disk copies the leader's snapshot, and is held before the end. */
class HeldCopyTest {
  private static final String PATIENCE = "fencepost.log.patience.ms";

  private final CompletableFuture<Void> firstCopy = new CompletableFuture<>();
  private final CompletableFuture<Void> laterCopies = new CompletableFuture<>();
  private final Words copied = new Words();

  @TempDir Path root;

  @SuppressWarnings("NullAway.Init") // Each test begins its own.
  private LocalEngines nodes;

  private String leader = "";
  private String copier = "";

  @AfterEach
  void stop() {
    System.clearProperty(PATIENCE);
    firstCopy.complete(null);
    laterCopies.complete(null);
    nodes.close();
  }

  @Test
  void aCopyThatIsBrokenOffGoesOnInTheSameDraft() throws IOException {
    beginACopy();
    List<Path> draft = foldersOfCopier();

    firstCopy.cancel(false);
    eventually().until(() -> copied.checks.get() == 2);

    assertThat(foldersOfCopier()).as("the draft of the second try").isEqualTo(draft);
    laterCopies.complete(null);
    nodes.awaitWords(copier, "one", "two");
  }

  @Test
  void aLeadersPatienceLastsForAsLongAsTheCopyGetsOn() throws IOException {
    System.setProperty(PATIENCE, "1");
    beginACopy();
    ReplicaHost host = nodes.hostOn(leader);
    Words state = nodes.on(leader);
    state.whenAskedForRoom = () -> host.saver.lent(host.snapshotIndex());

    assertThatTheLeaderKeepsItsSnapshot();

    state.whenAskedForRoom = () -> {};
    eventually().until(() -> state.saves.get() == 2);
  }

  @Test
  void aLeaderKeepsItsSnapshotForACopierThatIsSilentForSeconds() throws IOException {
    beginACopy();
    Silences silences = nodes.hostOn(leader).silences;
    firstCopy.cancel(false);
    laterCopies.cancel(false);

    nodes.stop(copier);
    eventually()
        .until(() -> silences.nanosOf(new NodeId(copier)) > Duration.ofSeconds(2).toNanos());

    assertThatTheLeaderKeepsItsSnapshot();
  }

  @Test
  void aLeaderThatIsDeposedKeepsTheSnapshotThatItLends() throws IOException {
    beginACopy();
    ReplicaHost host = nodes.hostOn(leader);
    host.run(raft -> host.leadership.leave());
    eventually().until(() -> host.status().role() != Role.LEADER);

    assertThatTheLeaderKeepsItsSnapshot();
  }

  @Test
  void aLargeCopyStaysWithItsLenderWhenAnotherLeads() throws IOException {
    beginACopy("x".repeat(6 << 20));
    long index = nodes.hostOn(leader).snapshotIndex();
    String other =
        nodes.followers().stream().filter(it -> !it.equals(copier)).findAny().orElseThrow();
    eventually().until(() -> nodes.on(other).replayed.contains("two"));
    nodes.snapshot(other);
    nodes.stop(leader);
    eventually().until(() -> new NodeId(other).equals(nodes.hostOn(copier).status().leader()));
    firstCopy.cancel(false);
    laterCopies.complete(null);
    nodes.start(leader);

    eventually().until(() -> copied.replayed.contains("two"));
    assertThat(nodes.hostOn(copier).snapshotIndex()).isEqualTo(index);
  }

  private void beginACopy() throws IOException {
    beginACopy("one");
  }

  private void beginACopy(String firstWord) throws IOException {
    nodes = new LocalEngines(root, "a", "b", "c");
    nodes.commit(firstWord);
    List.of("a", "b", "c").forEach(node -> nodes.awaitWords(node, firstWord));
    leader = nodes.leader();
    copier = nodes.followers().get(0);
    nodes.snapshot(leader);
    nodes.commit("two");
    nodes.stop(copier);
    nodes.wipe(copier);
    copied.check = () -> (copied.checks.get() == 1 ? firstCopy : laterCopies).join();
    nodes.start(copier, copied, false);
    eventually().until(() -> copied.checks.get() == 1);
  }

  private void assertThatTheLeaderKeepsItsSnapshot() {
    Words state = nodes.on(leader);
    state.log.snapshot();
    eventually().until(() -> state.askedForRoom.get() > 3 || state.saves.get() > 1);
    assertThat(state.saves).as("Snapshots under a copy").hasValue(1);
  }

  private List<Path> foldersOfCopier() throws IOException {
    return MoreFiles.listFiles(nodes.folderOn(copier).resolve("snapshots"));
  }
}
