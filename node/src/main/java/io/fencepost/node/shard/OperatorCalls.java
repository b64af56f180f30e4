package io.fencepost.node.shard;

import io.fencepost.core.Shard;
import io.fencepost.node.compare.Leader;
import io.fencepost.node.loop.Lane;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.Blanking;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeReply;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Split;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Passes what operators, placement and other shards ask of a replica to its thread. Any thread may
 * call it.
 */
final class OperatorCalls {
  private final Shard shard;
  private final Lane lane;
  private final Surroundings node;

  OperatorCalls(Shard shard, Lane lane, Surroundings node) {
    this.shard = shard;
    this.lane = lane;
    this.node = node;
  }

  CompletableFuture<Optional<Failure>> split(Split split) {
    CompletableFuture<Optional<Failure>> done = new CompletableFuture<>();
    lane.execute(() -> shard.split(split, done::complete));
    return done;
  }

  CompletableFuture<Optional<Failure>> control(QueueControl control) {
    CompletableFuture<Optional<Failure>> done = new CompletableFuture<>();
    lane.execute(() -> shard.control(control, done::complete));
    return done;
  }

  void adopt(AdoptRequest request, Consumer<AdoptResponse> done, Consumer<Failure> failed) {
    lane.execute(() -> shard.adopt(request, done, failed));
  }

  CompletableFuture<MergeReply> merge(MergeCall call) {
    CompletableFuture<MergeReply> reply = new CompletableFuture<>();
    lane.execute(() -> shard.merge(call, reply::complete));
    return reply;
  }

  <T> CompletableFuture<T> onThread(Function<Shard, T> question) {
    return CompletableFuture.supplyAsync(() -> question.apply(shard), lane);
  }

  void blank(Blanking blanking) {
    lane.execute(() -> shard.blank(blanking));
  }

  Leader asLeader() {
    return new Leader(shard, lane, node::target);
  }

  CompletableFuture<Optional<ParkedPage>> listParked(ListParkedRequest request) {
    return CompletableFuture.supplyAsync(() -> withStakes(request), lane).thenCompose(page -> page);
  }

  private CompletableFuture<Optional<ParkedPage>> withStakes(ListParkedRequest request) {
    Optional<ParkedPage> page = shard.listParked(request);
    return page.filter(it -> it.getParkedCount() > 0)
        .flatMap(it -> shard.expectations().map(all -> all.withStakes(request.getDatabase(), it)))
        .map(counted -> counted.handle((found, deposed) -> Optional.ofNullable(found)))
        .orElse(CompletableFuture.completedFuture(page));
  }
}
