package io.fencepost.node.kept;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.core.port.KeptUpdates.Listed;
import io.fencepost.core.port.KeptUpdates.Listing;
import io.fencepost.core.port.KeptUpdates.Place;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockCopy;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.StandingsReport;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * All the nodes' kept updates, seen as one. It asks every member, since one that a shard has left
 * keeps that shard's until they expire. Its answers never fail. Any thread may call it.
 */
public record KeptSources(Nodes nodes) {
  /** Each call ends within a bounded time, and is answered on a thread that may do some work. */
  public interface Nodes {
    /** This one first. */
    List<String> names();

    CompletableFuture<BlockPage> list(String node, ListBlocksRequest request);

    CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request);

    /** Of another node. */
    default CompletableFuture<StandingsReport> standings(String node) {
      return completedFuture(StandingsReport.getDefaultInstance());
    }
  }

  /** Nodes' wall clocks may differ by this much without any block being passed over. */
  private static final long SKEW_MILLIS = 10_000;

  /** As in {@link io.fencepost.core.port.KeptUpdates}. */
  public CompletableFuture<Listing> list(int database, HashRange range, long sinceMillis) {
    return list(
        ListBlocksRequest.newBuilder()
            .setDatabase(database)
            .setRange(range)
            .setFromFile(Math.max(0, sinceMillis - SKEW_MILLIS))
            .build());
  }

  CompletableFuture<Listing> list(ListBlocksRequest request) {
    Map<String, CompletableFuture<List<BlockCopy>>> answers = new LinkedHashMap<>();
    nodes.names().forEach(node -> answers.put(node, listAll(node, request, new ArrayList<>())));
    return CompletableFuture.allOf(answers.values().toArray(CompletableFuture[]::new))
        .handle((all, someFailure) -> merged(answers));
  }

  /**
   * As in {@link io.fencepost.core.port.KeptUpdates}. Where one copy cannot be had, it tries the
   * next.
   */
  public CompletableFuture<List<KeptEntries>> read(List<Listed> blocks) {
    return new Reading(nodes, blocks).run();
  }

  private CompletableFuture<List<BlockCopy>> listAll(
      String node, ListBlocksRequest request, List<BlockCopy> copies) {
    return nodes
        .list(node, request)
        .thenCompose(
            page -> {
              copies.addAll(page.getCopiesList());
              return page.getNextFile() == 0
                  ? completedFuture(copies)
                  : listAll(
                      node, request.toBuilder().setFromFile(page.getNextFile()).build(), copies);
            });
  }

  private static Listing merged(Map<String, CompletableFuture<List<BlockCopy>>> answers) {
    Map<KeptBlock, Listed> blocks = new LinkedHashMap<>();
    List<String> silent = new ArrayList<>();
    answers.forEach(
        (node, copies) -> {
          if (copies.isCompletedExceptionally()) {
            silent.add(node);
            return;
          }
          for (BlockCopy copy : copies.join()) {
            blocks
                .computeIfAbsent(copy.getBlock(), block -> new Listed(block, new ArrayList<>(3)))
                .places()
                .add(new Place(node, copy.getFile(), copy.getOffset()));
          }
        });
    return new Listing(List.copyOf(blocks.values()), silent);
  }
}
