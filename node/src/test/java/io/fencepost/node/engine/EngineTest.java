package io.fencepost.node.engine;

import static io.fencepost.node.engine.LocalEngines.eventually;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport.Role;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What the hosts add to consensus, which has its own tests. */
class EngineTest {
  @TempDir Path root;

  @SuppressWarnings("NullAway.Init") // Each test founds its own.
  private LocalEngines nodes;

  @AfterEach
  void stop() {
    nodes.close();
  }

  private void found(String... founders) {
    nodes = new LocalEngines(root, founders);
    nodes.commit("one");
    Stream.of(founders).forEach(node -> nodes.awaitWords(node, "one"));
  }

  @Test
  void afterARestartOfAllNobodyLeadsUntilALogReachesTheMarks() {
    found("a", "b", "c");
    nodes.snapshot("a");
    nodes.commit("two");
    nodes.stop("a", "b", "c");

    List<Words> states = new ArrayList<>();
    for (String node : List.of("a", "b", "c")) {
      Words state = new Words();
      state.mark = new Position(99, 1);
      state.witnesses = ByteString.copyFromUtf8(node);
      states.add(nodes.start(node, state, false));
    }
    eventually()
        .until(
            () ->
                states.stream()
                    .allMatch(it -> it.askedForMarks.get() > 3 || it.log.leader().isPresent()));
    assertThat(states)
        .as("Replicas below the marks")
        .allMatch(it -> it.log.report().getRole() == Role.WAITING);
    assertThat(states.get(0).heardWitnesses)
        .extracting(ByteString::toStringUtf8)
        .containsExactly("a", "b", "c");

    states.forEach(it -> it.mark = Position.NONE);
    nodes.commit("three");
    nodes.awaitWords("a", "one", "two", "three");
  }

  @Test
  void replicasThatTheirNotesVouchForHeedTheMarksTooAndRecallTheirClock() throws IOException {
    found("a", "b", "c");
    nodes.stop("a", "b", "c");
    for (String node : List.of("a", "b", "c")) {
      Files.createDirectories(nodes.notesOf(node));
      nodes.start(node);
    }
    nodes.commit("two");
    List.of("a", "b", "c").forEach(node -> nodes.awaitWords(node, "one", "two"));
    long term = nodes.hostOn("a").status().last().term();
    nodes.stop("a", "b", "c");

    List<Words> states = List.of(new Words(), new Words());
    states.forEach(it -> it.mark = new Position(99, 1));
    nodes.start("a", states.get(0), false);
    nodes.start("b", states.get(1), false);
    eventually().until(() -> states.stream().allMatch(it -> it.askedForMarks.get() > 20));
    assertThat(states).allMatch(it -> it.log.leader().isEmpty() && it.recalledTerm == term);

    states.forEach(it -> it.mark = Position.NONE);
    nodes.commit("three");
  }

  @Test
  void aDiskFromBeforeTheFoundingHelpsToElectNobody() throws IOException {
    found("a", "b", "c");
    String leader = nodes.leader();
    String forgetful = nodes.followers().get(0);
    String behind = nodes.followers().get(1);
    nodes.stop(behind);
    nodes.commit("two");
    nodes.stop(leader, forgetful);
    nodes.wipe(forgetful);

    nodes.start(forgetful, new Words(), true);
    nodes.start(behind);
    assertThat(nodes.report(forgetful).getRole())
        .as("The role of a replica that founds again")
        .isEqualTo(Role.WAITING);
    eventually().until(() -> nodes.report(forgetful).getWaitingForList().equals(List.of(leader)));

    nodes.start(leader);
    nodes.awaitWords(forgetful, "one", "two");
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aReplicaThatIsDamagedOrMarkedSoIsRebuilt(boolean marked) throws IOException {
    found("a", "b", "c");
    String follower = nodes.followers().get(0);
    Path saved = nodes.snapshot(follower).resolve(Words.FILE);
    nodes.stop(follower);
    Files.writeString(marked ? nodes.folderOn(follower).resolve("DAMAGED") : saved, "own\n");

    nodes.start(follower);
    nodes.commit("two");

    nodes.awaitWords(follower, "one", "two");
    assertThat(nodes.folderOn(follower).resolveSibling("replica.damaged")).isNotEmptyDirectory();
  }

  @Test
  void aSnapshotThatCannotBeReadIsRebuilt() throws IOException {
    found("a", "b", "c");
    String follower = nodes.followers().get(0);
    Path saved = nodes.snapshot(follower).resolve(Words.FILE);
    nodes.stop(follower);
    makeUnreadable(saved);

    nodes.start(follower);
    nodes.commit("two");

    nodes.awaitWords(follower, "one", "two");
    assertThat(nodes.folderOn(follower).resolveSibling("replica.damaged")).isNotEmptyDirectory();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void aLeaderThatLendsABadSnapshotIsRebuiltWhileItsNodeRuns(boolean readable) throws IOException {
    found("a", "b", "c");
    String leader = nodes.leader();
    String follower = nodes.followers().get(0);
    nodes.snapshot(leader);
    nodes.commit("two");
    Path saved = nodes.snapshot(leader).resolve(Words.FILE);
    if (readable) {
      Files.writeString(saved, "own\ntwo\n");
    } else {
      makeUnreadable(saved);
    }
    Words before = nodes.on(leader);

    nodes.hostOn(leader).files.lend(nodes.hostOn(leader).snapshotIndex());
    eventually().until(() -> nodes.on(leader) != before);
    nodes.commit("three");

    List.of(leader, follower).forEach(node -> nodes.awaitWords(node, "one", "two", "three"));
    assertThat(nodes.folderOn(leader).resolveSibling("replica.damaged")).isNotEmptyDirectory();
    assertThat(nodes.healthOf(leader).latch().isTripped()).as("the node's latch").isFalse();
  }

  @Test
  void aDamagedStateIsMadeAnewFromItsOwnLogEvenBesideADeadNode() {
    found("a", "b", "c");
    String leader = nodes.leader();
    nodes.snapshot(leader);
    nodes.commit("two");
    eventually()
        .until(() -> nodes.followers().stream().allMatch(it -> nodes.hostOn(it).status().sound()));
    nodes.stop(nodes.followers().get(0));
    Words before = nodes.on(leader);

    before.log.reopen(new DamagedDataException("planted"));
    eventually().until(() -> nodes.on(leader) != before);
    nodes.commit("three");

    nodes.awaitWords(leader, "one", "two", "three");
    assertThat(nodes.folderOn(leader).resolveSibling("replica.damaged")).doesNotExist();
  }

  @Test
  void aSnapshotIsRenewedThoughNoEntryHasComeSince() throws IOException {
    found("a");
    Path saved = nodes.snapshot("a").resolve(Words.FILE);
    Path former = Files.createLink(root.resolve("former"), saved);

    eventually()
        .until(
            () -> {
              nodes.on("a").log.snapshot();
              return Files.getAttribute(former, "unix:nlink").equals(1);
            });

    nodes.stop("a");
    nodes.start("a");
    nodes.awaitWords("a", "one");
  }

  /** A folder opens as a file does, and then every read fails. */
  private static void makeUnreadable(Path file) throws IOException {
    Files.delete(file);
    Files.createDirectory(file);
  }

  @Test
  void aSoleVoterThatIsDamagedOrEmptyIsRefusedAndLosesNothingByThat() throws IOException {
    found("a");
    Path saved = nodes.snapshot("a").resolve(Words.FILE);
    nodes.commit("two");
    nodes.stop("a");

    Files.writeString(saved, "own\n");
    assertThatThrownBy(() -> nodes.start("a")).hasMessageContaining("It is damaged");
    nodes.stop("a");

    Files.writeString(saved, "one\n");
    nodes.start("a");
    nodes.awaitWords("a", "one", "two");
    nodes.stop("a");

    nodes.wipe("a");
    assertThatThrownBy(() -> nodes.start("a")).hasMessageContaining("It is empty");
  }

  @Test
  void aFollowerWhoseStateHasNoRoomStillAcknowledges() {
    found("a", "b", "c");
    String slow = nodes.followers().get(0);
    nodes.stop(nodes.followers().get(1));
    CompletableFuture<Void> room = new CompletableFuture<>();
    nodes.on(slow).room = room;

    nodes.commit("two");
    eventually().until(() -> nodes.report(slow).getRole() == Role.CATCHING_UP);
    assertThat(nodes.on(slow).replayed).containsExactly("one");

    room.complete(null);
    nodes.awaitWords(slow, "one", "two");
    eventually().until(() -> nodes.report(slow).getRole() == Role.FOLLOWER);
  }

  @Test
  void aFollowerThatMissesOneSnapshotNeedsNoCopy() {
    found("a", "b", "c");
    String away = nodes.followers().get(0);
    nodes.stop(away);
    nodes.commit("two");
    nodes.snapshot(nodes.leader());

    Words state = nodes.start(away);

    nodes.awaitWords(away, "one", "two");
    assertThat(state.checks).hasValue(0);
  }

  @Test
  void aCopyThatIsDamagedIsNeverLoadedAndIsMadeAgain() throws IOException {
    Words state = new Words();
    state.check =
        () -> {
          if (state.checks.get() == 1) {
            throw new DamagedDataException("a bit has flipped");
          }
        };
    String copier = rebuildWith(state);

    nodes.awaitWords(copier, "one");
    assertThat(state.checks).as("Checks of copies").hasValue(2);
  }

  @Test
  void aLeaderKeepsItsSnapshotUnderASlowCopyWhileItsDiskHasRoom() throws IOException {
    Words state = new Words();
    CompletableFuture<Void> checked = new CompletableFuture<>();
    state.check = checked::join;
    String copier = rebuildWith(state);
    try {
      eventually().until(() -> state.checks.get() == 1);
      Words leader = nodes.on(nodes.leader());
      nodes.commit("two");

      leader.log.snapshot();
      eventually().until(() -> leader.askedForRoom.get() > 3 || leader.saves.get() > 1);
      assertThat(leader.saves).as("Snapshots under a copy").hasValue(1);

      leader.diskIsFull = true;
      eventually().until(() -> leader.saves.get() == 2);
    } finally {
      checked.complete(null);
    }
    nodes.awaitWords(copier, "one", "two");
  }

  @Test
  void aLeaderThatMovesAwayDeletesItsReplicaAndCanBeGivenOneAgain() throws IOException {
    found("a", "b", "c");
    String leaving = nodes.leader();
    List<String> staying = nodes.followers();
    Words first = nodes.on(leaving);
    Path saved = nodes.snapshot(leaving);

    nodes.start("d");
    nodes.move(staying.get(0), staying.get(1), "d");
    nodes.commit("two");
    nodes.awaitWords("d", "one", "two");
    eventually().until(() -> first.removed);
    assertThat(saved).doesNotExist();
    assertThat(nodes.on(nodes.leader()).log.votersForSplit().orElseThrow())
        .extracting(Member::getName)
        .containsExactly(staying.get(0), staying.get(1), "d");

    nodes.move("a", "b", "c");
    nodes.awaitWords(leaving, "one", "two");
    assertThat(first.replayed).containsExactly("one");
  }

  @Test
  void aLeaderWhoseDiskHasFailedTakesNoMoreProposals() {
    found("a");
    Words state = nodes.on("a");
    long term = state.ledTerm;

    nodes.healthOf("a").latch().trip("A sync failed", new IOException("planted"));
    state.log.propose(term, "lost".getBytes(UTF_8));
    eventually().until(() -> state.ledTerm == 0);
    assertThat(state.log.leader()).isEmpty();

    nodes.stop("a");
    nodes.start("a");
    nodes.commit("two");
    nodes.awaitWords("a", "one", "two");
  }

  @Test
  void aLeaderThatStoodStillIsOutOfTouchUntilItIsConfirmedAgain() {
    found("a");
    Words state = nodes.on("a");
    Callable<Boolean> confirms =
        () -> {
          state.log.confirm(state.ledTerm, () -> {});
          return state.log.isInTouch();
        };
    eventually().until(confirms);

    CompletableFuture<Void> thaw = new CompletableFuture<>();
    ReplicaHost host = nodes.hostOn("a");
    host.run(raft -> thaw.join());
    try {
      eventually().until(() -> !state.log.isInTouch());
    } finally {
      thaw.complete(null);
    }
    eventually().until(() -> host.crew.hasTurnedSince(System.nanoTime()));
    assertThat(state.log.isInTouch()).as("In touch after a freeze").isFalse();

    eventually().until(confirms);
  }

  /** Gives a follower an empty disk and that state, once the leader has a snapshot to send. */
  private String rebuildWith(Words state) throws IOException {
    found("a", "b", "c");
    nodes.snapshot(nodes.leader());
    String follower = nodes.followers().get(0);
    nodes.stop(follower);
    nodes.wipe(follower);
    nodes.start(follower, state, false);
    return follower;
  }
}
