package io.fencepost.node.routing;

import com.google.common.collect.ImmutableSortedMap;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeHealth;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Which nodes answer, and which of them lead, found by asking each in turn. Only ever a hint: it
 * decides where a request goes and when to stop waiting, never how the request ended.
 *
 * <p>An answer holds the node's own claims, and the charter only if that is newer than the one
 * here.
 */
final class Directory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Directory.class);
  private static final long SHORTEST_INTERVAL_MILLIS = 200;

  /** So a node asks about a hundred questions a second at most, however large the cluster is. */
  private static final long INTERVAL_MILLIS_PER_MEMBER = 10;

  private static final Duration SILENCE = Duration.ofMillis(1500);

  /** The next question waits for the last to end, so that must not rest on the transport alone. */
  private static final Duration LOST_CALL = Duration.ofSeconds(10);

  private static final int FAILURES_WORTH_A_WARNING = 60;

  /** A member that has failed every question for this long may be well, and the way to it stuck. */
  private static final Duration UNTIL_STARTING_AFRESH = Duration.ofSeconds(5);

  private final Member self;
  private final Supplier<List<ShardLeader>> localLeaders;
  private final Peers peers;
  private final Set<Runnable> watchers = ConcurrentHashMap.newKeySet();
  private final Set<ShardLeader> hintsToCheck = ConcurrentHashMap.newKeySet();
  private final ScheduledExecutorService thread =
      new ScheduledThreadPoolExecutor(
          1,
          new ThreadFactoryBuilder().setNameFormat("directory").setDaemon(true).build(),
          new ThreadPoolExecutor.DiscardPolicy());

  // Only the directory's thread touches these three.
  private final Map<String, NodeHealth> healths = new HashMap<>();
  private final Map<String, Inquiry> inquiries = new HashMap<>();
  private final Map<Long, Integer> shardsByFirstHash = new TreeMap<>();

  private volatile Charter charter;
  private volatile View view;
  private volatile Map<String, NodeHealth> healthByPeer = Map.of();
  private volatile Consumer<Charter> onNewerCharter = newer -> {};
  private volatile Consumer<Charter> onOtherMembers = newer -> {};
  private volatile Consumer<Map<String, NodeHealth>> onOtherHealth = nodes -> {};
  private volatile ObjLongConsumer<String> onAnswer = (node, askedNanos) -> {};

  Directory(Charter charter, Member self, Supplier<List<ShardLeader>> localLeaders, Peers peers) {
    this.charter = charter;
    this.self = self;
    this.localLeaders = localLeaders;
    this.peers = peers;
    peers.expect(charter);
    learnShards(charter);
    view = new View(Set.of(), Map.of(), ImmutableSortedMap.copyOf(shardsByFirstHash));
  }

  void start() {
    thread.execute(this::followCharter);
  }

  Charter charter() {
    return charter;
  }

  /** Returns whether it was news. */
  synchronized boolean adopt(Charter newer) {
    Charter older = charter;
    if (!Histories.follows(newer, older)) {
      return false;
    }
    peers.expect(newer);
    charter = newer;
    thread.execute(this::followCharter);
    if (!newer.getMembersList().equals(older.getMembersList())) {
      thread.execute(() -> onOtherMembers.accept(newer));
    }
    return true;
  }

  /** The listener first gets the present charter, which may have come from a peer already. */
  void whenNewerCharter(Consumer<Charter> listener) {
    onNewerCharter = listener;
    thread.execute(() -> listener.accept(charter));
  }

  void whenMembersChange(Consumer<Charter> listener) {
    onOtherMembers = listener;
  }

  /** The listener gets what each peer says of itself. One that is silent is not among them. */
  void whenHealthChanges(Consumer<Map<String, NodeHealth>> listener) {
    onOtherHealth = listener;
  }

  /** The listener gets a peer's name and when it was asked, once its health has been passed on. */
  void whenPeerAnswers(ObjLongConsumer<String> listener) {
    onAnswer = listener;
  }

  View view() {
    return view;
  }

  /** That node itself if it answers, and otherwise a peer that says that it reaches it. */
  Optional<String> firstHopTo(String node) {
    return view.reachable().contains(node)
        ? Optional.of(node)
        : healthByPeer.entrySet().stream()
            .filter(peer -> peer.getValue().getReachesList().contains(node))
            .map(Map.Entry::getKey)
            .findAny();
  }

  /** Takes up the shard that the hint names, and asks its leader now rather than in its turn. */
  void check(ShardLeader hint) {
    if (hintsToCheck.add(hint)) {
      thread.execute(
          () -> {
            hintsToCheck.remove(hint);
            if (shardsByFirstHash.putIfAbsent(hint.getFrom(), hint.getShard()) == null) {
              publish();
            }
            Inquiry inquiry = inquiries.get(hint.getNode());
            if (inquiry != null) {
              inquiry.hurry();
            }
          });
    }
  }

  /** The watcher is run after each change of the view, and must not block. */
  void watch(Runnable watcher) {
    watchers.add(watcher);
  }

  void unwatch(Runnable watcher) {
    watchers.remove(watcher);
  }

  private void followCharter() {
    Charter present = charter;
    learnShards(present);
    inquiries.values().removeIf(inquiry -> !present.getMembersList().contains(inquiry.member));
    for (Member member : present.getMembersList()) {
      if (!inquiries.containsKey(member.getName())) {
        Inquiry inquiry = new Inquiry(member);
        inquiries.put(member.getName(), inquiry);
        inquiry.ask();
      }
    }
    publish();
  }

  private void learnShards(Charter from) {
    from.getShardsList().forEach(it -> shardsByFirstHash.put(it.getRange().getFrom(), it.getId()));
  }

  private void publish() {
    Map<String, List<ShardLeader>> claims = new HashMap<>();
    inquiries.forEach(
        (node, inquiry) -> {
          if (inquiry.claims != null) {
            claims.put(node, inquiry.claims);
          }
        });
    Map<Integer, ShardLeader> leaders = new HashMap<>();
    for (List<ShardLeader> ofNode : claims.values()) {
      for (ShardLeader claim : ofNode) {
        shardsByFirstHash.putIfAbsent(claim.getFrom(), claim.getShard());
        leaders.merge(claim.getShard(), claim, (a, b) -> a.getTerm() >= b.getTerm() ? a : b);
      }
    }
    shardsByFirstHash.values().removeIf(shard -> Charters.hasForgotten(charter, shard));
    View next =
        new View(
            Set.copyOf(claims.keySet()),
            Map.copyOf(leaders),
            ImmutableSortedMap.copyOf(shardsByFirstHash));
    if (!next.equals(view)) {
      view = next;
      watchers.forEach(Runnable::run);
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
  }

  /** The questions to one member, of which one at a time is out. */
  private final class Inquiry {
    private final Member member;
    private @Nullable Future<?> nextQuestion;
    private long failuresInARow;
    private long askedNanos;
    private long answeredOrAfreshNanos = System.nanoTime();

    /** What the node says that it leads, or null while it is silent. */
    private @Nullable List<ShardLeader> claims;

    Inquiry(Member member) {
      this.member = member;
    }

    void hurry() {
      if (claims != null && nextQuestion != null && nextQuestion.cancel(false)) {
        ask();
      }
    }

    void ask() {
      nextQuestion = null;
      if (!equals(inquiries.get(member.getName()))) {
        noteHealth(null);
        return;
      }
      orAskAgain(this::sendQuestion);
    }

    /** The executor would swallow an exception, and this member would never be asked again. */
    private void orAskAgain(Runnable work) {
      try {
        work.run();
      } catch (RuntimeException failed) {
        LOG.warn("Could not ask {} which shards it leads", member.getName(), failed);
        if (nextQuestion == null) {
          heard(null);
        }
      }
    }

    private void sendQuestion() {
      if (member.getName().equals(self.getName())) {
        heard(localLeaders.get());
        return;
      }
      if (claims == null
          && System.nanoTime() - answeredOrAfreshNanos > UNTIL_STARTING_AFRESH.toNanos()) {
        answeredOrAfreshNanos = System.nanoTime();
        peers.startAfresh(member.getAddress());
      }
      DescribeRequest question =
          DescribeRequest.newBuilder()
              .setKnownVersion(charter.getVersion())
              .setOwnLeaders(true)
              .build();
      askedNanos = System.nanoTime();
      peers
          .probe(member.getAddress(), CoordinatorGrpc.getDescribeMethod(), question, SILENCE)
          .orTimeout(LOST_CALL.toMillis(), TimeUnit.MILLISECONDS)
          .whenCompleteAsync((map, failure) -> orAskAgain(() -> ended(map, failure)), thread);
    }

    private void ended(@Nullable ClusterMap map, @Nullable Throwable failure) {
      failuresInARow = failure == null ? 0 : failuresInARow + 1;
      if (failure instanceof TimeoutException || failuresInARow == FAILURES_WORTH_A_WARNING) {
        LOG.warn("{} does not answer: {}", member.getName(), String.valueOf(failure));
      }
      answered(map);
    }

    /** A node of another cluster, or one that cannot be a peer, is as good as silent. */
    private void answered(@Nullable ClusterMap map) {
      if (map == null
          || map.getFormat() < Formats.OLDEST_PEER
          || !Charters.isSameFounding(foundingOf(map), charter)) {
        noteHealth(null);
        heard(null);
        return;
      }
      answeredOrAfreshNanos = System.nanoTime();
      noteHealth(map.getHealth());
      onAnswer.accept(member.getName(), askedNanos);
      heard(map.getLeadersList());
      if (map.hasCharter() && adopt(map.getCharter())) {
        onNewerCharter.accept(map.getCharter());
      }
    }

    private void noteHealth(@Nullable NodeHealth health) {
      String node = member.getName();
      if (!Objects.equals(
          health, health == null ? healths.remove(node) : healths.put(node, health))) {
        healthByPeer = Map.copyOf(healths);
        onOtherHealth.accept(healthByPeer);
      }
    }

    private void heard(@Nullable List<ShardLeader> leaders) {
      List<ShardLeader> before = claims;
      claims =
          leaders == null
              ? null
              : leaders.stream().filter(it -> it.getNode().equals(member.getName())).toList();
      long pauseMillis =
          Math.max(SHORTEST_INTERVAL_MILLIS, INTERVAL_MILLIS_PER_MEMBER * inquiries.size());
      nextQuestion = thread.schedule(this::ask, pauseMillis, TimeUnit.MILLISECONDS);
      if (!Objects.equals(before, claims)) {
        publish();
      }
    }

    private static Charter foundingOf(ClusterMap map) {
      return map.hasCharter()
          ? map.getCharter()
          : Charter.newBuilder()
              .setClusterId(map.getClusterId())
              .setFoundingId(map.getFoundingId())
              .build();
    }
  }
}
