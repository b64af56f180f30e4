package io.fencepost.client;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLeader;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The way to one shard's leader.
 *
 * <p>While no leader can be trusted, calls wait here and cost the cluster nothing: a single timer
 * probes, however many calls wait. The probe is a read, because only a confirmed leader answers
 * one, and it does so at once. Any other node names the leader that it knows, so a route need not
 * know where the replicas are, and does not care when they move.
 *
 * <p>After an outage, a node may be elected long before it has replayed its log. All that has piled
 * up would only delay it, so the calls then leave only once a probe has been served.
 */
final class Route {
  /** An election is over sooner. */
  static final long OUTAGE_NANOS = TimeUnit.SECONDS.toNanos(2);

  private static final long RECOVERY_NANOS = TimeUnit.SECONDS.toNanos(30);

  /** A probe costs as much as a call, so it would spare the node little of fewer. */
  static final int LEAST_CALLS_TO_SPARE = 3;

  private final ShardRouter router;
  private final LogClock clock;
  private final Set<RetryingRequest> waiting = new LinkedHashSet<>();
  private final Set<RetryingRequest> atLeader = new LinkedHashSet<>();
  private final Set<Link> beingProbed = new HashSet<>();
  private final Backoff backoff = new Backoff();
  private final Timers.Timer nextProbe;
  private @Nullable Link leader;
  private boolean trusted;
  private boolean probedClaimantLast;
  private long waitingSinceNanos;
  private long recoversUntilNanos;

  /** The node that is said to lead in the highest term. It may not be a known member yet. */
  private String claimant = "";

  private long term;

  Route(ShardRouter router, LogClock clock) {
    this.router = router;
    this.clock = clock;
    recoversUntilNanos = router.timers().nanos();
    nextProbe = router.timers().create(this::probe);
  }

  /** The route to a shard that was split off this one. It starts on the same nodes and clock. */
  Route newChild() {
    Route child = new Route(router, clock.copy());
    child.leader = leader;
    return child;
  }

  /**
   * Gives up the calls whose keys have passed to the child. A copy that is out stays out, because
   * the node that has it gives it to whichever shard owns the key.
   */
  void handOver(Route child) {
    Predicate<RetryingRequest> passed = call -> child.equals(router.routeTo(call.hash()));
    for (RetryingRequest call : atLeader.stream().filter(passed).toList()) {
      atLeader.remove(call);
      child.atLeader.add(call);
      call.belongTo(child);
    }
    for (RetryingRequest call :
        Stream.of(waiting, heldAt(leader)).flatMap(Collection::stream).filter(passed).toList()) {
      remove(call);
      call.dispatch();
    }
  }

  void send(RetryingRequest call) {
    if (call.isNewWork() && leader != null && hasLeader()) {
      leader.restraint().pass(call);
    } else {
      sendToLeader(call);
    }
  }

  private boolean hasLeader() {
    return trusted && leader != null && leader.isUp();
  }

  /** Without regard to its room. */
  void sendToLeader(RetryingRequest call) {
    if (leader != null && hasLeader()) {
      atLeader.add(call);
      call.sendOn(leader);
    } else {
      if (waiting.isEmpty()) {
        waitingSinceNanos = router.timers().nanos();
      }
      waiting.add(call);
      if (!nextProbe.isSet()) {
        nextProbe.setAfter(backoff.nextNanos(router.timers().random()));
      }
    }
  }

  /** Sends a request once, if there is anyone to send it to. */
  void tell(Request.Builder request) {
    if (leader != null) {
      leader.tell(request);
    }
  }

  void remove(RetryingRequest call) {
    if (!atLeader.remove(call)) {
      waiting.remove(call);
      call.leaveHold();
    }
  }

  void answered(Link from, RetryingRequest call, Response response) {
    atLeader.remove(call);
    if (response.hasMicrosAtNode()) {
      from.restraint()
          .transit
          .answered(
              call.sentNanos(),
              TimeUnit.MICROSECONDS.toNanos(response.getMicrosAtNode()),
              TimeUnit.MICROSECONDS.toNanos(response.getMicrosBehind()));
    }
    if (!response.hasFailure()) {
      backoff.reset();
    }
    if (response.hasLogTimeMs()) {
      clock.set(response.getLogTimeMs());
    }
    if (response.getFailure().getOverloaded()) {
      from.restraint().overloaded(this);
    } else if (call.isNewWork() && !response.hasFailure()) {
      from.restraint().served(call);
    } else if (response.getFailure().getCode() == Code.FENCED && call.isWrite()) {
      from.restraint().fenced(this);
    }
    if (call.isWrite() && (!response.hasFailure() || response.getFailure().getSettled())) {
      from.restraint().settledWrite();
    }
  }

  void guessLogTime(long millis) {
    clock.guess(millis);
  }

  long logTimeMillis() {
    return clock.millis();
  }

  /** The leader could not serve a call. */
  void distrust() {
    trusted = false;
  }

  /** A node that says it now serves the known term is believed too: it may not have, before. */
  void announced(Link from, ShardLeader claim) {
    if (claim.getTerm() == term && from.equals(router.members().linkTo(claim.getNode()))) {
      believe(from);
    } else {
      followIfNewer(from, claim);
    }
  }

  /** A node that is cut off goes on naming the old leader, so only a later term counts. */
  void followIfNewer(Link teller, ShardLeader claim) {
    if (claim.getTerm() > term && !claim.getNode().isEmpty()) {
      term = claim.getTerm();
      claimant = claim.getNode();
      Link link = router.members().linkTo(claimant);
      believe(link);
      if (link == null) {
        router.members().fetchFrom(teller);
      } else {
        link.hasten();
      }
    }
  }

  void membersChanged() {
    Link link = router.members().linkTo(claimant);
    if (leader == null && link != null) {
      believe(link);
    }
  }

  void broken(Link link) {
    beingProbed.remove(link);
    if (link.equals(leader)) {
      trusted = false;
      resendAll();
      takeBackFrom(link);
    }
  }

  /** Sends the waiting calls, if there now is a leader to send them to. */
  void flush() {
    if (hasLeader() && !waiting.isEmpty()) {
      nextProbe.cancel();
      if (isInOutage()) {
        recoversUntilNanos = router.timers().nanos() + RECOVERY_NANOS;
      }
      List<RetryingRequest> calls = List.copyOf(waiting);
      waiting.clear();
      calls.forEach(RetryingRequest::dispatch);
    }
  }

  /** If so, calls queue because of what has piled up, and that queue ends by itself. */
  boolean recoversFromOutage() {
    return router.timers().nanos() - recoversUntilNanos < 0;
  }

  private boolean isInOutage() {
    return !waiting.isEmpty() && router.timers().nanos() - waitingSinceNanos >= OUTAGE_NANOS;
  }

  /** That node is said to lead. */
  private void believe(@Nullable Link link) {
    boolean needsProof = isInOutage() && waiting.size() >= LEAST_CALLS_TO_SPARE;
    follow(link, !needsProof);
    if (needsProof && link != null && link.isUp()) {
      ask(link);
    }
  }

  private void follow(@Nullable Link link, boolean trust) {
    Link former = leader;
    leader = link;
    trusted = trust;
    if (!Objects.equals(link, former)) {
      // The old leader may be frozen or cut off, and never answer.
      resendAll();
      takeBackFrom(former);
    }
    flush();
  }

  private void resendAll() {
    List<RetryingRequest> calls = List.copyOf(atLeader);
    atLeader.clear();
    calls.forEach(RetryingRequest::forsakeCopy);
    calls.forEach(RetryingRequest::dispatch);
  }

  /** How that node fares no longer matters to the calls that were held back from it. */
  private void takeBackFrom(@Nullable Link link) {
    for (RetryingRequest call : heldAt(link)) {
      call.leaveHold();
      call.dispatch();
    }
  }

  private List<RetryingRequest> heldAt(@Nullable Link link) {
    return link == null ? List.of() : link.restraint().heldFor(this);
  }

  private void probe() {
    if (waiting.isEmpty()) {
      return;
    }
    nextProbe.setAfter(backoff.nextNanos(router.timers().random()));
    Link link = nextToProbe();
    if (link != null && (!isInOutage() || router.mayProbeInOutage(this))) {
      link.restraint().probes.take();
      ask(link);
    }
  }

  private void ask(Link link) {
    beingProbed.add(link);
    long termAsked = term;
    RetryingRequest first = waiting.iterator().next();
    link.ask(
        ReadOperation.request().setEntity(first.entity()),
        response -> probed(link, termAsked, first.hash(), response));
  }

  /** The claimant every other time, and in between all the nodes in turn. */
  private @Nullable Link nextToProbe() {
    Predicate<Link> free =
        link -> link.isUp() && !beingProbed.contains(link) && link.restraint().probes.isLeft();
    Link claimed = router.members().linkTo(claimant);
    probedClaimantLast = !probedClaimantLast && claimed != null && free.test(claimed);
    return probedClaimantLast ? claimed : router.members().next(free);
  }

  private void probed(Link link, long termAsked, long hash, Response response) {
    beingProbed.remove(link);
    // Only a leader says that it is overloaded, and might say so to many a probe.
    if (response.hasFailure() && !response.getFailure().getOverloaded()) {
      router.heard(link, response.getFailure().getLeader());
      Link claimed = router.members().linkTo(claimant);
      if (!claimant.isEmpty() && claimed == null) {
        router.members().fetchFrom(link);
      } else if (claimed != null && claimant.equals(response.getFailure().getLeader().getNode())) {
        claimed.tryThrough(link, claimant);
      }
    } else if (term == termAsked && equals(router.routeTo(hash))) {
      if (isInOutage()) {
        router.outageEnded();
      }
      follow(link, true);
    }
  }
}
