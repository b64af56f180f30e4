package io.fencepost.client;

import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLeader;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The way to one shard's leader.
 *
 * <p>While no leader can be trusted, calls wait here and cost the cluster nothing: a single timer
 * probes the replicas in turn, however many calls wait. The probe is a read, because only a
 * confirmed leader answers one, and it does so at once.
 */
final class Route {
  private final Map<String, Link> replicasByName;
  private final List<Link> replicas;
  private final Timers timers;
  private final Set<Call> waiting = new LinkedHashSet<>();
  private final Set<Call> atLeader = new LinkedHashSet<>();
  private final Set<Link> beingProbed = new HashSet<>();
  private final Backoff backoff = new Backoff();
  private final Timers.Timer nextProbe;
  private final Throttle throttle;
  private int nextReplica;
  private @Nullable Link leader;
  private long term;
  private boolean trusted;
  private long logTimeMillis;
  private long logTimeHeardNanos = -1;

  Route(Map<String, Link> replicasByName, Timers timers) {
    this.replicasByName = replicasByName;
    this.replicas = List.copyOf(replicasByName.values());
    this.timers = timers;
    nextProbe = timers.create(this::probe);
    throttle = new Throttle(timers, this::sendToLeader);
  }

  void send(Call call) {
    if (call.isNewWork() && hasLeader()) {
      throttle.pass(call);
    } else {
      sendToLeader(call);
    }
  }

  private boolean hasLeader() {
    return trusted && leader != null && leader.isUp();
  }

  private void sendToLeader(Call call) {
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

  void remove(Call call) {
    if (!atLeader.remove(call)) {
      waiting.remove(call);
      throttle.remove(call);
    }
  }

  void answered(Call call, Response response) {
    atLeader.remove(call);
    if (!response.hasFailure()) {
      backoff.reset();
    }
    if (response.hasLogTimeMs()) {
      logTimeMillis = response.getLogTimeMs();
      logTimeHeardNanos = timers.nanos();
    }
    if (response.getFailure().getOverloaded()) {
      throttle.refused();
    } else if (call.isNewWork() && !response.hasFailure()) {
      throttle.served();
    }
  }

  /** An estimate of the shard's log time, or 0 if it was never heard. */
  long logTimeMillis() {
    return logTimeHeardNanos < 0
        ? 0
        : logTimeMillis + TimeUnit.NANOSECONDS.toMillis(timers.nanos() - logTimeHeardNanos);
  }

  /**
   * The leader could not serve a call. Only a hint from a later term is worth following at once.
   */
  void distrust(ShardLeader hint) {
    trusted = false;
    followIfNewer(hint);
  }

  /** A node that says it now serves the known term is believed too: it may not have, before. */
  void announced(Link from, ShardLeader claim) {
    if (claim.getTerm() == term && from.equals(replicasByName.get(claim.getNode()))) {
      follow(from);
    } else {
      followIfNewer(claim);
    }
  }

  void broken(Link link) {
    beingProbed.remove(link);
    if (link.equals(leader)) {
      trusted = false;
      resendAll();
    }
  }

  /** Sends the waiting calls, if there now is a leader to send them to. */
  void flush() {
    if (hasLeader() && !waiting.isEmpty()) {
      nextProbe.cancel();
      List<Call> calls = List.copyOf(waiting);
      waiting.clear();
      calls.forEach(Call::dispatch);
    }
  }

  void followIfNewer(ShardLeader claim) {
    Link claimed = replicasByName.get(claim.getNode());
    if (claimed != null && claim.getTerm() > term) {
      term = claim.getTerm();
      follow(claimed);
    }
  }

  private void follow(Link link) {
    boolean moved = !link.equals(leader);
    leader = link;
    trusted = true;
    if (moved) {
      // The old leader may be frozen or cut off, and never answer.
      resendAll();
      throttle.lift();
    }
    flush();
  }

  private void resendAll() {
    List<Call> calls = List.copyOf(atLeader);
    atLeader.clear();
    calls.forEach(Call::forsakeCopy);
    calls.forEach(Call::dispatch);
  }

  private void probe() {
    if (waiting.isEmpty()) {
      return;
    }
    nextProbe.setAfter(backoff.nextNanos());
    for (int tried = 0; tried < replicas.size(); tried++) {
      nextReplica = (nextReplica + 1) % replicas.size();
      Link link = replicas.get(nextReplica);
      if (link.isUp() && beingProbed.add(link)) {
        long termAsked = term;
        String entity = waiting.iterator().next().entity();
        link.ask(
            Request.newBuilder().setEntity(entity).setRead(Read.getDefaultInstance()),
            response -> probed(link, termAsked, response));
        return;
      }
    }
  }

  private void probed(Link link, long termAsked, Response response) {
    beingProbed.remove(link);
    if (response.hasFailure()) {
      followIfNewer(response.getFailure().getLeader());
    } else if (term == termAsked) {
      follow(link);
    }
  }
}
