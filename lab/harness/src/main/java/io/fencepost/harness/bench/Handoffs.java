package io.fencepost.harness.bench;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.WriteIds;
import io.fencepost.protocol.Limits;
import java.util.Comparator;
import java.util.List;

/** Measures how long an entity's lock takes to reach a caller that is already waiting for it. */
final class Handoffs {
  private final Recording recording;
  private final List<StreamFigures> streams;

  Handoffs(Recording recording, List<StreamFigures> streams) {
    this.recording = recording;
    this.streams = streams;
  }

  /** Takes one entity's operations. Any thread may call it. */
  void measure(List<Operation> operations) {
    operations.removeIf(operation -> operation.token() == 0);
    operations.sort(Comparator.comparingLong(Operation::token));
    for (int i = 1; i < operations.size(); i++) {
      Operation holder = operations.get(i - 1);
      Operation next = operations.get(i);
      if (holder.op() != Op.UPDATE || next.op() != Op.UPDATE) {
        continue;
      }
      if (holder.isSavedWrite()) {
        measureAfterCommit(holder, next);
      } else if (holder.conduct() != Conduct.NORMAL) {
        measureAfterExpiry(holder, next);
      }
    }
  }

  private void measureAfterCommit(Operation holder, Operation next) {
    // Within a shared turn the lock does not move, and counting that would flatter the figure.
    boolean sameTurn =
        holder.client() == next.client() && next.shownMicros() < holder.endedMicros();
    if (!sameTurn && next.beganMicros() < holder.sentMicros() && recording.isTimed(next)) {
      streams.get(WriteIds.stream(next.id())).addHandoff(next.shownMicros() - holder.sentMicros());
    }
  }

  private void measureAfterExpiry(Operation holder, Operation next) {
    int stream = WriteIds.stream(holder.id());
    int asked = recording.workload().traffic().get(stream).leaseMillis();
    long leaseEndMicros =
        holder.shownMicros() + 1000L * (asked == 0 ? Limits.DEFAULT_LEASE_MILLIS : asked);
    if (next.beganMicros() < leaseEndMicros && recording.isTimed(holder)) {
      streams.get(stream).addExpiryHandoff(next.shownMicros() - leaseEndMicros);
    }
  }
}
