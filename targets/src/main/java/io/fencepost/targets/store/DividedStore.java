package io.fencepost.targets.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One database that is kept in several stores, each of which has its own entities. Its address is
 * theirs with {@code +} between. Their order decides which has an entity, so it must never change.
 */
public final class DividedStore implements Target {
  private static final String SEPARATOR = "+";

  private final List<StoreClient> stores;

  private DividedStore(List<String> addresses) {
    stores = addresses.stream().map(StoreClient::new).toList();
  }

  /** The database at this address, be that one store or several. */
  public static Target connect(String address) {
    List<String> addresses = storesOf(address);
    return addresses.size() == 1 ? new StoreClient(address) : new DividedStore(addresses);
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
    List<List<Write>> batches = new ArrayList<>();
    stores.forEach(store -> batches.add(new ArrayList<>()));
    int[] places = new int[writes.size()];
    for (int i = 0; i < places.length; i++) {
      places[i] = storeOf(writes.get(i).getEntity(), stores.size());
      batches.get(places[i]).add(writes.get(i));
    }
    List<CompletableFuture<List<Answer>>> calls = new ArrayList<>();
    for (int i = 0; i < stores.size(); i++) {
      boolean isNeeded = writes.isEmpty() || !batches.get(i).isEmpty();
      calls.add(
          isNeeded
              ? stores.get(i).apply(batches.get(i))
              : CompletableFuture.completedFuture(List.of()));
    }
    return CompletableFuture.allOf(calls.toArray(CompletableFuture<?>[]::new))
        .thenApply(answered -> merge(calls, places));
  }

  @Override
  public void close() {
    stores.forEach(StoreClient::close);
  }

  private static List<Answer> merge(List<CompletableFuture<List<Answer>>> calls, int[] places) {
    List<Iterator<Answer>> answers = calls.stream().map(call -> call.join().iterator()).toList();
    return Arrays.stream(places).mapToObj(place -> answers.get(place).next()).toList();
  }
}
