package io.fencepost.core;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The kept updates of two nodes, each of which has one replica of every shard. */
final class SeededKept {
  final Set<Integer> silent = new HashSet<>();

  /** These keep nothing for now. */
  final Set<Integer> full = new HashSet<>();

  int blocksRead;

  private final SeededShards world;
  private final List<Map<KeptBlock, KeptEntries>> nodes =
      List.of(new LinkedHashMap<>(), new LinkedHashMap<>());

  SeededKept(SeededShards world) {
    this.world = world;
  }

  void wipe(int node) {
    nodes.get(node).clear();
  }

  void expireAll() {
    nodes.forEach(Map::clear);
  }

  KeptUpdates of(int node) {
    return new KeptUpdates() {
      @Override
      public boolean hasRoom() {
        return !full.contains(node);
      }

      @Override
      public void keep(KeptBlock block, long bytes, Trimmed trimmed) {
        KeptEntries content = trimmed.entries();
        // As if they were large, so that a search takes many pages.
        nodes.get(node).put(block.toBuilder().setBytes(100_000).build(), content);
      }

      @Override
      public void list(int database, HashRange range, long sinceMillis, Consumer<Listing> listed) {
        List<Listed> blocks =
            answering().stream()
                .flatMap(files -> files.keySet().stream())
                .filter(it -> it.getDatabase() == database && it.getConfirmedMs() >= sinceMillis)
                .filter(it -> it.getRange().getFrom() < range.getUntil())
                .filter(it -> range.getFrom() < it.getRange().getUntil())
                .distinct()
                .map(it -> new Listed(it, List.of()))
                .toList();
        Listing listing = new Listing(blocks, silent.stream().map(it -> "node " + it).toList());
        world.within(50, () -> listed.accept(listing));
      }

      @Override
      public void read(List<Listed> blocks, Consumer<List<KeptEntries>> read) {
        blocksRead += blocks.size();
        world.within(50, () -> read.accept(blocks.stream().map(SeededKept.this::find).toList()));
      }
    };
  }

  private KeptEntries find(KeptUpdates.Listed listed) {
    return answering().stream()
        .filter(files -> files.containsKey(listed.block()))
        .map(files -> files.getOrDefault(listed.block(), KeptEntries.getDefaultInstance()))
        .findFirst()
        .orElse(KeptEntries.getDefaultInstance());
  }

  private List<Map<KeptBlock, KeptEntries>> answering() {
    return IntStream.range(0, 2).filter(it -> !silent.contains(it)).mapToObj(nodes::get).toList();
  }
}
