package io.fencepost.harness.crew;

import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** An {@link InjectedFault} in times that mean something on another machine. */
public record TimedFault(
    Fault fault, List<String> victims, long beganMicros, long inForceMicros, long endedMicros) {
  public static TimedFault of(InjectedFault injected) {
    return new TimedFault(
        injected.fault(),
        injected.victims(),
        HistoryClock.fromNanoTime(injected.beganNanos()),
        HistoryClock.fromNanoTime(injected.inForceNanos()),
        HistoryClock.fromNanoTime(injected.endedNanos()));
  }

  public InjectedFault injected(LongUnaryOperator toNear) {
    return new InjectedFault(
        fault,
        victims,
        HistoryClock.toNanoTime(toNear.applyAsLong(beganMicros)),
        HistoryClock.toNanoTime(toNear.applyAsLong(inForceMicros)),
        HistoryClock.toNanoTime(toNear.applyAsLong(endedMicros)));
  }
}
