package io.fencepost.core.reign;

import com.google.protobuf.ByteString;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Progress;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What is queued of the entities that are waited for. However many wait for one, they share one
 * small record of it, and one look at the queue each time that replay has moved it on.
 */
final class AwaitedChains {
  private record Name(ApplyQueue queue, String entity) {}

  /** Of an entry in a queue's line, which progress names by this alone. */
  private record Place(ApplyQueue queue, long position) {}

  private final Map<Name, Chain> byName = new HashMap<>();
  private final Map<Place, Chain> byOldest = new HashMap<>();

  /** One entity's updates in one queue. */
  final class Chain {
    final ApplyQueue queue;
    final String entity;

    /** Those that last found their update, or one before it, still queued. */
    final Set<DeliveryWatch> heldBack = new LinkedHashSet<>();

    private int watches;
    private @Nullable QueueEntry oldest;
    private @Nullable ParkedChain parked;
    private boolean knowsIfParked;

    /** The chain is empty for as long as the queue's line ends here. */
    private long emptyAtEnd = -1;

    private Chain(Name name) {
      queue = name.queue();
      entity = name.entity();
    }

    /** Without its value and events. */
    @Nullable QueueEntry oldest() {
      if (oldest == null && emptyAtEnd != queue.line().end()) {
        QueueEntry shelved = queue.backlogCount() == 0 ? null : queue.backlog().oldestOf(entity);
        QueueEntry found = shelved == null ? queue.line().oldestOf(entity) : shelved;
        emptyAtEnd = found == null ? queue.line().end() : -1;
        oldest = found == null ? null : found.withOnly(ByteString.EMPTY);
        if (found != null && shelved == null && watches > 0) {
          byOldest.put(new Place(queue, found.position()), this);
        }
      }
      return oldest;
    }

    Optional<ParkedChain> parked() {
      if (!knowsIfParked) {
        parked = queue.parked() == 0 ? null : queue.backlog().parkedChain(entity).orElse(null);
        knowsIfParked = true;
      }
      return Optional.ofNullable(parked);
    }

    void forgetIfParked() {
      knowsIfParked = false;
    }

    private void forgetOldest() {
      if (oldest != null) {
        byOldest.remove(new Place(queue, oldest.position()));
        oldest = null;
      }
    }

    /** Returns the watches to which that makes a difference. */
    private List<DeliveryWatch> lookAgain() {
      Optional<ParkedChain> parkedBefore = Optional.ofNullable(parked);
      forgetOldest();
      forgetIfParked();
      QueueEntry next = oldest();
      return next == null || !parked().equals(parkedBefore)
          ? List.copyOf(heldBack)
          : heldBack.stream().filter(watch -> watch.heeds(queue, next)).toList();
    }
  }

  /** Unless it is waited for, it is good only until the next replay. */
  Chain of(ApplyQueue queue, String entity) {
    Name name = new Name(queue, entity);
    Chain chain = byName.get(name);
    return chain == null ? new Chain(name) : chain;
  }

  void join(ApplyQueue queue, DeliveryWatch watch) {
    byName.computeIfAbsent(new Name(queue, watch.call.entity()), Chain::new).watches++;
  }

  void leave(ApplyQueue queue, DeliveryWatch watch) {
    Chain chain = of(queue, watch.call.entity());
    chain.heldBack.remove(watch);
    if (--chain.watches == 0) {
      chain.forgetOldest();
      byName.remove(new Name(queue, chain.entity));
    }
  }

  /** That has been replayed. Returns the watches that must look again. */
  List<DeliveryWatch> movedBy(ApplyQueue queue, Progress progress) {
    Set<Name> moved = new LinkedHashSet<>();
    for (int i = 0; i < progress.getConfirmedRangesCount(); i += 2) {
      long last = progress.getConfirmedRanges(i + 1);
      for (long position = progress.getConfirmedRanges(i); position <= last; position++) {
        Chain chain = byOldest.get(new Place(queue, position));
        if (chain != null) {
          moved.add(new Name(queue, chain.entity));
        }
      }
    }
    progress.getConfirmedBacklogList().forEach(it -> moved.add(new Name(queue, it.getEntity())));
    progress.getParkedList().forEach(it -> moved.add(new Name(queue, it.getEntity())));
    return moved.stream()
        .flatMap(name -> Optional.ofNullable(byName.get(name)).stream())
        .flatMap(chain -> chain.lookAgain().stream())
        .toList();
  }
}
