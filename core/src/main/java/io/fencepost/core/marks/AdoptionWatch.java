package io.fencepost.core.marks;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.AdoptionWitness;
import io.fencepost.protocol.Progress;
import io.fencepost.protocol.ShardMark;
import java.util.Comparator;
import java.util.List;

/**
 * Notices a database that has gone back to before rows were adopted from it, and so may lack any of
 * them. Such rows have no token to read back. But the shard's mark goes back with the database.
 */
final class AdoptionWatch {
  private static final Comparator<ShardMark> BY_AGE =
      Comparator.comparingLong((ShardMark mark) -> mark.getReign().getNumber())
          .thenComparingLong(mark -> mark.getReign().getEntries());

  private final ApplyQueue queue;
  private final Ports ports;
  private final MarkLog log;

  /** The last adoption before the change that is under way. */
  private long covered;

  AdoptionWatch(ApplyQueue queue, Ports ports, MarkLog log) {
    this.queue = queue;
    this.ports = ports;
    this.log = log;
  }

  void sending() {
    covered = queue.witnesses().lastAdoption();
  }

  /** The database's answer to the change that was to write {@code next}. */
  void shown(ShardMark next, List<ShardMark> held) {
    AdoptionWitness witness = queue.witnesses().adoption();
    Progress.Builder progress = Progress.newBuilder().setDatabase(queue.database().getId());
    if (queue.witnesses().alarm().isEmpty() && hasLost(witness, next, held)) {
      progress
          .getAlarmBuilder()
          .setNoticedMs(ports.wallClock().getAsLong())
          .getLostBuilder()
          .setToken(witness.getToken());
      log.add(progress.build(), () -> {});
    } else if (covered > 0 && covered != witness.getToken() && held.contains(next)) {
      progress.getAdoptionBuilder().setToken(covered).setMark(next);
      log.add(progress.build(), () -> {});
    }
  }

  /** Only the shard's own mark is sure to be shown, and a child's witness may be its parent's. */
  static boolean hasLost(AdoptionWitness adoption, ShardMark next, List<ShardMark> held) {
    if (!adoption.hasMark()) {
      return false;
    }
    ShardMark witness = adoption.getMark();
    return held.stream().anyMatch(mark -> precedes(mark, witness))
        || (witness.getShard() == next.getShard()
            && held.stream().noneMatch(mark -> mark.getShard() == witness.getShard()));
  }

  private static boolean precedes(ShardMark mark, ShardMark other) {
    return mark.getShard() == other.getShard()
        && mark.getDatabase() == other.getDatabase()
        && mark.getHistory() <= other.getHistory()
        && BY_AGE.compare(mark, other) < 0;
  }
}
