package io.fencepost.targets.store;

import io.fencepost.targets.Target;
import io.fencepost.targets.TargetConformance;
import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;

class StoreConformanceTest extends TargetConformance {
  @TempDir Path data;
  private String address = "127.0.0.1:0";
  private @Nullable StoreServer server;

  @Override
  protected void startDatabase() throws IOException {
    server = StoreServer.start(data, address, HistoryMode.FULL);
    address = server.address();
  }

  @Override
  protected void stopDatabase() {
    if (server != null) {
      server.close();
    }
  }

  @Override
  protected Target connect() {
    return new StoreClient(address);
  }

  @Override
  protected String valueOf(String entity) {
    try (StoreClient client = new StoreClient(address)) {
      return client.get(entity).getValue().toStringUtf8();
    }
  }
}
