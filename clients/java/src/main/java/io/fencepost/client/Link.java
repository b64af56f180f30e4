package io.fencepost.client;

import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.wire.RequestForms;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The stream to one node: opens it, reopens it, and matches answers to requests. */
final class Link implements Transport.Listener {
  private static final long SILENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

  private final String address;
  private final Transport transport;
  private final ShardRouter router;
  private final Map<Long, Consumer<Response>> unanswered = new HashMap<>();
  private final Backoff backoff = new Backoff();
  private final Timers.Timer reconnection;
  private final Timers.Timer silenceCheck;
  private Transport.@Nullable Stream stream;
  private boolean up;
  private boolean heardSinceCheck;
  private long lastId;
  private String trouble = "no answer yet";

  Link(String address, Transport transport, Timers timers, ShardRouter router) {
    this.address = address;
    this.transport = transport;
    this.router = router;
    reconnection = timers.create(this::connect);
    silenceCheck = timers.create(this::checkSilence);
  }

  /**
   * The stream is opened before the map is asked for, so that no change of leader falls between.
   */
  void connect() {
    stream = transport.open(address, this);
    stream.describe(router.members().greeting());
  }

  /** Whether the node has shown, on the present stream, that it is of the right cluster. */
  boolean isUp() {
    return up;
  }

  /** Why the link is not up. */
  String trouble() {
    return address + ": " + trouble;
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
    if (up && stream != null) {
      stream.send(RequestForms.toSend(request).build());
    }
  }

  /** Gives the answer to an earlier request, if it is still to come, to someone else. */
  void redirect(long id, Consumer<Response> onAnswer) {
    unanswered.replace(id, onAnswer);
  }

  void describe(DescribeRequest request) {
    if (up && stream != null) {
      stream.describe(request);
    }
  }

  void close() {
    up = false;
    unanswered.clear();
    reconnection.cancel();
    silenceCheck.cancel();
    if (stream != null) {
      stream.close();
      stream = null;
    }
  }

  @Override
  public void described(ClusterMap map) {
    String objection = router.members().objectionTo(map);
    if (objection != null) {
      broken(objection);
      return;
    }
    if (up) {
      router.described(this, map);
    } else if (map.hasCharter() || router.members().areKnown()) {
      up = true;
      backoff.reset();
      router.connected(this, map);
    }
  }

  @Override
  public void received(Response response) {
    if (!up) {
      return;
    }
    if (response.hasLeaderChanged()) {
      router.announced(this, response.getLeaderChanged());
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
    trouble = reason;
    close();
    reconnection.setAfter(backoff.nextNanos());
    router.broken(this);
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
}
