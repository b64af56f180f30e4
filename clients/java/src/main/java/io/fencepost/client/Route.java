package io.fencepost.client;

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
 */
final class Route {
  private final ShardRouter router;
  private final LogClock clock;
  private final Set<RetryingRequest> waiting = new LinkedHashSet<>();
  private final Set<RetryingRequest> atLeader = new LinkedHashSet<>();
  private final Set<Link> beingProbed = new HashSet<>();
  private final Backoff backoff = new Backoff();
  private final Timers.Timer nextProbe;
  private final Pacer pacer;
  private final TransitWatch transit;
  private @Nullable Link leader;
  private boolean trusted;
  private boolean probedClaimantLast;

  /** The node that is said to lead in the highest term. It may not be a known member yet. */
  private String claimant = "";

  private long term;

  Route(ShardRouter router, LogClock clock) {
    this.router = router;
    this.clock = clock;
    nextProbe = router.timers().create(this::probe);
    pacer = new Pacer(router.timers(), this::sendToLeader);
    transit = new TransitWatch(router.timers(), pacer);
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
        Stream.of(waiting, heldAt(leader), pacer.held())
            .flatMap(Collection::stream)
            .filter(passed)
            .toList()) {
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

  /** The leader has room for the call, but the network may not. */
  void pace(RetryingRequest call) {
    pacer.pass(call);
  }

  private boolean hasLeader() {
    return trusted && leader != null && leader.isUp();
  }

  private void sendToLeader(RetryingRequest call) {
    if (leader != null && hasLeader()) {
      atLeader.add(call);
      call.sendOn(leader);
    } else {
      waiting.add(call);
      if (!nextProbe.isSet()) {
        nextProbe.setAfter(backoff.nextNanos());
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
      call.leaveThrottle();
      pacer.remove(call);
    }
  }

  boolean wantsTimed(long sentNanos) {
    return transit.wouldJudge(sentNanos);
  }

  void answered(Link from, RetryingRequest call, Response response) {
    atLeader.remove(call);
    if (response.hasMicrosAtNode()) {
      transit.answered(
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
      follow(from);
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
      follow(link);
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
      follow(link);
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
      List<RetryingRequest> calls = List.copyOf(waiting);
      waiting.clear();
      calls.forEach(RetryingRequest::dispatch);
    }
  }

  private void follow(@Nullable Link link) {
    Link former = leader;
    leader = link;
    trusted = true;
    if (!Objects.equals(link, former)) {
      // The old leader may be frozen or cut off, and never answer.
      resendAll();
      transit.forget();
      pacer.lift();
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
      call.leaveThrottle();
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
    nextProbe.setAfter(backoff.nextNanos());
    Link link = nextToProbe();
    if (link != null) {
      beingProbed.add(link);
      link.restraint().probes.take();
      long termAsked = term;
      RetryingRequest first = waiting.iterator().next();
      link.ask(
          ReadOperation.request().setEntity(first.entity()),
          response -> probed(link, termAsked, first.hash(), response));
    }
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
      follow(link);
    }
  }
}
