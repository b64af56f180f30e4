package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.RequestVoteRequest;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.Stalls;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLayout;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** The nodes a, b, c and so on of one shard, on real sockets and disks in this process. */
final class Sites implements AutoCloseable {
  /** Several elections long. */
  private static final Duration A_WHILE = Duration.ofMillis(2_500);

  final Charter charter;
  final List<Site> all = new ArrayList<>();
  private final ClaimedPorts ports = new ClaimedPorts();

  Sites(Path folder, int count) throws IOException {
    this(folder, count, count);
  }

  /** The first of them found the shard, and the others are only members of the cluster. */
  Sites(Path folder, int founders, int count) throws IOException {
    Charter.Builder draft = Charter.newBuilder().setClusterId("St. Olav's 1");
    ShardLayout.Builder layout = ShardLayout.newBuilder().setId(7);
    for (int i = 0; i < count; i++) {
      String name = String.valueOf((char) ('a' + i));
      draft.addMembers(
          Member.newBuilder().setName(name).setReplicationAddress("127.0.0.1:" + ports.get(i)));
      if (i < founders) {
        layout.addReplicas(name);
      }
    }
    charter = draft.addShards(layout).build();
    for (Member member : charter.getMembersList()) {
      all.add(new Site(charter, member, folder.resolve(member.getName())));
    }
  }

  static ConditionFactory await() {
    return Awaitility.await().atMost(Duration.ofSeconds(60)).pollInterval(Duration.ofMillis(20));
  }

  static void forAWhile(Callable<Boolean> holds) {
    await().during(A_WHILE).failFast(() -> !holds.call()).until(() -> true);
  }

  /**
   * Founds the shard, and waits until a leads and all hold the value "first". It then goes on
   * leading through a stall of the machine, until the test cuts a link.
   */
  void found() {
    Stalls.outlast();
    List<Site> founders = all.subList(0, charter.getShards(0).getReplicasCount());
    founders.forEach(Site::found);
    all.subList(founders.size(), all.size()).forEach(Site::boot);
    await().until(all.get(0)::leads);
    write("first");
    awaitAt(founders, "first");
  }

  /** From each one's next start on. */
  void keepNotesIf(boolean noted) throws IOException {
    for (Site site : noted ? all : List.<Site>of()) {
      site.keepNotes();
    }
  }

  /** One letter for each. */
  List<Site> named(String names) {
    return names.chars().mapToObj(name -> all.get(name - 'a')).toList();
  }

  /** Asks whoever leads for the next step, as placement does. */
  ReshapeResponse stepTowards(String voters) {
    List<String> names = named(voters).stream().map(site -> site.member.getName()).toList();
    return leader().log().moveTowards(names).join();
  }

  /** Takes the first step, and no other. */
  void addLearnerFor(String voters) {
    await().until(() -> stepTowards(voters).getWaiting().startsWith("a change"));
  }

  void moveTo(String voters) {
    await().untilAsserted(() -> assertThat(stepTowards(voters)).matches(ReshapeResponse::getDone));
  }

  Site get(int index) {
    return all.get(index);
  }

  Site leader() {
    return await()
        .until(() -> all.stream().filter(Site::leads).findAny(), Optional::isPresent)
        .orElseThrow();
  }

  /** Commits the value at whoever leads. A change of leader may commit it twice. */
  void write(String value) {
    String line = value.lines().findFirst().orElseThrow();
    await()
        .until(
            () -> {
              Site leader = leader();
              Values state = leader.state();
              // Counted first, and not by the term: a leader may stop, and resume in the same one.
              int stops = state.stops.get();
              long term = state.term;
              if (term == 0) {
                return false;
              }
              leader.log().propose(term, value.getBytes(UTF_8));
              await().until(() -> state.values.contains(line) || state.stops.get() != stops);
              return state.values.contains(line);
            });
  }

  void awaitEverywhere(String... values) {
    awaitAt(all, values);
  }

  static void awaitAt(List<Site> sites, String... values) {
    await()
        .untilAsserted(
            () -> {
              for (Site site : sites) {
                assertThat(site.values().stream().distinct()).containsExactly(values);
                assertThat(site.values()).isEqualTo(sites.get(0).values());
              }
            });
  }

  /** Returns once a snapshot of all that is committed is stored, and every other one is gone. */
  static void snapshot(Site site) {
    long committedIndex = site.report().getCommittedIndex();
    await()
        .until(
            () -> {
              List<String> folders = snapshotFolders(site);
              if (folders.size() == 1
                  && folders.get(0).startsWith("snapshot_")
                  && Long.parseLong(folders.get(0).substring("snapshot_".length()))
                      >= committedIndex) {
                return true;
              }
              site.log().snapshot();
              return false;
            });
  }

  private static List<String> snapshotFolders(Site site) {
    try (Stream<Path> folders = Files.list(site.folder.resolve("snapshots"))) {
      return folders.map(each -> each.getFileName().toString()).toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** It stays leader, but its entries reach only nodes that did not found the shard. */
  void holdUpChangesOf(Site leader) throws ReflectiveOperationException {
    leader.stopClock();
    for (Site voter : all.subList(0, charter.getShards(0).getReplicasCount())) {
      all.forEach(other -> voter.cutTo(other, RequestVoteRequest.class));
      leader.cutTo(voter, AppendEntriesRequest.class);
    }
  }

  void cutOff(Site site) {
    for (Site other : all) {
      site.cutTo(other, Object.class);
      other.cutTo(site, Object.class);
    }
  }

  void heal() {
    all.forEach(from -> all.forEach(from::healTo));
  }

  @Override
  public void close() {
    all.forEach(Site::stop);
    heal();
    Stalls.stopOutlasting();
    all.forEach(site -> Network.DETOURS.remove(site.member.getReplicationAddress()));
    ports.close();
  }
}
