package io.fencepost.harness.sim;

import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** A client's stream to one node. Whatever passes through it is checked at the node's end. */
final class Connection implements Caller {
  private final String client;
  private final Group group;
  private final Node node;
  private final Map<Long, Exchange> open = new HashMap<>();
  private boolean closed;

  Connection(String client, Group group, Node node) {
    this.client = client;
    this.group = group;
    this.node = node;
  }

  Group group() {
    return group;
  }

  Node node() {
    return node;
  }

  /** The request arrives after that long. The response is handed over as the node sends it. */
  void send(Request request, long micros, Consumer<Response> onResponse) {
    node.later(micros, () -> arrive(request, onResponse));
  }

  void close() {
    group.world.tell(() -> client + " hangs up on " + node);
    closed = true;
  }

  @Override
  public void answer(Response response) {
    group.world.tell(() -> node + " -> " + client + ": " + Values.describe(response));
    Exchange exchange = open.remove(response.getId());
    if (exchange == null) {
      throw Rule.ONE_ANSWER.broken("%s answered request %d twice", node, response.getId());
    }
    group.answers.answered(exchange, response);
    if (!closed) {
      exchange.onResponse().accept(response);
    }
  }

  @Override
  public boolean isGone() {
    return closed;
  }

  @Override
  public String name() {
    return client;
  }

  private void arrive(Request request, Consumer<Response> onResponse) {
    group.world.tell(() -> client + " -> " + node + ": " + Values.describe(request));
    Optional<Failure> problem = RequestCheck.problemWith(request);
    if (problem.isPresent()) {
      throw Rule.OUTCOMES.broken("a sound request was turned away: %s", problem.get().getDetail());
    }
    if (node.isServing() && group.log.leader() != node) {
      group.world.saw(Sighting.REQUEST_TO_DEPOSED_LEADER);
    }
    if (!request.hasCancel()) {
      open.put(request.getId(), group.answers.arrived(request, node, onResponse));
    }
    node.shard().handle(Call.of(request, this));
  }
}
