package io.fencepost.harness.traffic;

import io.fencepost.client.Fencepost;
import io.fencepost.harness.workload.Draws;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A share of a workload's application servers, each a client object with its own connections. */
final class Clients implements AutoCloseable {
  /** Enough that a client very likely meets the leader of every shard of a small cluster. */
  private static final int GREETINGS = 16;

  private final Int2ObjectMap<Fencepost> byNumber = new Int2ObjectOpenHashMap<>();

  Clients(String endpoints, int count, Share share) {
    for (int number = share.index(); number < count; number += share.count()) {
      byNumber.put(number, Fencepost.builder(endpoints).executor(Runnable::run).connect());
    }
  }

  Fencepost get(int number) {
    return byNumber.get(number);
  }

  /** Returns once every client has been answered, and throws if one is not. */
  void awaitConnected() {
    for (int entity = 0; entity < GREETINGS; entity++) {
      List<CompletableFuture<?>> reads = new ArrayList<>();
      for (Fencepost client : byNumber.values()) {
        reads.add(client.getAsync(Draws.key(entity)));
      }
      reads.forEach(CompletableFuture::join);
    }
  }

  @Override
  public void close() {
    byNumber.values().forEach(Fencepost::close);
  }
}
