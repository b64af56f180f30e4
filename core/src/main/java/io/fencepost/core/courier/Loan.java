package io.fencepost.core.courier;

import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.Answer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BiConsumer;

/**
 * Updates that a {@link Merger} may offer for this shard, in the order of their commits. It grows
 * at its end, and is settled from its front, so that the next batch can be gathered while the
 * database is at work on the last.
 */
final class Loan {
  /** Those that are not settled yet. */
  final List<Batch.Item> items = new ArrayList<>();

  /** When the first update that was left out was committed. */
  OptionalLong moreFromMicros = OptionalLong.empty();

  /** Whether it was an operator's cap that left it out, or the {@link FetchBudget}. */
  boolean isCapped;

  /** After how many bytes the gathering that is under way must end. */
  int roomBytes = Batch.FULL_BYTES;

  /** Of all that it has ever had. */
  long bytes;

  /** One of their updates was settled and not confirmed. So no later one may be. */
  private final Set<Chain> stopped = new HashSet<>();

  private long settled;

  long settled() {
    return settled;
  }

  long lent() {
    return settled + items.size();
  }

  /** What comes next would overtake an update that is back unconfirmed. */
  boolean mayGrow() {
    return stopped.isEmpty();
  }

  /** The chain is in no batch and no other loan until all that this has of it is settled. */
  void add(Chain chain, QueueEntry entry) {
    chain.loan = this;
    chain.lentThrough = entry.token();
    bytes += entry.bytes();
    items.add(new Batch.Item(chain, entry));
  }

  /**
   * Its first updates have been offered.
   *
   * @param answers one for each, or none
   * @param judge gets both chain by chain, as a batch has them
   */
  void settle(
      int count, List<Answer> answers, Chains chains, BiConsumer<Batch, List<Answer>> judge) {
    Map<Chain, List<Integer>> places = new LinkedHashMap<>();
    for (int i = 0; i < count; i++) {
      if (!stopped.contains(items.get(i).chain())) {
        places.computeIfAbsent(items.get(i).chain(), chain -> new ArrayList<>(1)).add(i);
      }
    }
    Batch batch = new Batch(Batch.Kind.USUAL);
    List<Answer> byChain = new ArrayList<>(answers.size());
    for (List<Integer> ofChain : places.values()) {
      for (int place : ofChain) {
        batch.add(items.get(place).chain(), items.get(place).entry());
        if (!answers.isEmpty()) {
          byChain.add(answers.get(place));
        }
      }
    }
    judge.accept(batch, byChain);
    release(count, /* wereOffered= */ true, chains);
  }

  /** Takes back all that is not settled. */
  void end(boolean mayHaveBeenOffered, Chains chains) {
    release(items.size(), mayHaveBeenOffered, chains);
  }

  private void release(int count, boolean wereOffered, Chains chains) {
    List<Batch.Item> front = items.subList(0, count);
    for (Batch.Item item : front) {
      Chain chain = item.chain();
      long token = item.entry().token();
      if (wereOffered) {
        chain.offered = Math.max(chain.offered, token);
      }
      if (token > chain.confirmed) {
        stopped.add(chain);
      }
      if (token == chain.lentThrough) {
        chain.loan = null;
        chain.lentThrough = 0;
        chains.file(chain);
      }
    }
    front.clear();
    settled += count;
  }
}
