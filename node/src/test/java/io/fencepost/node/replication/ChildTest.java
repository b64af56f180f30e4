package io.fencepost.node.replication;

import static io.fencepost.node.replication.Sites.await;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.node.Stalls;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.protocol.ReplicaReport.Role;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Founding a split's child. Its folder lies in the parent's, so that one disk holds both. */
class ChildTest {
  private static final int CHILD = 8;

  private record Founded(Values state, ReplicatedLog log) {}

  @TempDir Path folder;
  private final Map<Site, Founded> children = new ConcurrentHashMap<>();
  private Sites sites;

  @BeforeEach
  void found() throws IOException {
    sites = new Sites(folder, 3);
    for (Site site : sites.all) {
      site.onStart = state -> state.onValue = (index, value) -> replay(site, index, value);
    }
    sites.found();
  }

  @AfterEach
  void stop() {
    sites.close();
  }

  @Test
  void aChildServesWithoutAWordFromANodeThatIsDownAndLoadsNothing() {
    Site c = sites.get(2);
    c.stop();
    sites.write("split");
    writeInChild("x", sites.named("ab"));
    assertThat(child(sites.get(0)).state().loads).hasValue(0);

    start(c);
    awaitInChild(c, "first", "split", "x");

    sites.all.forEach(this::stop);
    sites.all.forEach(this::start);
    writeInChild("y", sites.all);
    awaitInChild(c, "first", "split", "x", "y");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aRolledBackDiskThatReplaysTheSplitDoesNotHelpToForgetAWrite(boolean noted)
      throws IOException {
    Site a = sites.get(0);
    Site b = sites.get(1);
    Site c = sites.get(2);
    b.stop();
    b.keepOldDisk();
    sites.keepNotesIf(noted);
    b.start();
    b.replication().charterConfirmed(sites.charter);
    await().until(() -> b.report().getRole() == Role.FOLLOWER);
    sites.write("split");
    await().until(() -> children.size() == 3);
    writeInChild("everywhere", sites.all);
    for (Site other : List.of(a, b)) {
      cutChild(other, c);
      cutChild(c, other);
    }
    writeInChild("x", List.of(a, b));

    stop(b);
    b.restoreOldDisk();
    Network.CUTS.removeIf(cut -> cut.fromFolder().startsWith(folder.toString()));
    cutChild(a, b);
    cutChild(a, c);
    start(b);
    await().until(() -> children.containsKey(b));
    await()
        .during(Duration.ofSeconds(4))
        .failFast("elected without x", () -> child(b).state().term + child(c).state().term > 0)
        .until(() -> true);

    Network.CUTS.removeIf(cut -> cut.fromFolder().startsWith(folder.toString()));
    for (Site site : sites.all) {
      awaitInChild(site, "first", "split", "everywhere", "x");
    }
  }

  @Test
  void aNodeThatStoppedBeforeItFoundedTheChildNeedsNoWordFromADeadOne() throws IOException {
    Site b = sites.get(1);
    Consumer<Values> founding = b.onStart;
    missTheSplitBesideADeadNode(b);

    b.onStart = founding;
    start(b);

    writeInChild("x", sites.named("ab"));
  }

  @Test
  void aNodeThatNeverReplaysTheSplitNeedsNoWordFromADeadOne() throws IOException {
    Site b = sites.get(1);
    missTheSplitBesideADeadNode(b);

    b.start();
    b.replication().markNeverHeld(CHILD, folderOf(b));
    b.stop();
    start(b);

    writeInChild("x", sites.named("ab"));
  }

  private void missTheSplitBesideADeadNode(Site site) throws IOException {
    site.stop();
    site.keepNotes();
    site.onStart = state -> {};
    site.start();
    site.replication().charterConfirmed(sites.charter);
    sites.awaitEverywhere("first");
    sites.get(2).stop();
    sites.write("split");
    site.stop();
  }

  @Test
  void aSplitAfterTwoLostDisksAndAnOverrideHasLostNothing() throws IOException {
    for (Site lost : sites.named("ab")) {
      lost.stop();
      lost.wipeDisk();
    }
    sites.named("ab").forEach(Site::start);
    for (Site lost : sites.named("ab")) {
      await().until(() -> lost.report().getLostDisksCount() == 2);
    }
    sites.all.forEach(site -> site.override());

    sites.write("split");

    writeInChild("x", sites.all);
  }

  /**
   * It has neither a vote nor a peer then, and only its first snapshot shows that it is not new.
   */
  @ParameterizedTest
  @ValueSource(longs = {0, 200_000})
  void aSoleReplicaOpensAfterACrashJustAfterItsFounding(long leaptTerm) throws IOException {
    Site a = sites.get(0);
    Split.Builder split = Split.newBuilder().setChild(CHILD).setLeaptTerm(leaptTerm);
    split.addVoters(sites.charter.getMembers(0));
    Child.Parent parent = new Child.Parent(false, false, false);
    Child.found(new ReplicaFolder(folderOf(a)), split.build(), parent, a.state());

    Values state = new Values();
    ShardLayout layout = ShardLayout.newBuilder().setId(CHILD).addReplicas("a").build();
    a.replication().open(layout, folderOf(a), false, state);

    await().until(() -> state.term > leaptTerm);
  }

  private void replay(Site site, long index, String value) {
    if (value.equals("split") && !site.replication().knows(CHILD, folderOf(site))) {
      Values state = new Values();
      state.values.addAll(site.values());
      Split split =
          Split.newBuilder().setChild(CHILD).addAllVoters(sites.charter.getMembersList()).build();
      ReplicatedLog log =
          site.replication().foundChild(site.log(), index, split, folderOf(site), state);
      children.put(site, new Founded(state, log));
    }
  }

  private void start(Site site) {
    boolean hasChild = Files.exists(folderOf(site));
    site.start();
    if (hasChild) {
      Values state = new Values();
      ShardLayout layout = ShardLayout.newBuilder().setId(CHILD).build();
      children.put(
          site, new Founded(state, site.replication().open(layout, folderOf(site), false, state)));
    }
  }

  private void stop(Site site) {
    site.stop();
    children.remove(site);
  }

  private void writeInChild(String value, List<Site> holders) {
    await()
        .pollInterval(Duration.ofMillis(200))
        .until(
            () -> {
              List<Founded> replicas =
                  holders.stream().filter(children::containsKey).map(this::child).toList();
              replicas.forEach(
                  each -> each.log().propose(each.state().term, value.getBytes(UTF_8)));
              return replicas.size() == holders.size()
                  && replicas.stream().allMatch(each -> each.state().values.contains(value));
            });
  }

  private void awaitInChild(Site site, String... values) {
    await().until(() -> children.containsKey(site));
    await()
        .untilAsserted(
            () ->
                assertThat(child(site).state().values.stream().distinct()).containsExactly(values));
  }

  private Founded child(Site site) {
    return requireNonNull(children.get(site));
  }

  private static void cutChild(Site from, Site to) {
    Stalls.stopOutlasting();
    Network.CUTS.add(
        new Network.Cut(folderOf(from) + "/", to.member.getReplicationAddress(), Object.class));
  }

  private static Path folderOf(Site site) {
    return site.folder.resolve("child");
  }
}
