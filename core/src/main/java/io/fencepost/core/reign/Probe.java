package io.fencepost.core.reign;

import io.fencepost.protocol.Database;
import java.util.List;

/**
 * Knows whether an importing database is away, so that callers who can do without it need not wait
 * for it each time.
 *
 * <p>A read of rows that fails or hangs proves nothing, since one row may be to blame. So it only
 * starts a probe: a read of a key of its own, which is repeated until it is answered. The database
 * is thus found to be back even if nobody asks for it.
 */
final class Probe {
  private static final List<String> KEY = List.of("fencepost/probe");
  private static final long PATIENCE_MILLIS = 1_000;
  private static final long PAUSE_MILLIS = 100;

  private final Context reign;
  private final Database database;
  private boolean probing;
  private boolean away;

  Probe(Context reign, Database database) {
    this.reign = reign;
    this.database = database;
  }

  boolean isAway() {
    return away;
  }

  /** A read of rows has left. Its sender cancels the timer when that ends. */
  Timers.Timer watchRead() {
    return reign.timers().after(PATIENCE_MILLIS, this::suspect);
  }

  void answered() {
    away = false;
  }

  void suspect() {
    if (!probing) {
      probing = true;
      send();
    }
  }

  private void send() {
    if (reign.state().queues().withId(database.getId()).isPaused()) {
      // A read would make the tables of a database that has never been used.
      reign.timers().after(PAUSE_MILLIS, this::send);
      return;
    }
    Timers.Timer patience = reign.timers().after(PATIENCE_MILLIS, () -> away = true);
    reign
        .ports()
        .databases()
        .read(
            database,
            KEY,
            /* withValues= */ true,
            rows -> {
              reign.timers().cancel(patience);
              probing = false;
              away = false;
            },
            error -> {
              reign.timers().cancel(patience);
              away = true;
              reign.timers().after(PAUSE_MILLIS, this::send);
            });
  }
}
