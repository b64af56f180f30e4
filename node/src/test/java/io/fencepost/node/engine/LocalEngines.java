package io.fencepost.node.engine;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.core.base.Settings;
import io.fencepost.node.ClaimedPorts;
import io.fencepost.node.Stalls;
import io.fencepost.node.convert.Conversion;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.node.loop.Loops;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeResponse;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Role;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;

/** Real engines in this process, with one group of {@link Words}. */
final class LocalEngines implements AutoCloseable {
  private static final List<String> NODES = List.of("a", "b", "c", "d");
  private static final Set<Role> STANDING = Set.of(Role.PRE_CANDIDATE, Role.CANDIDATE);

  private record Running(Health health, Loops loops, Engine engine) {}

  private final Path root;
  private final Charter charter;
  private final ClaimedPorts ports = new ClaimedPorts();
  private final Map<String, Running> running = new ConcurrentHashMap<>();
  private final Map<String, Words> words = new ConcurrentHashMap<>();

  LocalEngines(Path root, String... founders) {
    Stalls.outlast();
    this.root = root;
    charter =
        Charter.newBuilder()
            .setClusterId(UUID.randomUUID().toString())
            .addAllMembers(NODES.stream().map(this::member).toList())
            .addShards(ShardLayout.newBuilder().addAllReplicas(List.of(founders)))
            .build();
    Stream.of(founders).forEach(node -> start(node, new Words(), true));
  }

  static ConditionFactory eventually() {
    return Awaitility.await().atMost(Duration.ofMinutes(1)).pollInterval(Duration.ofMillis(10));
  }

  Words start(String node) {
    return start(node, new Words(), false);
  }

  Words start(String node, Words state, boolean founding) {
    root.resolve(node).toFile().mkdirs();
    Health health =
        new Health(node, root.resolve(node + ".probe"), () -> new Room(1L << 40, 0, false));
    Loops loops = new Loops(1, health.watchdog());
    Conversion.runIfDue(root.resolve(node), charter, node, () -> {});
    Engine engine =
        Engine.start(
            charter,
            member(node),
            "127.0.0.1",
            ConnectionPolicy.DEFAULT,
            health,
            loops,
            root.resolve(node),
            Optional.of(notesOf(node)).filter(Files::exists),
            Duration.ofMillis(Settings.DEFAULTS.suspendAfterMillis()));
    running.put(node, new Running(health, loops, engine));
    words.remove(node);
    if (charter.getShards(0).getReplicasList().contains(node)) {
      open(node, state, founding);
    }
    engine.whenWanted(
        group -> {
          if (!words.containsKey(node) || on(node).removed) {
            open(node, words.containsKey(node) ? new Words() : state, false);
          }
        });
    return state;
  }

  void stop(String... nodes) {
    for (String node : nodes) {
      Running stopped = running.remove(node);
      if (stopped != null) {
        stopped.engine().close();
        stopped.loops().close();
      }
    }
  }

  void wipe(String node) throws IOException {
    MoreFiles.deleteRecursively(root.resolve(node), RecursiveDeleteOption.ALLOW_INSECURE);
  }

  /** A node keeps notes only if that folder exists. */
  Path notesOf(String node) {
    return root.resolve(node + ".notes");
  }

  Words on(String node) {
    return requireNonNull(words.get(node));
  }

  Engine engineOn(String node) {
    return requireNonNull(running.get(node)).engine();
  }

  Health healthOf(String node) {
    return requireNonNull(running.get(node)).health();
  }

  ReplicaHost hostOn(String node) {
    return on(node).log.host();
  }

  ReplicaReport report(String node) {
    return on(node).log.report();
  }

  Path folderOn(String node) {
    return root.resolve(node).resolve("shard-0/replica");
  }

  /** Waits for one that will stay. The first after a start may only pass the lead on. */
  String leader() {
    return eventually()
        .pollDelay(Duration.ZERO)
        .until(() -> latestLeader().filter(this::staysLeader), Optional::isPresent)
        .orElseThrow();
  }

  private Optional<String> latestLeader() {
    return words.keySet().stream()
        .filter(node -> running.containsKey(node) && on(node).ledTerm != 0)
        .max(Comparator.comparingLong(node -> on(node).ledTerm));
  }

  private boolean staysLeader(String node) {
    ReplicaHost host = hostOn(node);
    ReplicaStatus own = host.status();
    boolean hasRival =
        Services.names(own.latest().members().voters()).stream()
            .filter(voter -> running.containsKey(voter) && words.containsKey(voter))
            .map(voter -> hostOn(voter).status())
            .anyMatch(it -> it.term() > own.term() || STANDING.contains(it.role()));
    return !hasRival
        && host.ask(raft -> host.feed.ledTerm() == own.term() && !raft.isHandingOver())
            .exceptionally(stopped -> false)
            .join();
  }

  /** The founders that do not lead. */
  List<String> followers() {
    String leader = leader();
    return charter.getShards(0).getReplicasList().stream()
        .filter(it -> !it.equals(leader))
        .toList();
  }

  /**
   * Proposes the word once in each reign, until a leader that stays has it. A leader has replayed
   * all that earlier reigns can still commit, so no word is committed twice.
   */
  void commit(String word) {
    AtomicLong proposedIn = new AtomicLong();
    eventually()
        .pollDelay(Duration.ZERO)
        .until(
            () ->
                latestLeader()
                    .filter(node -> hasElsePropose(on(node), word, proposedIn))
                    .filter(this::staysLeader),
            Optional::isPresent);
  }

  private static boolean hasElsePropose(Words leader, String word, AtomicLong proposedIn) {
    // The term is read first, or the word could be missed in one reign and proposed in the next.
    long term = leader.ledTerm;
    boolean hasWord = leader.replayed.contains(word);
    if (!hasWord && term > proposedIn.get()) {
      proposedIn.set(term);
      leader.log.propose(term, word.getBytes(UTF_8));
    }
    return hasWord;
  }

  void awaitWords(String node, String... expected) {
    eventually().untilAsserted(() -> assertThat(on(node).replayed).containsExactly(expected));
  }

  /** Returns its folder, once the log has synced the record of it. */
  Path snapshot(String node) {
    ReplicaHost host = hostOn(node);
    long before = host.snapshotIndex();
    on(node).log.snapshot();
    eventually().until(() -> host.snapshotIndex() > before);
    host.awaitSync();
    return host.files.folderOf(host.snapshotIndex());
  }

  void move(String... voters) {
    eventually()
        .untilAsserted(
            () ->
                assertThat(
                        words.values().stream()
                            .map(it -> it.log.moveTowards(List.of(voters)).join()))
                    .as("%s", words.keySet().stream().map(it -> hostOn(it).status()).toList())
                    .anyMatch(ReshapeResponse::getDone));
  }

  @Override
  public void close() {
    NODES.forEach(this::stop);
    ports.close();
    Stalls.stopOutlasting();
  }

  private void open(String node, Words state, boolean founding) {
    requireNonNull(running.get(node))
        .engine()
        .open(charter.getShards(0), folderOn(node), founding, state);
    words.put(node, state);
  }

  /** That of d is written as an IPv6 address, which needs no IPv6 on this machine. */
  Member member(String node) {
    String host = node.equals("d") ? "[::ffff:127.0.0.1]:" : "127.0.0.1:";
    return Member.newBuilder()
        .setName(node)
        .setReplicationAddress(host + ports.get(NODES.indexOf(node)))
        .build();
  }
}
