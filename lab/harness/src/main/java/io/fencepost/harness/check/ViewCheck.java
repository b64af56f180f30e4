package io.fencepost.harness.check;

import io.fencepost.harness.check.HighWater.Mark;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.WriteIds;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Checks every record that a read or a grant showed against one entity's chain. */
final class ViewCheck {
  private final int entity;
  private final Chain chain;
  private final Draws draws;
  private final long skewMicros;
  private final Findings findings;

  ViewCheck(int entity, Chain chain, Draws draws, long skewMicros, Findings findings) {
    this.entity = entity;
    this.chain = chain;
    this.draws = draws;
    this.skewMicros = skewMicros;
    this.findings = findings;
  }

  void run(List<Operation> operations) {
    checkNoUpdateIsLost();
    HighWater durable = durableVersions(operations);
    List<Operation> updates = new ArrayList<>();
    for (Operation operation : operations) {
      if (mayShareAGrant(operation)) {
        updates.add(operation);
      } else if (operation.shownMicros() != 0) {
        checkView(operation, operation.beganMicros(), false, durable);
      }
    }
    checkUpdates(updates, durable);
  }

  private void checkNoUpdateIsLost() {
    Object before = "nothing was saved before it";
    long version = 0;
    for (Write write : chain.writes()) {
      if (write.operation.op() == Op.UPDATE && write.operation.versionShown() != version) {
        findings.add(
            Rule.LOST_UPDATE,
            entity,
            "an update did not build on version " + version,
            before,
            write);
      }
      before = write;
      version = write.token;
    }
  }

  /**
   * A client's overlapping callers share grants, which excuses two things in a run whose caller
   * learned nothing from it. Its grant may have been asked for as early as the first of those
   * callers began. And it may have seen the version of an earlier caller in its turn, which was
   * then refused with it. A run that changed nothing or threw, and whose caller was told so, has no
   * more excuse than a read.
   *
   * <p>A preview from which the caller learned nothing may be stale or never saved. If it shows a
   * version that was saved, it must still show it truly. One that the caller did learn from is
   * checked as a read, and no preview counts as evidence that its version was durable.
   */
  private void checkUpdates(List<Operation> updates, HighWater durable) {
    updates.sort(
        Comparator.comparingInt(Operation::client).thenComparingLong(Operation::beganMicros));
    int first = 0;
    long busyUntilMicros = 0;
    for (int i = 0; i < updates.size(); i++) {
      Operation update = updates.get(i);
      if (update.client() != updates.get(first).client()
          || (i > first && update.beganMicros() > busyUntilMicros)) {
        checkOverlapping(updates.subList(first, i), durable);
        first = i;
        busyUntilMicros = 0;
      }
      // A caller that gave up may leave its request for the lock to whoever comes next.
      boolean gaveUp = update.outcome() == Outcome.REFUSED || update.outcome() == Outcome.UNKNOWN;
      busyUntilMicros = Math.max(busyUntilMicros, gaveUp ? Long.MAX_VALUE : update.endedMicros());
    }
    checkOverlapping(updates.subList(first, updates.size()), durable);
  }

  private void checkOverlapping(List<Operation> updates, HighWater durable) {
    int unsavedWrites = 0;
    for (Operation update : updates) {
      unsavedWrites += isUnsavedWrite(update) ? 1 : 0;
    }
    for (Operation update : updates) {
      if (update.outcome() == Outcome.SUCCEEDED) {
        checkView(update, update.beganMicros(), false, durable);
      } else if (update.sawPreview()) {
        checkContent(update, /* mayBeUnsaved= */ true);
      } else if (update.shownMicros() != 0) {
        boolean mayFollowUnsaved = unsavedWrites > (isUnsavedWrite(update) ? 1 : 0);
        checkView(update, updates.get(0).beganMicros(), mayFollowUnsaved, durable);
      }
    }
  }

  private void checkView(
      Operation viewer, long askedMicros, boolean mayFollowUnsaved, HighWater durable) {
    Mark newer = durable.above(viewer.versionShown(), askedMicros - skewMicros);
    if (newer != null) {
      String detail = "a caller was shown less than version " + newer.value() + ", known before";
      findings.add(Rule.STALE_VIEW, entity, detail, newer.witness(), viewer);
    }
    checkContent(viewer, mayFollowUnsaved);
  }

  private void checkContent(Operation viewer, boolean mayBeUnsaved) {
    int position = chain.positionOf(viewer.versionShown());
    if (position < 0) {
      if (!mayBeUnsaved) {
        findings.add(Rule.UNSAVED_VIEW, entity, "a version was shown but never saved", viewer);
      }
    } else if (viewer.digestShown() != digestFor(viewer, position)) {
      findings.add(Rule.WRONG_PARTS, entity, "a version was shown with the wrong parts", viewer);
    } else if (position > 0) {
      Write writer = chain.writeAt(position);
      if (writer.operation.sentMicros() > viewer.shownMicros() + skewMicros) {
        findings.add(
            Rule.UNSAVED_VIEW, entity, "a version was shown before it was sent", viewer, writer);
      }
    }
  }

  private long digestFor(Operation viewer, int position) {
    boolean askedForSome =
        viewer.op() == Op.UPDATE
            && WriteIds.stream(viewer.id()) != WriteIds.PRELOAD
            && draws.shapeOf(viewer.id()).only();
    return askedForSome
        ? chain.digestAt(position, draws.targets(viewer.id(), entity))
        : chain.digestAt(position);
  }

  /** Once a version was acknowledged, or shown as durable, nobody may see an older one. */
  private HighWater durableVersions(List<Operation> operations) {
    List<Mark> marks = new ArrayList<>();
    for (Operation operation : operations) {
      if (operation.isSavedWrite()) {
        marks.add(new Mark(operation.endedMicros(), operation.token(), operation));
      }
      int position = chain.positionOf(operation.versionShown());
      if (operation.isAnsweredRead() && position > 0) {
        marks.add(new Mark(operation.endedMicros(), operation.versionShown(), operation));
      }
      if (operation.shownMicros() != 0
          && position > 0
          && !operation.sawPreview()
          && !mayShareATurn(operation, chain.writeAt(position).operation)) {
        marks.add(new Mark(operation.shownMicros(), operation.versionShown(), operation));
      }
    }
    return new HighWater(marks);
  }

  /** One under a preview excuses nothing that a grant showed. */
  private static boolean isUnsavedWrite(Operation update) {
    return update.sentMicros() != 0 && !update.isSavedWrite() && !update.sawPreview();
  }

  private static boolean mayShareATurn(Operation one, Operation other) {
    return one.client() == other.client() && mayShareAGrant(one) && mayShareAGrant(other);
  }

  /** Callers that stall or abandon take a lock of their own. */
  private static boolean mayShareAGrant(Operation operation) {
    return operation.op() == Op.UPDATE && operation.conduct() == Conduct.NORMAL;
  }
}
