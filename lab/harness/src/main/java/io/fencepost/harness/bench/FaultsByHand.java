package io.fencepost.harness.bench;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.crew.Round;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;

/** Tells the operator when to do and undo faults, and takes it that they are done on time. */
final class FaultsByHand {
  static final List<String> VICTIMS = List.of("by hand");

  private FaultsByHand() {}

  /** Returns at once. */
  static List<InjectedFault> announce(List<Fault> faults, Round round, Progress progress) {
    List<InjectedFault> planned = new ArrayList<>();
    for (Fault fault : faults) {
      long beganMicros = round.zeroMicros() + (long) (fault.atSeconds() * 1e6);
      double seconds = Objects.requireNonNullElse(fault.forSeconds(), 1e9);
      long endedMicros = Math.min(round.endMicros(), beganMicros + (long) (seconds * 1e6));
      String what = fault.kind().label() + " " + fault.target();
      progress.note(
          "By hand: %s from Unix time %.1f until %.1f"
              .formatted(what, beganMicros / 1e6, endedMicros / 1e6));
      progress.noteAt(beganMicros, "Do now: " + what);
      progress.noteAt(endedMicros, "Undo now: " + what);
      long beganNanos = HistoryClock.toNanoTime(beganMicros);
      planned.add(
          new InjectedFault(
              fault, VICTIMS, beganNanos, beganNanos, HistoryClock.toNanoTime(endedMicros)));
    }
    return planned;
  }
}
