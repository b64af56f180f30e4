package io.fencepost.client;

import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.tls.Access;
import io.fencepost.protocol.wire.RequestForms;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The stream to one node: opens it, reopens it, and matches answers to requests. If the node cannot
 * be reached, the stream may take a detour through another, until a direct one works again.
 *
 * <p>A node may be slow to greet because all its clients are dialling it. So each attempt that
 * fails makes the next one later and more patient. No call waits on a stream that is not greeted.
 */
final class Link {
  /** A node that has died is no longer said to lead by then, so no detour is tried in vain. */
  static final long DETOUR_AFTER_NANOS = TimeUnit.MILLISECONDS.toNanos(700);

  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** A way that loses only large packets answers each greeting, and then falls silent again. */
  private static final long SHUN_NANOS = TimeUnit.SECONDS.toNanos(30);

  private static final long LONGEST_REDIAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** All clients hear of a new leader at once. */
  private static final long HASTENED_WITHIN_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  private static final int MOST_PATIENCE = 4;

  private final String address;
  private final Transport transport;
  private final Timers timers;
  private final ShardRouter router;
  private final Way direct = new Way();
  private final Way detour = new Way();
  private final Map<Long, Consumer<Response>> unanswered = new HashMap<>();
  private final Restraint restraint;
  private final Backoff backoff = new Backoff(LONGEST_REDIAL_NANOS);
  private final Timers.Timer reconnection;
  private final Timers.Timer silenceCheck;
  private @Nullable Way inUse;
  private long triedNanos;
  private long silencedNanos;
  private boolean isShunned;
  private boolean heardSinceCheck;
  private long lastId;
  private String trouble = "no answer yet";

  Link(String address, Transport transport, Timers timers, ShardRouter router) {
    this.address = address;
    this.transport = transport;
    this.timers = timers;
    this.router = router;
    restraint = new Restraint(timers);
    triedNanos = timers.nanos();
    silencedNanos = triedNanos - 2 * SHUN_NANOS;
    reconnection = timers.create(this::connect);
    silenceCheck = timers.create(this::checkSilence);
  }

  void connect() {
    long sinceSilenced = timers.nanos() - silencedNanos;
    isShunned &= sinceSilenced < (detour.stream != null ? SHUN_NANOS : 2 * DETOUR_AFTER_NANOS);
    if (isShunned) {
      reconnection.setAfter(DETOUR_AFTER_NANOS);
    } else {
      direct.open(address, null);
    }
  }

  /** The node has just been elected, so it lives, and calls would wait for the next attempt. */
  void hasten() {
    reconnection.advanceTo(timers.nanos() + timers.random().nextLong(HASTENED_WITHIN_NANOS));
  }

  /**
   * That other node says that this one, which has that name, leads a shard for which calls wait.
   */
  void tryThrough(Link other, String name) {
    if (!isUp()
        && detour.stream == null
        && other.direct.isInUse()
        && timers.nanos() - triedNanos >= detour.patience * DETOUR_AFTER_NANOS) {
      triedNanos = timers.nanos();
      detour.open(other.address, name);
    }
  }

  /** Whether the node has shown, on the present stream, that it is of the right cluster. */
  boolean isUp() {
    return inUse != null;
  }

  Restraint restraint() {
    return restraint;
  }

  /** Why the link is not up. */
  String trouble() {
    return address + ": " + trouble;
  }

  /** Whether the node last turned this client away because an operator has denied its name. */
  boolean isDenied() {
    return !isUp() && trouble.equals(Access.DENIAL);
  }

  /** Sends a request, and returns its id. If the stream breaks, the answer never comes. */
  long ask(Request.Builder request, Consumer<Response> onAnswer) {
    long id = ++lastId;
    unanswered.put(id, onAnswer);
    send(request.setId(id));
    if (!silenceCheck.isSet()) {
      heardSinceCheck = false;
      silenceCheck.setAfter(SILENCE_NANOS);
    }
    return id;
  }

  /** Sends a request whose answer does not matter. */
  void tell(Request.Builder request) {
    send(request.setId(++lastId));
  }

  void send(Request.Builder request) {
    if (inUse != null && inUse.stream != null) {
      inUse.stream.send(RequestForms.toSend(request).build());
    }
  }

  /** Gives the answer to an earlier request, if it is still to come, to someone else. */
  void redirect(long id, Consumer<Response> onAnswer) {
    unanswered.replace(id, onAnswer);
  }

  void describe(DescribeRequest request) {
    if (inUse != null && inUse.stream != null) {
      inUse.stream.describe(request);
    }
  }

  void close() {
    dropCalls();
    reconnection.cancel();
    direct.close();
    detour.close();
  }

  private void dropCalls() {
    inUse = null;
    unanswered.clear();
    silenceCheck.cancel();
  }

  /** Silence may only be a long wait for a lock, so it leads to questions and not to a verdict. */
  private void checkSilence() {
    if (unanswered.isEmpty()) {
      return;
    }
    if (!heardSinceCheck) {
      router.members().askAround(this);
    }
    heardSinceCheck = false;
    silenceCheck.setAfter(SILENCE_NANOS);
  }

  /** One connection to the node. */
  private final class Way implements Transport.Listener {
    private Transport.@Nullable Stream stream;
    private int patience = 1;

    /** It is opened before the map is asked for, so that no change of leader falls between. */
    void open(String to, @Nullable String beyond) {
      stream = transport.open(to, beyond, this);
      stream.describe(router.members().greeting());
    }

    void close() {
      if (stream != null) {
        stream.close();
        stream = null;
      }
    }

    boolean isInUse() {
      return stream != null && equals(inUse);
    }

    @Override
    public int patience() {
      return patience;
    }

    @Override
    public void described(ClusterMap map) {
      String objection = router.members().objectionTo(map);
      if (objection != null) {
        broken(objection);
      } else if (isInUse()) {
        router.described(Link.this, map);
      } else if (map.hasCharter() || router.members().areKnown()) {
        if (equals(direct)) {
          backoff.reset();
          detour.end();
          detour.patience = 1;
        }
        patience = 1;
        inUse = this;
        router.connected(Link.this, map);
      }
    }

    @Override
    public void received(Response response) {
      if (!isInUse()) {
        return;
      }
      if (response.hasLeaderChanged()) {
        router.announced(Link.this, response.getLeaderChanged());
        return;
      }
      heardSinceCheck = true;
      Consumer<Response> onAnswer = unanswered.remove(response.getId());
      if (onAnswer != null) {
        onAnswer.accept(response);
      }
    }

    @Override
    public void broken(String reason) {
      if (!isInUse()) {
        patience = Math.min(2 * patience, MOST_PATIENCE);
      }
      if (equals(direct)) {
        trouble = reason;
        if (isInUse() && reason.equals(Transport.SILENT)) {
          isShunned = timers.nanos() - silencedNanos < 2 * SHUN_NANOS;
          silencedNanos = timers.nanos();
        }
        reconnection.setAfter(backoff.nextNanos(timers.random()));
      }
      end();
    }

    private void end() {
      boolean wasInUse = isInUse();
      close();
      if (wasInUse) {
        dropCalls();
        triedNanos = timers.nanos();
        router.broken(Link.this);
        restraint.forgetWay();
      }
    }
  }
}
