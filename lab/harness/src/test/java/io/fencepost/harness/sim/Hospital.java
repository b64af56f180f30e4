package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.Expected;
import io.fencepost.core.compare.NextUpdate;
import io.fencepost.core.compare.Pair;
import io.fencepost.core.compare.Repair;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.WriteId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A simulated shard for stories. Every check watches them too. */
final class Hospital {
  /** A request on its way. */
  final class Pending {
    private @Nullable Response response;

    boolean isAnswered() {
      return response != null;
    }

    /** Lets time pass until the answer is there. */
    Response answer() {
      for (int millis = 0; response == null && millis < 60_000; millis++) {
        world.runFor(World.MILLISECOND);
      }
      return Objects.requireNonNull(response, "No answer came within a minute");
    }
  }

  private final World world = new World(1, null);
  final Group group;
  private Node node;
  private long lastId;

  Hospital(Settings settings) {

    group = new Cluster(world, settings, List.of("records", "pharmacy"), 1, 1, 1).groups.get(0);

    node = group.nodes.get(0);
    pass(Duration.ofMillis(200));
  }

  void pass(Duration time) {
    world.runFor(time.toNanos() / 1_000);
  }

  /** Callers go to the new leader. The old one is cut off, and never learns that it is deposed. */
  void replaceLeader() {
    group.log.cutOffLeader();
    talkTo(group.nodes.indexOf(node) + 1);
    group.log.elect(node);
    pass(Duration.ofMillis(200));
  }

  void restartFromSnapshots() {
    group.nodes.forEach(Node::takeSnapshot);
    pass(Duration.ofMillis(200));
    group.nodes.forEach(Node::crash);
    group.nodes.forEach(it -> it.restart(false));
    group.log.elect(node);
    pass(Duration.ofMillis(200));
  }

  void talkTo(int nodeIndex) {
    node = group.nodes.get(nodeIndex);
  }

  Pending lock(String entity) {
    Lock.Builder lock = Lock.newBuilder().setWaitMs(Limits.MAX_WAIT_MILLIS);
    return send(entity, Request.newBuilder().setLock(lock), response -> {});
  }

  Granted grant(String entity) {
    return lock(entity).answer().getGranted();
  }

  Pending commit(String entity, Granted grant, String database, long count) {
    return send(entity, commitOf(grant, database, count), response -> {});
  }

  Pending release(String entity, Granted grant) {
    Release.Builder release = Release.newBuilder().setToken(grant.getToken());
    return send(entity, Request.newBuilder().setRelease(release), response -> {});
  }

  /** Locks, adds one to the count that the grant shows, and commits. */
  void addOneUnderLock(String entity, String database) {
    send(
        entity,
        Request.newBuilder().setLock(Lock.getDefaultInstance()),
        response -> {
          Granted grant = response.getGranted();
          long count = countIn(grant.getRecord(), database);
          send(entity, commitOf(grant, database, count + 1), saved -> {});
        });
  }

  Pending addOneByPatch(String entity, String database) {
    Patch.Builder patch = Patch.newBuilder();
    patch.addPartsBuilder().setDatabase(database).setValue(Values.increment(1));
    return patch(entity, patch);
  }

  Pending sendEvent(String entity, String database, long count) {
    Patch.Builder patch = Patch.newBuilder();
    patch.addEventsBuilder().setDatabase(database).setType("order").setValue(Values.part(count, 0));
    return patch(entity, patch);
  }

  /** Waits for no longer than the databases take to answer. */
  Pending look(String entity, long version, String... databases) {
    Await.Builder await = Await.newBuilder().setVersion(version).addAllWaitFor(List.of(databases));
    return send(entity, Request.newBuilder().setAwait(await.setWaitMs(0)), response -> {});
  }

  Pending tryLockAfter(String entity, String database) {
    Lock.Builder lock = Lock.newBuilder().addWaitFor(database).setWaitMs(0);
    return send(entity, Request.newBuilder().setLock(lock), response -> {});
  }

  Pending read(String entity) {
    return send(entity, Request.newBuilder().setRead(Read.getDefaultInstance()), response -> {});
  }

  long count(String entity, String database) {
    return countIn(read(entity).answer().getRecord(), database);
  }

  void retryParked(String database) {
    control(QueueControl.newBuilder().setDatabase(database).setRetryParked(true));
  }

  void control(QueueControl.Builder control) {
    group.control(node, control);
  }

  /** What a repair that goes by those rules would do now. */
  Repair plan(
      String database, String entity, BiFunction<Pair, NextUpdate, Optional<Repair>> rules) {
    Expected part = expected(database, entity);
    HeldRow row = HeldRow.newBuilder().setToken(group.database(database).tokenOf(entity)).build();
    Pair pair = new Pair(part, row, ByteString::equals);
    NextUpdate next = ask(it -> it.nextUpdates(database, List.of(pair.search(pair.held())))).get(0);
    return rules.apply(pair, next).orElseThrow();
  }

  Expected expected(String database, String entity) {
    return ask(it -> it.pageOf(database, List.of(entity))).expected().get(0);
  }

  private <T> T ask(Function<Expectations, CompletableFuture<T>> question) {
    List<CompletableFuture<T>> answers = new ArrayList<>();
    node.later(1, () -> answers.add(question.apply(node.shard().expectations().orElseThrow())));
    pass(Duration.ofMillis(100));
    assertThat(answers.get(0)).isDone();
    return answers.get(0).join();
  }

  /** What the leader reports, which is checked against the database itself. */
  QueueReport queue(String database) {
    return group.report().orElseThrow().getQueuesList().stream()
        .filter(queue -> queue.getDatabase().equals(database))
        .findFirst()
        .orElseThrow();
  }

  boolean isUpToDate(String database, String entity) {
    return !group.database(database).expected.laggingEntities().contains(entity);
  }

  static long countIn(EntityRecord record, String database) {
    return Values.countOf(
        EntityHistory.byDatabase(record.getPartsList()).getOrDefault(database, ByteString.EMPTY));
  }

  private Pending patch(String entity, Patch.Builder patch) {
    patch.setWriteId(WriteId.newBuilder().setBornMs(group.truth.logMillis()).setSequence(lastId));
    return send(entity, Request.newBuilder().setPatch(patch), response -> {});
  }

  private Pending send(String entity, Request.Builder request, Consumer<Response> then) {
    Pending pending = new Pending();
    new Connection("caller", group, node)
        .send(
            request.setEntity(entity).setId(++lastId).build(),
            200,
            response -> {
              pending.response = response;
              then.accept(response);
            });
    return pending;
  }

  private static Request.Builder commitOf(Granted grant, String database, long count) {
    Commit.Builder commit = Commit.newBuilder().setToken(grant.getToken());
    commit
        .addUpdatesBuilder()
        .addPartsBuilder()
        .setDatabase(database)
        .setValue(Values.part(count, 0));
    return Request.newBuilder().setCommit(commit);
  }
}
