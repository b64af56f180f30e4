package io.fencepost.core.courier;

import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * Updates that a {@link Merger} may offer for this shard. Unlike a batch's, they stand in the order
 * of their commits, and it may offer only the first few.
 */
final class Loan {
  final List<Batch.Item> items = new ArrayList<>();

  /** When the first update that was left out was committed. */
  OptionalLong moreFromMicros = OptionalLong.empty();

  long bytes;

  /** The chain is in flight until the loan {@link #end}s. */
  void add(Chain chain, QueueEntry entry) {
    chain.inFlight = true;
    bytes += entry.bytes();
    items.add(new Batch.Item(chain, entry));
  }

  /** Its first updates, as a batch would have them. */
  Batch asBatch(int offered) {
    Batch batch = new Batch(Batch.Kind.USUAL);
    byChain(offered).map(items::get).forEach(item -> batch.add(item.chain(), item.entry()));
    return batch;
  }

  /** The answers to its first updates, in the order of {@link #asBatch}. */
  List<Answer> asInBatch(List<Answer> answers) {
    return byChain(answers.size()).map(answers::get).toList();
  }

  void end(int offered, Chains chains) {
    for (Batch.Item item : items.subList(0, offered)) {
      item.chain().offered = Math.max(item.chain().offered, item.entry().token());
    }
    for (Batch.Item item : items) {
      if (item.chain().inFlight) {
        item.chain().inFlight = false;
        chains.file(item.chain());
      }
    }
  }

  private Stream<Integer> byChain(int offered) {
    Map<Chain, List<Integer>> places = new LinkedHashMap<>();
    for (int i = 0; i < offered; i++) {
      places.computeIfAbsent(items.get(i).chain(), chain -> new ArrayList<>()).add(i);
    }
    return places.values().stream().flatMap(List::stream);
  }
}
