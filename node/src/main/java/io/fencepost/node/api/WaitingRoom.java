package io.fencepost.node.api;

import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Failure;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The part of a budget that requests may hold while they wait for databases, so that an outage
 * leaves the rest to all others. Those that wait for the same databases may take only as much as
 * they leave free, so there is also room to wait for a database that is well. Any thread may call.
 */
final class WaitingRoom {
  static final Failure FULL = Failures.busy("Too many requests wait for those databases.");

  /**
   * @param databases stands for their names, in any order
   */
  record Seat(int databases, long bytes) {
    static Seat of(List<String> databases, long bytes) {
      return new Seat(databases.stream().sorted().toList().hashCode(), bytes);
    }
  }

  private final Map<Integer, Long> bytesByDatabases = new HashMap<>();
  private final long sizeBytes;
  private long takenBytes;

  private WaitingRoom(long sizeBytes) {
    this.sizeBytes = sizeBytes;
  }

  static WaitingRoom within(long budgetBytes) {
    return new WaitingRoom(budgetBytes / 2);
  }

  /** The size of a seat of which no more than so many fit. */
  long bytesOfOneIn(int seats) {
    return sizeBytes / seats;
  }

  synchronized boolean tryTake(Seat seat) {
    long leftBytes = sizeBytes - takenBytes - seat.bytes();
    if (bytesByDatabases.getOrDefault(seat.databases(), 0L) > leftBytes) {
      return false;
    }
    takenBytes += seat.bytes();
    bytesByDatabases.merge(seat.databases(), seat.bytes(), Long::sum);
    return true;
  }

  synchronized void leave(Seat seat) {
    takenBytes -= seat.bytes();
    bytesByDatabases.merge(seat.databases(), -seat.bytes(), Long::sum);
    bytesByDatabases.remove(seat.databases(), 0L);
  }
}
