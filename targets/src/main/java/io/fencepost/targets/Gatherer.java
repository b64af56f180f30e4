package io.fencepost.targets;

import static com.google.common.base.Preconditions.checkState;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * Makes one call to a database of the lists that a node's shards hand in at about the same time,
 * and gives each its own answers. Calls never wait for each other. Any thread may use it.
 */
final class Gatherer<I, A> {
  static final int FULL_ITEMS = 2_000;
  static final int FULL_BYTES = 1 << 20;

  private static final double RATE_SECONDS = 2;

  interface Call<I, A> {
    CompletableFuture<List<A>> make(List<I> items, BooleanSupplier wanted);
  }

  private record Share<I, A>(
      List<I> items, BooleanSupplier wanted, CompletableFuture<List<A>> answers) {}

  private final class Round {
    final List<Share<I, A>> shares = new ArrayList<>();
    final Set<String> entities = new HashSet<>();
    int items;
    long bytes;

    /** Two reigns may offer the same entity, whose writes must stand together in a batch. */
    boolean tryToAdd(Share<I, A> share) {
      long more = share.items().stream().mapToLong(bytesOf::applyAsInt).sum();
      if (!shares.isEmpty()) {
        if (items + share.items().size() > FULL_ITEMS || bytes + more > FULL_BYTES) {
          return false;
        }
        shares.get(shares.size() - 1).items().forEach(it -> entities.add(entityOf.apply(it)));
        if (share.items().stream().map(entityOf).anyMatch(entities::contains)) {
          return false;
        }
      }
      items += share.items().size();
      bytes += more;
      return shares.add(share);
    }
  }

  private final Call<I, A> call;
  private final Executor later;
  private final Function<I, String> entityOf;
  private final ToIntFunction<I> bytesOf;

  /** From the first answer of the call and that of a share, the share's first answer. */
  private final BinaryOperator<A> asFirst;

  private List<Share<I, A>> waiting = new ArrayList<>();
  private double perSecond;
  private long countedNanos = System.nanoTime();

  private Gatherer(
      Call<I, A> call,
      Executor later,
      Function<I, String> entityOf,
      ToIntFunction<I> bytesOf,
      BinaryOperator<A> asFirst) {
    this.call = call;
    this.later = later;
    this.entityOf = entityOf;
    this.bytesOf = bytesOf;
    this.asFirst = asFirst;
  }

  static Gatherer<Write, Answer> ofWrites(Call<Write, Answer> call, Executor later) {
    return new Gatherer<>(
        call,
        later,
        Write::getEntity,
        Write::getSerializedSize,
        (ofCall, own) -> ofCall.getNeedsOrder() ? ofCall : own);
  }

  static <A> Gatherer<String, A> ofReads(Call<String, A> call, Executor later) {
    return new Gatherer<>(call, later, entity -> entity, String::length, (ofCall, own) -> own);
  }

  /**
   * @param wanted once it is false, the items are not sent
   */
  CompletableFuture<List<A>> add(List<I> items, BooleanSupplier wanted) {
    Share<I, A> share = new Share<>(items, wanted, new CompletableFuture<>());
    boolean first;
    synchronized (this) {
      perSecond = perSecond() + items.size() / RATE_SECONDS;
      countedNanos = System.nanoTime();
      first = waiting.isEmpty();
      waiting.add(share);
    }
    if (first) {
      later.execute(this::sendAll);
    }
    return share.answers();
  }

  /** Items, averaged over about two seconds. */
  synchronized double perSecond() {
    return perSecond * Math.exp((countedNanos - System.nanoTime()) / 1e9 / RATE_SECONDS);
  }

  private void sendAll() {
    List<Share<I, A>> due;
    synchronized (this) {
      due = waiting;
      waiting = new ArrayList<>();
    }
    // The short stand first, since a slow database may not reach the end of a call.
    due.sort(Comparator.comparingInt(share -> share.items().size()));
    Round round = new Round();
    for (Share<I, A> share : due) {
      if (!share.wanted().getAsBoolean()) {
        share
            .answers()
            .completeExceptionally(new IllegalStateException("The batch was held back."));
      } else if (!round.tryToAdd(share)) {
        send(round.shares);
        round = new Round();
        round.tryToAdd(share);
      }
    }
    if (!round.shares.isEmpty()) {
      send(round.shares);
    }
  }

  @SuppressWarnings("FutureReturnValueIgnored") // A failure goes to the shares.
  private void send(List<Share<I, A>> shares) {
    List<I> items = new ArrayList<>();
    shares.forEach(share -> items.addAll(share.items()));
    BooleanSupplier wanted = () -> shares.stream().allMatch(it -> it.wanted().getAsBoolean());
    CompletableFuture.completedFuture(items)
        .thenCompose(all -> call.make(all, wanted))
        .thenAccept(
            answers -> {
              checkState(
                  answers.size() == items.size(),
                  "The database answered %s of %s",
                  answers.size(),
                  items.size());
              shareOut(shares, answers);
            })
        .exceptionally(
            failure -> {
              shares.forEach(share -> share.answers().completeExceptionally(failure));
              return null;
            });
  }

  private void shareOut(List<Share<I, A>> shares, List<A> answers) {
    int from = 0;
    for (Share<I, A> share : shares) {
      List<A> own = new ArrayList<>(answers.subList(from, from + share.items().size()));
      from += own.size();
      if (!own.isEmpty()) {
        own.set(0, asFirst.apply(answers.get(0), own.get(0)));
      }
      share.answers().complete(own);
    }
  }
}
