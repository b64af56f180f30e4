package io.fencepost.harness.check;

import com.google.common.base.Throwables;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.targets.store.StoreClient;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * A store that nothing writes to. It gives the same rows each time, so a read goes on where its
 * connection broke, and visits each row once.
 */
final class QuietStore implements Ledger {
  private static final int MAX_ATTEMPTS = 30;
  private static final Duration PAUSE = Duration.ofMillis(500);

  private final String address;
  private final StoreClient store;

  QuietStore(String address) {
    this.address = address;
    this.store = new StoreClient(address);
  }

  @Override
  public long position() {
    return store.stats().getApplied();
  }

  @Override
  public boolean keepsSums() {
    return true;
  }

  @Override
  public void history(long skippedWrites, Consumer<AppliedWrite> visitor) {
    AtomicLong visited = new AtomicLong(skippedWrites);
    persist(
        () ->
            store.history(
                visited.get(),
                /* withValues= */ false,
                visitor.andThen(write -> visited.incrementAndGet())));
  }

  @Override
  public void scan(Consumer<StoredEntity> visitor) {
    AtomicLong visited = new AtomicLong();
    persist(
        () -> {
          AtomicLong received = new AtomicLong();
          store.scan(
              /* withValues= */ true,
              stored -> {
                if (received.incrementAndGet() > visited.get()) {
                  visitor.accept(stored);
                  visited.incrementAndGet();
                }
              });
        });
  }

  @Override
  public void close() {
    store.close();
  }

  private void persist(Runnable read) {
    for (int attempt = 1; ; attempt++) {
      try {
        read.run();
        return;
      } catch (StatusRuntimeException e) {
        if (e.getStatus().getCode() != Status.Code.UNAVAILABLE || attempt == MAX_ATTEMPTS) {
          throw new IllegalStateException(
              "Cannot read the store at %s, so there is no verdict: %s"
                  .formatted(address, Throwables.getRootCause(e).getMessage()),
              e);
        }
      }
      Polling.sleep(PAUSE);
    }
  }
}
