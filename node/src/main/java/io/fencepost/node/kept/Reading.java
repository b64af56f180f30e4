package io.fencepost.node.kept;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.delayedExecutor;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.port.KeptUpdates.Listed;
import io.fencepost.core.port.KeptUpdates.Place;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.ReadBlocksRequest;
import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One read of some blocks, with one call under way at a time. A block counts as not kept only once
 * each of its holders has said so, or has long given no answer. A slow disk only takes longer.
 */
final class Reading {
  /** A second apart, which is as long as a rewind waits for a node to list its blocks. */
  private static final int MOST_FAILURES = 20;

  private static final class Wanted {
    final KeptBlock block;
    final ArrayDeque<Place> places;
    KeptEntries found = KeptEntries.getDefaultInstance();

    Wanted(Listed listed) {
      block = listed.block();
      places = new ArrayDeque<>(listed.places());
    }

    boolean isOpen() {
      return found.getEntriesCount() == 0 && !places.isEmpty();
    }

    String nextNode() {
      return places.getFirst().node();
    }
  }

  private final KeptSources.Nodes nodes;
  private final List<Wanted> all;
  private final Multiset<String> failures = HashMultiset.create();

  Reading(KeptSources.Nodes nodes, List<Listed> blocks) {
    this.nodes = nodes;
    all = blocks.stream().map(Wanted::new).toList();
  }

  CompletableFuture<List<KeptEntries>> run() {
    List<Wanted> open = all.stream().filter(Wanted::isOpen).toList();
    if (open.isEmpty()) {
      return completedFuture(all.stream().map(it -> it.found).toList());
    }
    String node = open.get(0).nextNode();
    List<Wanted> asked = open.stream().filter(it -> it.nextNode().equals(node)).toList();
    CompletableFuture<Void> rested =
        failures.contains(node)
            ? CompletableFuture.runAsync(() -> {}, delayedExecutor(1, SECONDS))
            : completedFuture(null);
    return rested
        .thenCompose(ready -> nodes.read(node, requestFor(asked)))
        .handle(
            (answer, failure) -> failure == null ? take(node, asked, answer) : fail(node, asked))
        .thenCompose(Reading::run);
  }

  private Reading take(String node, List<Wanted> asked, BlockContents answer) {
    failures.setCount(node, 0);
    for (int i = 0; i < Math.min(asked.size(), answer.getContentsCount()); i++) {
      asked.get(i).found = parsed(answer.getContents(i));
      asked.get(i).places.removeFirst();
    }
    if (answer.getContentsCount() == 0) {
      turnToOthers(asked);
    }
    return this;
  }

  private Reading fail(String node, List<Wanted> asked) {
    failures.add(node);
    turnToOthers(asked);
    if (failures.count(node) >= MOST_FAILURES) {
      all.forEach(it -> it.places.removeIf(place -> place.node().equals(node)));
    }
    return this;
  }

  private static void turnToOthers(List<Wanted> asked) {
    asked.forEach(it -> it.places.addLast(it.places.removeFirst()));
  }

  private static ReadBlocksRequest requestFor(List<Wanted> asked) {
    ReadBlocksRequest.Builder request = ReadBlocksRequest.newBuilder();
    for (Wanted each : asked) {
      Place place = each.places.getFirst();
      request
          .addCopiesBuilder()
          .setBlock(each.block)
          .setFile(place.file())
          .setOffset(place.offset());
    }
    return request.build();
  }

  private static KeptEntries parsed(ByteString content) {
    try {
      return KeptEntries.parseFrom(content);
    } catch (InvalidProtocolBufferException damaged) {
      return KeptEntries.getDefaultInstance();
    }
  }
}
