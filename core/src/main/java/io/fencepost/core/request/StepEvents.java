package io.fencepost.core.request;

import io.fencepost.protocol.Event;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import java.util.function.Supplier;

/** Puts events into the update that a commit or a patch makes. */
public final class StepEvents {
  private StepEvents() {}

  /**
   * Call it once the step has its parts, and for each event in turn.
   *
   * @param link gives the database's {@code previous} and {@code first}, if the step has nothing
   *     for it yet
   */
  public static void add(
      Step.Builder step, int database, Event event, Supplier<StepPart.Builder> link) {
    QueuedEvent queued =
        QueuedEvent.newBuilder().setType(event.getType()).setValue(event.getValue()).build();
    for (int i = 0; i < step.getPartsCount(); i++) {
      if (step.getPartsOrBuilder(i).getDatabase() == database) {
        step.getPartsBuilder(i).addEvents(queued);
        return;
      }
    }
    step.addParts(link.get().setDatabase(database).setKeepsValue(true).addEvents(queued));
  }
}
