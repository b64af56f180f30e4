package io.fencepost.core.courier;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.Backlog;
import io.fencepost.core.state.QueueEntry;
import java.util.ArrayList;
import java.util.List;

/**
 * Reads the backlog in commit order. What has arrived meanwhile is let through on top of the pace.
 */
final class CatchUp {
  private final ApplyQueue queue;
  private final Chains chains;
  private final Pace pace;
  private final Ports ports;
  private final Runnable onFetched;
  private boolean fetching;
  private long lastEnd;

  CatchUp(ApplyQueue queue, Chains chains, Pace pace, Ports ports, Runnable onFetched) {
    this.queue = queue;
    this.chains = chains;
    this.pace = pace;
    this.ports = ports;
    this.onFetched = onFetched;
  }

  void fetchIfDue(long nowNanos) {
    long from = chains.nextPosition;
    long until = queue.line().start();
    long arrived = Math.min(queue.line().end() - lastEnd, Batch.MAX_ENTRIES);
    long most = Math.min(pace.allowance() + arrived, 2 * Batch.MAX_ENTRIES);
    if (fetching || from >= until || !chains.hasRoom() || most == 0) {
      return;
    }
    lastEnd = queue.line().end();
    fetching = true;
    Backlog backlog = queue.backlog();
    List<QueueEntry> entries = new ArrayList<>();
    ports
        .fetchers()
        .run(
            () -> backlog.read(from, until, entry -> entries.add(entry) && entries.size() < most),
            reachedEnd -> {
              fetching = false;
              entries.forEach(chains::take);
              chains.nextPosition =
                  reachedEnd ? until : entries.get(entries.size() - 1).position() + 1;
              pace.spend((int) Math.max(0, entries.size() - arrived));
              onFetched.run();
            });
  }
}
