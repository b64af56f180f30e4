package io.fencepost.node.routing;

import io.fencepost.node.kept.KeptSources;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.KeptGrpc;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.StandingsReport;
import io.fencepost.protocol.StandingsRequest;
import io.grpc.MethodDescriptor;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Takes a question about kept updates to a member's files. */
public record KeptNodes(Router router, String self) implements KeptSources.Nodes {
  /** In a rewind all shards ask at once, and wait for the same two readers. */
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  @Override
  public List<String> names() {
    Stream<String> members = router.charter().getMembersList().stream().map(Member::getName);
    return Stream.concat(Stream.of(self), members).distinct().toList();
  }

  @Override
  public CompletableFuture<BlockPage> list(String node, ListBlocksRequest request) {
    return node.equals(self)
        ? bounded(router.shards().keptFiles().list(request))
        : call(node, KeptGrpc.getListBlocksMethod(), request);
  }

  @Override
  public CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request) {
    return node.equals(self)
        ? bounded(router.shards().keptFiles().read(request))
        : call(node, KeptGrpc.getReadBlocksMethod(), request);
  }

  @Override
  public CompletableFuture<StandingsReport> standings(String node) {
    return call(node, KeptGrpc.getTellStandingsMethod(), StandingsRequest.getDefaultInstance());
  }

  private <Q, A> CompletableFuture<A> call(String node, MethodDescriptor<Q, A> method, Q request) {
    return router.reaches(node)
        ? bounded(router.call(node, method, request, TIMEOUT))
        : CompletableFuture.failedFuture(new IllegalStateException(node + " is silent"));
  }

  /** The answer leaves the thread that brought it, which may be on an update's way. */
  private static <A> CompletableFuture<A> bounded(CompletableFuture<A> answer) {
    return answer
        .orTimeout(TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .whenCompleteAsync((value, failure) -> {});
  }
}
