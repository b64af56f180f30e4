package io.fencepost.targets.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.OwnedTarget;
import io.fencepost.targets.Target;
import io.fencepost.targets.Targets;
import io.fencepost.targets.Usage;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * One database that is kept in several stores, each of which has its own entities. Its address is
 * theirs with {@code +} between. Their order decides which has an entity, so it must never change.
 */
public final class DividedStore implements Target {
  private static final String SEPARATOR = "+";

  private final List<Target> stores;

  private DividedStore(List<Target> stores) {
    this.stores = stores;
  }

  /** The database at this address, be that one store or several. */
  public static Target connect(String address) {
    return connect(address, () -> Usage.NEW);
  }

  public static Target connect(String address, FenceOwner owner) {
    return connect(address, owner, Tls.ofProcess(), Targets.IN_A_MOMENT);
  }

  /** Each store bears the stamp by itself. */
  public static Target connect(
      String address, FenceOwner owner, Optional<Tls> tls, Executor gathering) {
    List<Target> stores =
        storesOf(address).stream()
            .map(it -> OwnedTarget.of(new StoreClient(it, owner.stamp(), tls), owner, gathering))
            .toList();
    return stores.size() == 1 ? stores.get(0) : new DividedStore(stores);
  }

  public static List<String> storesOf(String address) {
    return Splitter.on(SEPARATOR).splitToList(address);
  }

  public static String addressOf(List<String> stores) {
    return String.join(SEPARATOR, stores);
  }

  /** Not by the shards' hash, so that a shard's backlog drains into all the stores at once. */
  static int storeOf(String entity, int stores) {
    return Math.floorMod(Hashing.murmur3_32_fixed().hashString(entity, UTF_8).asInt(), stores);
  }

  /** Fails if any store that it needs does. An empty batch asks them all. */
  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return scatter(writes, Write::getEntity, Target::apply);
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    return scatter(entities, entity -> entity, (store, some) -> store.read(some, withValues));
  }

  @Override
  public CompletableFuture<List<Boolean>> mayHaveHad(List<AskedKey> keys) {
    return scatter(keys, AskedKey::getEntity, Target::mayHaveHad);
  }

  /** One store after the other. An entity tells which store it came from. */
  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return page(after.isEmpty() ? 0 : storeOf(after, stores.size()), after, mostRows, withValues);
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    List<CompletableFuture<List<Finding>>> calls = stores.stream().map(Target::check).toList();
    return allOf(calls)
        .thenApply(done -> calls.stream().flatMap(call -> call.join().stream()).toList());
  }

  @Override
  public List<Finding> checkOwner() {
    return stores.stream().flatMap(store -> store.checkOwner().stream()).distinct().toList();
  }

  @Override
  public CompletableFuture<Boolean> wasOwn() {
    List<CompletableFuture<Boolean>> calls = stores.stream().map(Target::wasOwn).toList();
    return allOf(calls).thenApply(done -> calls.stream().allMatch(CompletableFuture::join));
  }

  @Override
  public void takeOver() {
    stores.forEach(Target::takeOver);
  }

  @Override
  public CompletableFuture<?> markPause() {
    return allOf(stores.stream().map(Target::markPause).toList());
  }

  /** The first store keeps them for all. */
  @Override
  public CompletableFuture<List<ShardMark>> marks() {
    return stores.get(0).marks();
  }

  @Override
  public CompletableFuture<List<ShardMark>> mark(MarkChange change, boolean beforeDelivery) {
    return stores.get(0).mark(change, beforeDelivery);
  }

  @Override
  public boolean markMetAnothersStamp() {
    return stores.get(0).markMetAnothersStamp();
  }

  @Override
  public void close() {
    stores.forEach(Target::close);
  }

  private CompletableFuture<List<HeldRow>> page(
      int store, String after, int mostRows, boolean withValues) {
    return stores
        .get(store)
        .page(after, mostRows, withValues)
        .thenCompose(
            rows ->
                rows.isEmpty() && store + 1 < stores.size()
                    ? page(store + 1, "", mostRows, withValues)
                    : CompletableFuture.completedFuture(rows));
  }

  private <Q, A> CompletableFuture<List<A>> scatter(
      List<Q> questions,
      Function<Q, String> entityOf,
      BiFunction<Target, List<Q>, CompletableFuture<List<A>>> ask) {
    List<List<Q>> batches = new ArrayList<>();
    stores.forEach(store -> batches.add(new ArrayList<>()));
    int[] places = new int[questions.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = storeOf(entityOf.apply(questions.get(i)), stores.size());
      batches.get(places[i]).add(questions.get(i));
    }
    List<CompletableFuture<List<A>>> calls = new ArrayList<>();
    for (int i = 0; i < stores.size(); i++) {
      boolean isNeeded = questions.isEmpty() || !batches.get(i).isEmpty();
      calls.add(
          isNeeded
              ? ask.apply(stores.get(i), batches.get(i))
              : CompletableFuture.completedFuture(List.of()));
    }
    return allOf(calls).thenApply(answered -> merge(calls, places));
  }

  private static CompletableFuture<Void> allOf(List<? extends CompletableFuture<?>> calls) {
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new));
  }

  private static <A> List<A> merge(List<CompletableFuture<List<A>>> calls, int[] places) {
    List<Iterator<A>> answers = calls.stream().map(call -> call.join().iterator()).toList();
    return Arrays.stream(places).mapToObj(place -> answers.get(place).next()).toList();
  }
}
