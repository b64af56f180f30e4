package io.fencepost.node.replication;

import static com.google.common.base.Preconditions.checkState;

import com.alipay.sofa.jraft.util.Endpoint;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.alipay.sofa.jraft.util.Utils;
import com.google.common.util.concurrent.MoreExecutors;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.disk.Notes;
import io.fencepost.node.health.Health;
import io.fencepost.node.log.LogListener;
import io.fencepost.node.log.Logs;
import io.fencepost.node.log.ReplicatedLog;
import io.fencepost.node.log.Wanted;
import io.fencepost.node.loop.Lane;
import io.fencepost.node.loop.ThreadLane;
import io.fencepost.node.replication.Replica.Start;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.OverrideGuardResponse;
import io.fencepost.protocol.ReplicaCall;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.Split;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's replicas, and the one port on which they talk to their peers. */
public final class Replication implements Logs {
  static {
    // Every use of JRaft begins in this class, and even the check of an address loads its settings.
    Engine.prepareProcess();
  }

  private static final Logger LOG = LoggerFactory.getLogger(Replication.class);
  private static final long TICK_MS = 100;
  private static final Duration HAND_OVER_WAIT = Duration.ofSeconds(2);
  private static final Duration OVERRIDE_WAIT = Duration.ofSeconds(2);

  private static final String AFTER_A_RESTORE =
      " On a copy, run `fencepost nodes override-guard --yes` before any client connects, so that tokens leap.";

  private final Roster roster;
  private final Member self;
  private final ConnectionPolicy policy;
  private final Health health;
  private final Notes notes;
  private final HeldGroups heldGroups;
  private final EchoBeats echoes;
  private final Map<String, Replica> replicasByGroup = new ConcurrentHashMap<>();
  private final Map<String, ReplicaMark> tombstonesByGroup = new ConcurrentHashMap<>();
  private final RateLimiter copyLimit = CopyPace.newLimit();

  /** Deletes replicas and tells their owners, both of which may take long. */
  private final ExecutorService chores =
      Executors.newSingleThreadExecutor(new NamedThreadFactory("replication-chore-", true));

  private final Wanted wanted = new Wanted(chores);
  private final ScheduledExecutorService ticker =
      Executors.newScheduledThreadPool(
          2,
          new ThreadFactoryBuilder().setNameFormat("replication-tick-%d").setDaemon(true).build());
  private final PeerServer server;

  private Replication(
      Charter charter,
      Member self,
      String listenHost,
      ConnectionPolicy policy,
      Health health,
      Optional<Path> noteFolder) {
    this.policy = policy;
    this.health = health;
    health.condition().watchOnlyForCuts();
    this.roster = new Roster(charter);
    this.self = self;
    notes = Notes.open(noteFolder, roster.fingerprintOf(Roster.addressOf(self)));
    heldGroups = new HeldGroups(notes);
    health.latch().whenTripped(notes::vouchForNothing);
    echoes = new EchoBeats(roster, Roster.addressOf(self), notes, health.latch());
    Endpoint address = Group.peer(Roster.addressOf(self)).getEndpoint();
    this.server =
        new PeerServer(
            address, listenHost, policy.tls(), this::answer, this::wantUnlessOpen, echoes);
  }

  /**
   * Listens on that host, at the port of the member's replication address.
   *
   * @param noteFolder in memory, and this node's alone. Without one, every start is guarded.
   * @throws UncheckedIOException if the port is in use
   */
  public static Replication start(
      Charter charter,
      Member self,
      String listenHost,
      ConnectionPolicy policy,
      Health health,
      Optional<Path> noteFolder) {
    return new Replication(charter, self, listenHost, policy, health, noteFolder);
  }

  /** Whether a replica can start at that address, and be known to the others by it. */
  public static boolean canUse(String address) {
    return Roster.parse(address).filter(peer -> !peer.getIp().equals(Utils.IP_ANY)).isPresent();
  }

  @Override
  public Lane laneFor(int group) {
    return new ThreadLane(group, health.watchdog());
  }

  @Override
  public void markNeverHeld(int group, Path folder) throws IOException {
    ReplicaFolder files = new ReplicaFolder(folder);
    ReplicaFolder draft = files.newDraft();
    draft.markFounder(List.of());
    files.replaceBy(draft);
  }

  @Override
  public ReplicatedLog open(
      ShardLayout layout, Path folder, boolean founding, LogListener listener) {
    Group group = new Group(roster, layout, self);
    try {
      return run(
          group,
          openOrRebuild(group, unopened(group, folder), founding, listener),
          folder,
          listener);
    } catch (IOException e) {
      throw cannotOpen(layout.getId(), folder, e);
    }
  }

  @Override
  public void adopt(Charter newer) {
    roster.adopt(newer);
  }

  @Override
  public boolean wantsConfirmedCharter() {
    return !heldGroups.isBegun();
  }

  @Override
  public void charterConfirmed(Charter charter) {
    heldGroups.beginAbove(Charters.highestShardId(charter));
  }

  @Override
  public void whenWanted(IntConsumer listener) {
    wanted.tell(listener);
  }

  @Override
  public boolean recover(int group, Path folder) {
    ReplicaFolder files = new ReplicaFolder(folder);
    try {
      if (!replicasByGroup.containsKey(roster.idOf(group))) {
        Tombstone.finishDeletion(files)
            .ifPresent(mark -> tombstonesByGroup.put(roster.idOf(group), mark));
      }
      return files.holdsReplica();
    } catch (IOException e) {
      throw cannotOpen(group, folder, e);
    }
  }

  @Override
  public boolean knows(int group, Path folder) {
    ReplicaFolder files = new ReplicaFolder(folder);
    return replicasByGroup.containsKey(roster.idOf(group))
        || files.holdsReplica()
        || Files.exists(files.tombstone());
  }

  @Override
  public ReplicatedLog foundChild(
      ReplicatedLog parent, long recordIndex, Split split, Path folder, LogListener child) {
    checkState(!knows(split.getChild(), folder), "Rule never_found_over_a_replica is broken.");
    Child.Parent inherited = ((Replica) parent).asParentAt(recordIndex);
    Group group = new Group(roster, ShardLayout.newBuilder().setId(split.getChild()).build(), self);
    ReplicaFolder files = new ReplicaFolder(folder, health.latch());
    try {
      Child.found(files, split, inherited, child);
      Replica replica =
          start(group, files, child, new Start(null, true, inherited.mayHaveFounded(), false));
      if (inherited.leads()) {
        replica.standOnceOthersAreFounded();
      }
      return run(group, replica, folder, child);
    } catch (IOException e) {
      throw cannotOpen(split.getChild(), folder, e);
    }
  }

  private static UncheckedIOException cannotOpen(int group, Path folder, IOException e) {
    return new UncheckedIOException(
        "Cannot open shard %d in %s: %s".formatted(group, folder, e.getMessage()), e);
  }

  private ReplicaFolder unopened(Group group, Path folder) {
    checkState(!replicasByGroup.containsKey(group.id()), "%s is open already.", group.id());
    recover(group.shard(), folder);
    return new ReplicaFolder(folder, health.latch());
  }

  private Replica start(Group group, ReplicaFolder folder, LogListener listener, Start start)
      throws IOException {
    // From here on only the replica can tell whether its tombstone still holds.
    tombstonesByGroup.remove(group.id());
    return new Replica(
        group,
        folder,
        new ReplicaNote(notes, heldGroups, group.shard()),
        listener,
        copyLimit,
        ticker,
        health,
        start);
  }

  private Replica run(Group group, Replica replica, Path folder, LogListener listener) {
    replica.connectOnlyTo(policy.hosts(), policy.tls(), echoes);
    replicasByGroup.put(group.id(), replica);
    server.makeRoomFor(replicasByGroup.size());
    ticker.execute(
        () -> tick(replica, removal -> remove(group, replica, removal, folder, listener)));
    return replica;
  }

  private void tick(Replica replica, Consumer<Removal> remove) {
    replica.tick();
    Optional<Removal> removal = replica.removal();
    try {
      if (removal.isPresent()) {
        chores.execute(() -> unlessDiskFails(() -> remove.accept(removal.get())));
      } else {
        ticker.schedule(() -> tick(replica, remove), TICK_MS, TimeUnit.MILLISECONDS);
      }
    } catch (RejectedExecutionException closing) {
      LOG.debug("Shard {} is closing", replica.shard(), closing);
    }
  }

  /** The next opening takes up a deletion that was cut short. */
  private void unlessDiskFails(Runnable deletion) {
    try {
      deletion.run();
    } catch (RuntimeException e) {
      if (!health.latch().absorbs("Could not delete a removed replica", e)) {
        throw e;
      }
    }
  }

  private void remove(
      Group group, Replica replica, Removal removal, Path folder, LogListener listener) {
    boolean deleted = replica.delete(removal);
    replicasByGroup.remove(group.id());
    if (deleted) {
      LOG.info("Shard {} has no replica on this node any more", group.shard());
      recover(group.shard(), folder);
    }
    listener.removed();
    if (!deleted) {
      wanted.announce(group.shard());
    }
  }

  private Replica openOrRebuild(
      Group group, ReplicaFolder folder, boolean founding, LogListener listener)
      throws IOException {
    boolean alone =
        group.wishedVoters().equals(List.of(group.self())) && !Files.exists(folder.tombstone());
    folder.create();
    Pardon.grantIfDue(folder, listener);
    if (founding) {
      folder.markFounder(group.wishedVoters());
    } else if (alone
        && !folder.isFounder()
        && !Files.exists(folder.vote())
        && !folder.holdsSnapshot()) {
      throw new IOException(
          "It is empty, and has no other replica. Mount its disk, or put a copy of its data folder in its place."
              + AFTER_A_RESTORE);
    }
    try {
      return start(group, folder, listener, founding ? Start.FOUNDING : Start.USUAL);
    } catch (DamagedDataException damage) {
      if (alone) {
        throw new IOException(
            "It is damaged ("
                + damage.getMessage()
                + "), and has no other replica. Only a copy of its data folder can replace it."
                + AFTER_A_RESTORE,
            damage);
      }
      Mark markBeforeLoss = ReplicaStorage.lastMarkIn(folder);
      Path aside = folder.moveAside();
      LOG.error(
          "Shard {} is damaged, and rebuilds from its peers. Its files are now in {}",
          group.shard(),
          aside,
          damage);
      return start(group, folder, listener, new Start(markBeforeLoss, false, true, false));
    }
  }

  /**
   * A node never says that it has nothing, since its owner may just not have opened it yet. It
   * opens a replica, which answers from the disk.
   */
  private Optional<ReplicaMark> answer(ReplicaCall call) {
    // Rule only_the_recipient_answers. JRaft's own messages name their recipient too.
    if (!call.getRecipient().isEmpty() && !call.getRecipient().equals(Roster.addressOf(self))) {
      return Optional.empty();
    }
    Replica replica = replicasByGroup.get(call.getGroup());
    if (replica != null) {
      return replica.answer(call);
    }
    // Rule absent_confirms_nothing.
    if (call.getPurpose() != ReplicaCall.Purpose.LEARN_MARK) {
      return Optional.empty();
    }
    Optional<ReplicaMark> tombstone = Optional.ofNullable(tombstonesByGroup.get(call.getGroup()));
    if (tombstone.isEmpty() && call.getNamed()) {
      wantUnlessOpen(call.getGroup());
    }
    return tombstone;
  }

  private void wantUnlessOpen(String groupId) {
    if (!replicasByGroup.containsKey(groupId)) {
      roster.groupWithId(groupId).ifPresent(wanted::again);
    }
  }

  @Override
  public OverrideGuardResponse overrideGuard(List<String> unprepared) {
    List<Overriding> overrides =
        replicasByGroup.values().stream()
            .sorted(Comparator.comparingInt(Replica::shard))
            .map(replica -> replica.beginOverride(unprepared))
            .toList();
    long startNanos = System.nanoTime();
    while (overrides.stream().filter(Overriding::ask).toList().size() < overrides.size()
        && System.nanoTime() - startNanos < OVERRIDE_WAIT.toNanos()) {
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(20));
    }
    OverrideGuardResponse.Builder response = OverrideGuardResponse.newBuilder();
    Set<String> unheard = new TreeSet<>();
    for (Overriding override : overrides) {
      List<String> missing = override.group().namesAt(override.unheard());
      unheard.addAll(missing);
      if (missing.isEmpty() && override.finish()) {
        LOG.warn(
            "Shard {} goes on without what its silent or emptied replicas held, as an operator asked",
            override.group().shard());
        response.addShards(override.group().shard());
      }
    }
    return response.addAllUnheard(unheard).build();
  }

  @Override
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

  @Override
  public synchronized void close() {
    if (ticker.isShutdown()) {
      return;
    }
    MoreExecutors.shutdownAndAwaitTermination(ticker, Duration.ofSeconds(10));
    MoreExecutors.shutdownAndAwaitTermination(chores, Duration.ofSeconds(30));
    List<Replica> replicas = List.copyOf(replicasByGroup.values());
    replicasByGroup.clear();
    replicas.forEach(Replica::close);
    server.close();
  }
}
