package io.fencepost.node.replication;

import com.alipay.sofa.jraft.storage.SnapshotThrottle;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's replicas, and the one port on which they talk to their peers. */
public final class Replication implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);
  private static final long TICK_MS = 100;
  private static final Duration HAND_OVER_WAIT = Duration.ofSeconds(2);

  private volatile Charter charter;
  private final String self;
  private final Map<String, Replica> replicasByGroup = new ConcurrentHashMap<>();
  private final SnapshotThrottle throttle = Engine.newSnapshotThrottle();
  private final ScheduledExecutorService ticker =
      Executors.newScheduledThreadPool(
          2,
          new ThreadFactoryBuilder().setNameFormat("replication-tick-%d").setDaemon(true).build());
  private final PeerServer server;

  private Replication(Charter charter, Member self, String listenHost) {
    this.charter = charter;
    this.self = self.getName();
    this.server = new PeerServer(Group.peerOf(self).getEndpoint(), listenHost, this::answer);
  }

  /**
   * Listens on that host, at the port of the member's replication address.
   *
   * @throws UncheckedIOException if the port is in use
   */
  public static Replication start(Charter charter, Member self, String listenHost) {
    Engine.prepareProcess();
    return new Replication(charter, self, listenHost);
  }

  /** Makes the next start rebuild the replica in that folder from its peers. Call it, then halt. */
  public static void markDamaged(Path folder) {
    new ReplicaFolder(folder).markDamaged();
  }

  /**
   * Starts this node's replica of a shard. The listener's state must be empty, and must be empty
   * again if its {@code loadSnapshot} throws. It may hear from the replica before this returns.
   *
   * @param folder the replica's alone; if damaged, it is renamed to end in {@code .damaged}
   * @param founding true only on the start that founds the cluster
   * @throws UncheckedIOException if the disk fails, or a shard's only replica is lost or damaged
   */
  public ReplicatedLog open(
      ShardLayout layout, Path folder, boolean founding, LogListener listener) {
    Group group = new Group(charter, layout, self);
    try {
      Replica replica = openOrRebuild(group, new ReplicaFolder(folder), founding, listener);
      replicasByGroup.put(group.id(), replica);
      ticker.scheduleWithFixedDelay(replica::tick, 0, TICK_MS, TimeUnit.MILLISECONDS);
      return replica;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot open shard %d in %s: %s".formatted(layout.getId(), folder, e.getMessage()), e);
    }
  }

  /** Takes addresses, whom to ask and who should lead from the charter, unless it is older. */
  public synchronized void adopt(Charter newer) {
    if (newer.getVersion() >= charter.getVersion()) {
      charter = newer;
    }
  }

  /**
   * Adds a listener that hears, again and again, of each group whose members count on a replica
   * here that is not open. The group's owner must {@link #open} it, with a layout that may hold
   * only the id: until then, they wait. Every listener hears of every group, on a thread that may
   * wait.
   */
  public void whenWanted(IntConsumer listener) {}

  /**
   * Call it at a start for each group that has a folder. Says whether it holds a replica, to be
   * opened. If not, any tombstone in it answers from now on, and the owner's state is void.
   */
  public boolean recover(int group, Path folder) {
    return Files.exists(new ReplicaFolder(folder).log());
  }

  /** Whether this node has a replica or a tombstone of the group. */
  public boolean knows(int group, Path folder) {
    return Files.exists(new ReplicaFolder(folder).log());
  }

  /**
   * Founds this node's replica of a split's child, and returns once that is durable. Call it while
   * replaying the record, if that lists this node and it {@link #knows} nothing of the child.
   *
   * @param child has its state already. It is asked for one snapshot, which this call waits for,
   *     and is not made to load that.
   */
  public ReplicatedLog foundChild(
      ReplicatedLog parent, long recordIndex, Split split, Path folder, LogListener child) {
    throw new UnsupportedOperationException("Shards cannot split yet.");
  }

  private Replica openOrRebuild(
      Group group, ReplicaFolder folder, boolean founding, LogListener listener)
      throws IOException {
    boolean alone = group.others().isEmpty();
    folder.create();
    if (founding) {
      folder.markFounder();
    } else if (alone && !folder.isFounder() && !Files.exists(folder.vote())) {
      throw new IOException(
          "It is empty, and has no other replica. Mount its disk, or put a copy of its data folder in its place.");
    }
    try {
      return new Replica(group, folder, listener, throttle, null);
    } catch (DamagedDataException damage) {
      if (alone) {
        throw new IOException(
            "It is damaged ("
                + damage.getMessage()
                + "), and has no other replica. Only a copy of its data folder can replace it.",
            damage);
      }
      Mark markBeforeLoss = ReplicaStorage.lastMarkIn(folder);
      Path aside = folder.moveAside();
      LOG.error(
          "Shard {} is damaged, and rebuilds from its peers. Its files are now in {}",
          group.shard(),
          aside,
          damage);
      return new Replica(group, folder, listener, throttle, markBeforeLoss);
    }
  }

  private Optional<ReplicaMark> answer(ReplicaCall call) {
    return Optional.ofNullable(replicasByGroup.get(call.getGroup()))
        .flatMap(replica -> replica.answer(call));
  }

  /**
   * Lets the waiting replicas go on with the marks heard so far, which can lose updates, and
   * returns their shards. One that has heard of nothing but empty disks keeps waiting.
   *
   * @param unprepared the nodes that have not been told to skip tokens
   */
  public List<Integer> overrideGuard(List<String> unprepared) {
    List<Integer> shards = new ArrayList<>();
    for (Replica replica : replicasByGroup.values()) {
      if (replica.overrideGuard(unprepared)) {
        LOG.warn(
            "Shard {} goes on without what its silent or emptied replicas held, as an operator asked",
            replica.shard());
        shards.add(replica.shard());
      }
    }
    return shards.stream().sorted().toList();
  }

  /** Before a planned stop: hands all leadership to other nodes, and waits briefly for them. */
  public void handOver() {
    List<Replica> handing = new ArrayList<>();
    for (Replica replica : replicasByGroup.values()) {
      if (replica.leave()) {
        handing.add(replica);
      }
    }
    long startNanos = System.nanoTime();
    while (!handing.stream().allMatch(Replica::follows)
        && System.nanoTime() - startNanos < HAND_OVER_WAIT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(10));
    }
  }

  /** Listeners must keep taking entries until this returns. It does not hand over. */
  @Override
  public synchronized void close() {
    if (ticker.isShutdown()) {
      return;
    }
    MoreExecutors.shutdownAndAwaitTermination(ticker, Duration.ofSeconds(10));
    List<Replica> replicas = List.copyOf(replicasByGroup.values());
    replicasByGroup.clear();
    replicas.forEach(Replica::close);
    server.close();
  }
}
