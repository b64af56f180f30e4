package io.fencepost.node.shard;

import static org.awaitility.Awaitility.await;

import io.fencepost.core.Settings;
import io.fencepost.node.replication.ClaimedPorts;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaReport;
import io.fencepost.protocol.ReshapeRequest;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Voters;
import io.fencepost.targets.store.HistoryMode;
import io.fencepost.targets.store.StoreServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Four nodes' shards in this process, and one database. Shard 0 begins on a, b and c with all keys.
 * The charter never changes, as if placement had no majority.
 */
final class LocalShards implements AutoCloseable {
  static final List<String> NODES = List.of("a", "b", "c", "d");
  static final List<String> FOUNDERS = NODES.subList(0, 3);
  static final String DATABASE = "records";
  static final Duration PATIENCE = Duration.ofSeconds(60);

  private static final long DISK_BYTES = 100L << 30;

  /** The nodes that are told that their disk has no room left. */
  final Set<String> fullDisks = ConcurrentHashMap.newKeySet();

  final StoreServer database;
  final Charter charter;

  private final Path root;
  private final Settings settings;
  private final ClaimedPorts ports = new ClaimedPorts();
  private final Map<String, Shards> running = new ConcurrentHashMap<>();

  LocalShards(Path root, long snapshotBytes) throws IOException {
    this.root = root;
    settings = settings(snapshotBytes);
    database = StoreServer.start(root.resolve(DATABASE), "127.0.0.1:0", HistoryMode.OFF);
    charter =
        Charter.newBuilder()
            .setClusterId(UUID.randomUUID().toString())
            .addAllMembers(NODES.stream().map(this::member).toList())
            .addShards(
                ShardLayout.newBuilder()
                    .setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE))
                    .addAllReplicas(FOUNDERS))
            .addDatabases(
                Database.newBuilder().setId(1).setName(DATABASE).setAddress(database.address()))
            .build();
    for (String node : FOUNDERS) {
      open(node, true);
    }
  }

  void start(String node) throws IOException {
    open(node, false);
  }

  void stop(String node) {
    Optional.ofNullable(running.remove(node)).ifPresent(Shards::close);
  }

  Optional<Shards> on(String node) {
    return Optional.ofNullable(running.get(node));
  }

  Path folder(String node) {
    return root.resolve(node);
  }

  Optional<ReplicaReport> replica(String node, int shard) {
    return on(node).stream()
        .flatMap(shards -> shards.report().join().stream())
        .filter(report -> report.getShard() == shard)
        .findAny();
  }

  void split(int shard, int child, long at) {
    reshape(toSplit(shard, child, at));
  }

  void move(int shard, String... voters) {
    reshape(toMove(shard, voters));
  }

  static ReshapeRequest toSplit(int shard, int child, long at) {
    return ReshapeRequest.newBuilder()
        .setShard(shard)
        .setSplit(Split.newBuilder().setChild(child).setAt(at))
        .build();
  }

  static ReshapeRequest toMove(int shard, String... voters) {
    return ReshapeRequest.newBuilder()
        .setShard(shard)
        .setVoters(Voters.newBuilder().addAllNodes(List.of(voters)))
        .build();
  }

  /** Until the replica has all that it may have promised, and follows or leads. */
  void awaitWhole(String node, int shard) {
    await(node + " has shard " + shard)
        .atMost(PATIENCE)
        .until(
            () ->
                replica(node, shard)
                    .filter(ReplicaReport::hasRange)
                    .map(ReplicaReport::getRole)
                    .filter(
                        role ->
                            role == ReplicaReport.Role.FOLLOWER
                                || role == ReplicaReport.Role.LEADER)
                    .isPresent());
  }

  @Override
  public void close() {
    NODES.forEach(this::stop);
    database.close();
    ports.close();
  }

  private void reshape(ReshapeRequest request) {
    await(request.toString())
        .atMost(PATIENCE)
        .until(
            () ->
                running.values().stream()
                    .anyMatch(shards -> shards.reshape(request).join().getDone()));
  }

  private void open(String node, boolean founding) throws IOException {
    Path data = Files.createDirectories(folder(node));
    running.put(
        node,
        Shards.open(
            charter,
            member(node),
            "127.0.0.1",
            data,
            new DiskRoom(DISK_BYTES, () -> fullDisks.contains(node) ? 0 : DISK_BYTES),
            founding,
            settings,
            led -> {}));
  }

  private Member member(String node) {
    return Member.newBuilder()
        .setName(node)
        .setReplicationAddress("127.0.0.1:" + ports.get(NODES.indexOf(node)))
        .build();
  }

  private static Settings settings(long snapshotBytes) {
    Settings usual = Settings.DEFAULTS;
    return new Settings(
        usual.maxHoldMillis(),
        usual.maxWaitersPerEntity(),
        usual.maxWaiters(),
        usual.maxLocks(),
        usual.maxTurnPatches(),
        usual.tokenBlock(),
        usual.roundMicros(),
        usual.receiptMillis(),
        usual.idempotencyKeyMillis(),
        usual.deliveryMillis(),
        usual.shelveMillis(),
        usual.minCatchUpRate(),
        usual.maxCatchUpRate(),
        usual.backlogBudgetBytes(),
        snapshotBytes);
  }
}
