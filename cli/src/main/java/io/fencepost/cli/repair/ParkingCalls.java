package io.fencepost.cli.repair;

import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Stake;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A command's way to one database's parked chains, in whichever shards hold them just now. */
final class ParkingCalls implements AutoCloseable {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final long PAUSE_MILLIS = 200;

  private final StatusSource source;
  private final String database;
  private final NodeLinks links = new NodeLinks();
  private ClusterStatus status;

  ParkingCalls(Endpoints endpoints, String database) throws InterruptedException {
    this(new StatusSource(endpoints), database);
  }

  ParkingCalls(StatusSource source, String database) throws InterruptedException {
    this.source = source;
    this.database = database;
    status = source.fetch();
    QueueControls.indexOf(
        database, status.databases().stream().map(ClusterStatus.Database::name).toList());
  }

  /**
   * Hands on all of one shard at a time. If a shard has no leader it throws, after those before it.
   */
  void list(boolean givenUp, Consumer<ParkedPage> take) throws InterruptedException {
    for (long hash = 0; hash < KeyHash.SPACE; ) {
      long from = hash;
      ParkedPage all = askOwner(from, (address, shard) -> allOf(address, shard, from, givenUp));
      take.accept(all);
      hash = all.getRange().getUntil();
    }
  }

  /** What waits in that entity's queue, if it is parked at that token. */
  Optional<Stake> stakeOf(String entity, long token) throws InterruptedException {
    ListParkedRequest.Builder request =
        ListParkedRequest.newBuilder().setDatabase(database).setEntity(entity);
    ParkedPage page =
        askOwner(
            KeyHash.of(entity),
            (address, shard) ->
                links.parking(address).listParked(request.setShard(shard.id()).build()));
    return page.getParkedList().stream()
        .filter(it -> it.getToken() == token)
        .findAny()
        .map(it -> page.getStakesOrDefault(entity, Stake.getDefaultInstance()));
  }

  /** By a new status. They are not parked, and no shard keeps a list of them. */
  List<ClusterStatus.HoldingUpdate> holdingUpdates() throws InterruptedException {
    status = source.fetch();
    return status.databases().stream()
        .filter(it -> it.name().equals(database))
        .flatMap(it -> it.holdingUpdates().stream())
        .toList();
  }

  /** Sends it again if the answer is lost, so it must be harmless to repeat. */
  void tellOwner(String entity, QueueControl.Builder control) throws InterruptedException {
    ControlRequest.Builder request =
        ControlRequest.newBuilder().setControl(control.setDatabase(database));
    askOwner(
        KeyHash.of(entity),
        (address, shard) -> links.control(address, request.setShard(shard.id()).build()));
  }

  private ParkedPage allOf(String address, ClusterStatus.Shard shard, long from, boolean givenUp) {
    ListParkedRequest.Builder request =
        ListParkedRequest.newBuilder()
            .setShard(shard.id())
            .setDatabase(database)
            .setGivenUp(givenUp);
    ParkedPage.Builder all = ParkedPage.newBuilder();
    while (true) {
      ParkedPage page = links.parking(address).listParked(request.build());
      if (page.getRange().getFrom() != from
          || page.getRange().getUntil() != shard.range().until()) {
        throw Status.UNAVAILABLE.withDescription("The shard has split").asRuntimeException();
      }
      all.mergeFrom(page);
      if (page.getParkedCount() > 0) {
        request.setAfterEntity(page.getParked(page.getParkedCount() - 1).getEntity());
      } else if (page.getGivenUpCount() > 0) {
        GiveUp last = page.getGivenUp(page.getGivenUpCount() - 1);
        request.setAfterEntity(last.getEntity()).setAfterToken(last.getToken());
      } else {
        return all.build();
      }
    }
  }

  private <T> T askOwner(long hash, BiFunction<String, ClusterStatus.Shard, T> call)
      throws InterruptedException {
    long deadlineNanos = System.nanoTime() + PATIENCE.toNanos();
    while (true) {
      Optional<T> answer =
          status.shards().stream()
              .filter(shard -> shard.range().from() <= hash && hash < shard.range().until())
              .findFirst()
              .flatMap(shard -> askLeader(shard, call));
      if (answer.isPresent()) {
        return answer.get();
      }
      if (System.nanoTime() - deadlineNanos > 0) {
        throw new IllegalStateException(
            "A shard's leader did not answer, so this is unfinished. See `fencepost status`, and run the command again.");
      }
      Thread.sleep(PAUSE_MILLIS);
      status = source.tryFetch().orElse(status);
    }
  }

  private <T> Optional<T> askLeader(
      ClusterStatus.Shard shard, BiFunction<String, ClusterStatus.Shard, T> call) {
    links.expect(status);
    try {
      return status.nodes().stream()
          .filter(node -> node.name().equals(shard.leader()))
          .findFirst()
          .map(leader -> call.apply(leader.address(), shard));
    } catch (StatusRuntimeException failed) {
      if (NodeLinks.isRefusal(failed)) {
        throw new IllegalArgumentException(NodeLinks.explain(failed), failed);
      }
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    links.close();
  }
}
