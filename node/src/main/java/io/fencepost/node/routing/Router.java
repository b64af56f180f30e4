package io.fencepost.node.routing;

import com.linecorp.armeria.client.UnprocessedRequestException;
import io.fencepost.core.request.Caller;
import io.fencepost.core.state.Formats;
import io.fencepost.node.audit.AccessLog;
import io.fencepost.node.shard.Shards;
import io.fencepost.node.traffic.Sampler;
import io.fencepost.protocol.AdminGrpc;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribePlacementRequest;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.NodeHealth;
import io.fencepost.protocol.NodeReport;
import io.fencepost.protocol.PlacementGrpc;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.ReportRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.wire.RequestForms;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/** A member's ways to the shards: its own directly, and all others through their leaders. */
public final class Router implements AutoCloseable {
  private final Member self;
  private final Peers peers;
  private final Directory directory;
  private final WriteIds writeIds;
  private final Sampler sampler;
  private final PassedOnLocks passedOnLocks;
  private volatile Shards shards;
  private volatile AccessLog accessLog = AccessLog.NONE;

  private Router(Charter charter, Member self, Shards shards, Peers peers, Sampler sampler) {
    this.self = self;
    this.sampler = sampler;
    this.shards = shards;
    this.peers = peers;
    this.passedOnLocks =
        new PassedOnLocks(release -> submit(release, self.getName(), AnswerRoom.ENDLESS));
    this.directory = new Directory(charter, self, () -> this.shards.leaders(), peers);
    this.writeIds =
        new WriteIds(
            entity -> directory.view().ownerOf(KeyHash.of(entity)).getFrom(),
            this::guessLogTimeMillis);
  }

  public static Router start(
      Charter charter, Member self, Shards shards, Peers peers, Sampler sampler) {
    Router router = new Router(charter, self, shards, peers, sampler);
    router.directory.whenHealthChanges(shards.health()::hear);
    router.directory.whenPeerAnswers(shards.health()::dateNewsOf);
    router.directory.watch(() -> router.passedOnLocks.reach(router.directory.view().reachable()));
    router.directory.start();
    return router;
  }

  private long guessLogTimeMillis(String entity) {
    Map<Integer, Long> times = shards.logTimesMillis();
    long ofAnyShard = times.values().stream().findAny().orElse(0L);
    return times.getOrDefault(ownerOf(KeyHash.of(entity)).getShard(), ofAnyShard);
  }

  public Charter charter() {
    return directory.charter();
  }

  /** Goes by this charter from now on, unless it has a newer one. Any thread may call. */
  public void adopt(Charter charter) {
    directory.adopt(charter);
  }

  /**
   * The listener is told of the present charter, and then of each newer one that a peer has, on the
   * thread that watches the peers.
   */
  public void whenNewerCharter(Consumer<Charter> listener) {
    directory.whenNewerCharter(listener);
  }

  /** The listener gets a map without charter or leaders, as news for clients. */
  public void whenMembersChange(Consumer<ClusterMap> listener) {
    directory.whenMembersChange(charter -> listener.accept(briefMap(charter).build()));
  }

  public ClusterMap describe(DescribeRequest request) {
    Charter charter = charter();
    ClusterMap.Builder map = briefMap(charter);
    if (!request.hasKnownVersion()
        || Long.compareUnsigned(request.getKnownVersion(), charter.getVersion()) < 0) {
      map.setCharter(charter);
    }
    Map<Integer, ShardLeader> leaders = new TreeMap<>();
    if (!request.getOwnLeaders()) {
      leaders.putAll(directory.view().leaders());
    }
    for (ShardLeader claim : shards.leaders()) {
      if (!request.getOwnLeaders() || claim.getNode().equals(self.getName())) {
        leaders.merge(claim.getShard(), claim, (a, b) -> a.getTerm() > b.getTerm() ? a : b);
      }
    }
    if (request.getOwnLeaders()) {
      map.setHealth(shards.health().own());
    } else {
      map.putAllLogTimesMs(shards.logTimesMillis());
    }
    return map.addAllLeaders(leaders.values()).setFormat(Formats.NEWEST).build();
  }

  private static ClusterMap.Builder briefMap(Charter charter) {
    return ClusterMap.newBuilder()
        .setClusterId(charter.getClusterId())
        .setFoundingId(charter.getFoundingId())
        .setLateFoundingId(charter.getLateFoundingId())
        .setCharterVersion(charter.getVersion());
  }

  /** Call it before any caller can reach this. */
  public void logTo(AccessLog log) {
    accessLog = log;
  }

  public Shards shards() {
    return shards;
  }

  /** The node's replicas have opened anew. */
  public void replaceShards(Shards reopened) {
    shards = reopened;
  }

  /** Only ever a hint. */
  public Optional<String> leaderOf(int shard) {
    return Optional.ofNullable(directory.view().leaders().get(shard)).map(ShardLeader::getNode);
  }

  /** The shard that has the hash. It names no node if no leader is known. Only ever a hint. */
  public ShardLeader ownerOf(long hash) {
    return directory.view().ownerOf(hash);
  }

  /** The same for every shard. */
  public List<ShardLeader> owners() {
    View view = directory.view();
    return view.shardsByFirstHash().keySet().stream().map(view::ownerOf).toList();
  }

  /** The updates that this node has lately saved, by the shard's id. */
  public Map<Integer, Long> savedByShard() {
    return sampler.savedByShard(entity -> ownerOf(KeyHash.of(entity)).getShard());
  }

  /** Whether that member has answered lately. */
  public boolean reaches(String node) {
    return directory.view().reachable().contains(node);
  }

  /** What that member says of itself. It is empty if the member is silent. */
  public NodeHealth healthOf(String node) {
    return shards.health().of(node).orElse(NodeHealth.getDefaultInstance());
  }

  /** The shards for which this node can reach no leader. */
  public List<Integer> leaderlessShards() {
    View view = directory.view();
    return view.shardsByFirstHash().values().stream()
        .filter(shard -> !view.leaders().containsKey(shard))
        .toList();
  }

  /**
   * Takes the request to its leader, wherever that is. A failure other than OUTCOME_UNKNOWN means
   * that no copy sent from here was or will be saved. Cancelling the future drops the request.
   *
   * @param loop the single thread that does the work, and on which this must be called
   */
  public CompletableFuture<Response> relay(
      Request request, String callerName, AnswerRoom room, ScheduledExecutorService loop) {
    Relay.Sender sender =
        (node, copy, timeout) ->
            node.equals(self.getName())
                ? submitCopy(copy, callerName, room)
                    .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                : forward(node, passedOn(copy, callerName), room, timeout);
    return new Relay(new Copies(request, writeIds), request.getEntity(), directory, sender, loop)
        .start();
  }

  /**
   * Takes one copy to the member that it names, or else to this node's own shards. Nothing is tried
   * again, since only the sender knows of the other copies. The future fails if the copy is lost.
   */
  public CompletableFuture<Response> submitOrPassOn(
      Request request, String callerName, AnswerRoom room) {
    String node = request.getPassOnTo();
    if (node.equals(self.getName()) || !reaches(node)) {
      return submitCopy(request, callerName, room);
    }
    Request copy = passedOn(request.toBuilder().clearPassOnTo().build(), callerName);
    return forward(node, copy, room, Relay.ANSWER_TIMEOUT.plusMillis(Limits.MAX_WAIT_MILLIS));
  }

  private CompletableFuture<Response> submitCopy(Request copy, String callerName, AnswerRoom room) {
    if (copy.hasCancel()) {
      passedOnLocks.withdraw(copy.getId());
      return CompletableFuture.completedFuture(Response.getDefaultInstance());
    }
    CompletableFuture<Response> answer = submit(copy, callerName, room);
    if (!copy.getPassedOnFor().isEmpty()) {
      passedOnLocks.track(copy, answer);
    }
    return answer;
  }

  private Request passedOn(Request request, String callerName) {
    if (!request.hasLock() && !request.hasCancel()) {
      return request;
    }
    String earlier = request.getPassedOnFor();
    return request.toBuilder()
        .setPassedOnFor(earlier.isEmpty() ? callerName : earlier + " via " + callerName)
        .setPassedOnBy(self.getName())
        .build();
  }

  private CompletableFuture<Response> forward(
      String node, Request request, AnswerRoom room, Duration timeout) {
    CompletableFuture<Response> whole =
        call(
            node,
            CoordinatorGrpc.getCallMethod(),
            RequestForms.toSend(request.toBuilder()).build(),
            timeout);
    Consumer<Request> leader = release -> forward(node, release, AnswerRoom.ENDLESS, timeout);
    CompletableFuture<Response> fitted =
        whole.thenApply(answer -> room.fit(request.getEntity(), answer, leader));
    fitted.whenComplete((answer, failure) -> whole.cancel(false));
    return fitted;
  }

  /** Hands the request to this node's own shards. */
  public void submit(Request request, Caller caller) {
    shards.submit(
        request, new Hinted(accessLog.around(request, caller), request.getEntity(), directory));
  }

  /** Hands the request to this node's own shards. Cancelling the future drops a waiting request. */
  public CompletableFuture<Response> submit(Request request, String callerName, AnswerRoom room) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    SingleCall call = singleCall(request.getEntity(), callerName, room, answer);
    Sampler.Sample sample = sampler.pick(request);
    if (sample != null) {
      answer.thenAccept(sample::answered);
    }
    submit(request, call);
    if (request.hasLock()) {
      answer.whenComplete(
          (response, failure) -> {
            if (failure != null) {
              submit(request.toBuilder().setCancel(Cancel.getDefaultInstance()).build(), call);
            }
          });
    }
    return answer;
  }

  private SingleCall singleCall(
      String entity, String callerName, AnswerRoom room, CompletableFuture<Response> heard) {
    Consumer<Request> leader = release -> submit(release, callerName, AnswerRoom.ENDLESS);
    return new SingleCall(
        callerName,
        answer -> room.fit(entity, answer, leader),
        heard,
        grant -> leader.accept(PassedOnLocks.releaseOf(entity, grant)));
  }

  /** Fails at once for a node that is known to be silent, so that nobody waits for it. */
  public CompletableFuture<NodeReport> reportOf(String node, Duration timeout) {
    if (!directory.view().reachable().contains(node)) {
      return CompletableFuture.failedFuture(new IllegalStateException(node + " is silent"));
    }
    return call(node, AdminGrpc.getReportMethod(), ReportRequest.getDefaultInstance(), timeout);
  }

  /** Fails while the placement group has no leader. */
  public CompletableFuture<PlacementView> placementView(Duration timeout) {
    return peers.call(
        self.getAddress(),
        PlacementGrpc.getDescribeMethod(),
        DescribePlacementRequest.getDefaultInstance(),
        timeout);
  }

  /** One call to a member, which may be this one. It fails if there is no such member. */
  public <Q, A> CompletableFuture<A> call(
      String node, MethodDescriptor<Q, A> method, Q question, Duration timeout) {
    for (Member member : charter().getMembersList()) {
      if (member.getName().equals(node)) {
        return peers.call(member.getAddress(), method, question, timeout);
      }
    }
    return CompletableFuture.failedFuture(
        UnprocessedRequestException.of(new IllegalStateException(node + " has been removed")));
  }

  @Override
  public void close() {
    directory.close();
  }
}
