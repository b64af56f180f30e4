package io.fencepost.core.courier;

import io.fencepost.core.state.ApplyQueue;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Keeps the courier's own tries of a parked update apart from an operator who gives it up. If a try
 * passes, the chain is unparked in the log first, and so nothing is given up.
 */
final class GivingUp {
  private record Held(Chain chain, Consumer<Runnable> action) {}

  private final ApplyQueue queue;
  private final Chains chains;
  private final Retries retries;
  private final List<Held> waiting = new ArrayList<>();

  GivingUp(ApplyQueue queue, Chains chains, Retries retries) {
    this.queue = queue;
    this.chains = chains;
    this.retries = retries;
  }

  void betweenTries(String entity, Consumer<Runnable> action) {
    if (queue.isParked(entity)) {
      Chain chain = chains.parkedChain(entity);
      chain.unreplayed++;
      waiting.add(new Held(chain, action));
      advance();
    } else {
      action.accept(() -> {});
    }
  }

  void advance() {
    for (Held held : List.copyOf(waiting)) {
      retries.withdraw(held.chain);
      if (!held.chain.isOut()) {
        waiting.remove(held);
        held.action.accept(() -> release(held.chain));
      }
    }
  }

  private void release(Chain chain) {
    chain.unreplayed--;
    chain.parked &= chain.unreplayed > 0 || queue.isParked(chain.entity);
    chains.file(chain);
  }
}
