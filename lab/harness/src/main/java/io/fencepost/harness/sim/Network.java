package io.fencepost.harness.sim;

import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.List;
import java.util.function.Consumer;

/** One client's way to the nodes, on which messages are lost, delayed and doubled. */
final class Network {
  private static final long USUAL_MICROS = 300;

  /** How a client sees silence. */
  private static final Response TIMED_OUT =
      Response.newBuilder().setFailure(Failure.newBuilder().setCode(Code.OUTCOME_UNKNOWN)).build();

  /** Passes on the first of an answer and a time-out. */
  private static final class Once implements Consumer<Response> {
    private final Consumer<Response> then;
    private boolean done;

    Once(Consumer<Response> then) {
      this.then = then;
    }

    @Override
    public void accept(Response response) {
      if (!done) {
        done = true;
        then.accept(response);
      }
    }
  }

  private final String client;
  private final Cluster cluster;
  private final World world;
  private Connection connection;
  private double mishaps;
  private long lastId;

  Network(String client, Cluster cluster, double mishaps) {
    this.client = client;
    this.cluster = cluster;
    this.mishaps = mishaps;
    world = cluster.world;
    Group first = cluster.groups.get(0);
    connection = new Connection(client, first, first.nodes.get(0));
  }

  void calm() {
    mishaps = 0;
  }

  /** Returns what cancels the request. */
  Runnable ask(Request.Builder request, long patienceMicros, Consumer<Response> then) {
    Once once = new Once(response -> heard(response, then));
    Group owner = anyOwner(request.getEntity());
    if (owner != connection.group()) {
      connection = connect(owner);
    }
    Connection used = connection;
    Request sent = request.setId(++lastId).build();
    if (!world.chance(mishaps)) {
      used.send(sent, world.delay(USUAL_MICROS), response -> carryBack(response, once));
    }
    if (world.chance(mishaps)) {
      sendStray(request, world.anyMagnitude(10, 100 * World.MILLISECOND));
    }
    world.after(patienceMicros, () -> once.accept(TIMED_OUT));
    Request cancel = sent.toBuilder().setCancel(Cancel.getDefaultInstance()).build();
    return () -> used.send(cancel, world.delay(USUAL_MICROS), never -> {});
  }

  /** A copy that turns up later at whichever node then claims to lead, and that nobody awaits. */
  void sendStray(Request.Builder request, long afterMicros) {
    Request stray = request.setId(++lastId).build();
    world.after(
        afterMicros, () -> connect(anyOwner(stray.getEntity())).send(stray, 1, unheard -> {}));
  }

  void hangUp() {
    connection.close();
    connection = new Connection(client, connection.group(), connection.node());
  }

  private void carryBack(Response response, Once once) {
    if (!world.chance(mishaps)) {
      world.after(world.delay(USUAL_MICROS), () -> once.accept(response));
    }
  }

  private void heard(Response response, Consumer<Response> then) {
    Code code = response.getFailure().getCode();
    if (code == Code.NOT_LEADER || code == Code.OUTCOME_UNKNOWN || world.chance(0.05)) {
      Connection next = connect(connection.group());
      if (next.node() != connection.node()) {
        connection = next;
      }
    }
    then.accept(response);
  }

  /** Often one that has given the entity away. */
  private Group anyOwner(String entity) {
    List<Group> owners = cluster.ownersOf(entity);
    return owners.size() > 1 && world.chance(0.3) ? world.pick(owners) : cluster.ownerOf(entity);
  }

  /** A deposed leader is as good as the true one to a client. */
  private Connection connect(Group group) {
    List<Node> serving = group.nodes.stream().filter(Node::isServing).toList();
    return new Connection(client, group, world.pick(serving.isEmpty() ? group.nodes : serving));
  }
}
