package io.fencepost.cli.database;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.calls.DatabaseList;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;

/**
 * After a reboot the placement group waits with the shards, until a database has shown its marks.
 * If that has a new address, only the placement group could record it. So while a command waits for
 * that group, this has the nodes read the marks at the new address.
 */
final class MovedMarks implements AutoCloseable {
  private static final long PAUSE_MILLIS = 1_000;

  interface Change {
    Database appliedTo(Database listed) throws IOException;
  }

  private final NodeLinks links = new NodeLinks();
  private final ScheduledExecutorService thread =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).build());

  /** A group that answers at once leaves it nothing to do. */
  @SuppressWarnings("FutureReturnValueIgnored") // The command meets each failure by itself.
  void offerUntilClosed(List<String> endpoints, String name, Change change) {
    thread.scheduleWithFixedDelay(
        () -> offer(endpoints, name, change), PAUSE_MILLIS, PAUSE_MILLIS, MILLISECONDS);
  }

  private void offer(List<String> endpoints, String name, Change change) {
    try {
      Charter charter = links.newestCharter(endpoints);
      DatabaseCheckRequest request =
          DatabaseCheckRequest.newBuilder()
              .setDatabase(change.appliedTo(DatabaseList.named(name, charter)))
              .setOnlyMarks(true)
              .build();
      Futures.successfulAsList(
              charter.getMembersList().stream()
                  .map(member -> links.databaseCheck(member.getAddress()).check(request))
                  .toList())
          .get();
    } catch (IOException | ExecutionException | IllegalStateException toldByTheCommand) {
      // The nodes may still be starting.
    } catch (InterruptedException closed) {
      Thread.currentThread().interrupt();
    }
  }

  @Override
  public void close() {
    thread.shutdownNow();
    links.close();
  }
}
