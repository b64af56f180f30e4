package io.fencepost.targets.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Target;
import io.fencepost.targets.TargetConformance;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletionException;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DividedStoreTest extends TargetConformance {
  private static final int STORES = 3;

  @TempDir Path data;
  private final List<String> addresses =
      new ArrayList<>(Collections.nCopies(STORES, "127.0.0.1:0"));
  private final List<StoreServer> servers = new ArrayList<>();

  @Test
  void oneShardsEntitiesGoEvenlyToAllTheStores() {
    List<Write> writes =
        IntStream.range(0, 72_000)
            .mapToObj(number -> write("patient/" + number, 1, 0))
            .filter(write -> KeyHash.of(write.getEntity()) < KeyHash.SPACE / 24)
            .toList();
    try (Target database = connect()) {
      database.apply(writes).join();
    }
    for (String address : addresses) {
      try (StoreClient store = new StoreClient(address)) {
        assertThat(store.stats().getApplied()).isBetween(850L, 1_150L);
      }
    }
  }

  @Test
  void aBatchFailsIfOneOfItsStoresIsDown() {
    servers.get(1).close();
    List<Write> writes = IntStream.range(0, 30).mapToObj(i -> write("e" + i, 1, 0)).toList();
    try (Target database = connect()) {
      assertThatThrownBy(database.apply(writes)::join).isInstanceOf(CompletionException.class);
    }
  }

  @Override
  protected void startDatabase() throws IOException {
    for (int i = 0; i < STORES; i++) {
      servers.add(StoreServer.start(data.resolve("s" + i), addresses.get(i), HistoryMode.FULL));
      addresses.set(i, servers.get(i).address());
    }
  }

  @Override
  protected void stopDatabase() {
    servers.forEach(StoreServer::close);
    servers.clear();
  }

  @Override
  protected Target connect() {
    return DividedStore.connect(DividedStore.addressOf(addresses));
  }

  @Override
  protected String valueOf(String entity) {
    try (StoreClient store = new StoreClient(addresses.get(DividedStore.storeOf(entity, STORES)))) {
      return store.get(entity).getValue().toStringUtf8();
    }
  }
}
