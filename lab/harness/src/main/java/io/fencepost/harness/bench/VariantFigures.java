package io.fencepost.harness.bench;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.crew.StolenTime;
import io.fencepost.harness.workload.Variants;
import java.util.List;
import java.util.stream.IntStream;

/** Sums up those operations of one stream that were due in one variant's turns. */
final class VariantFigures {
  /** What one share of the entities adds. */
  record Sums(Waits.Packed waits, Waits.Packed busiestWaits) {}

  private final Recording recording;
  private final boolean isSecond;
  private final Waits waits = new Waits();
  private final Waits busiestWaits = new Waits();

  private VariantFigures(Recording recording, boolean isSecond) {
    this.recording = recording;
    this.isSecond = isSecond;
  }

  /** Two, or none if the run does not alternate. */
  static List<VariantFigures> of(Recording recording) {
    return recording.workload().variants().alternate()
        ? List.of(new VariantFigures(recording, false), new VariantFigures(recording, true))
        : List.of();
  }

  String name() {
    return isSecond ? "b" : "a";
  }

  void add(Operation operation, boolean busiest) {
    if (counts(operation.dueMicros() - recording.zeroMicros())) {
      StreamFigures.addWait(operation, waits);
      if (busiest) {
        StreamFigures.addWait(operation, busiestWaits);
      }
    }
  }

  Sums sums() {
    return new Sums(waits.packed(), busiestWaits.packed());
  }

  void add(Sums share) {
    waits.add(share.waits());
    busiestWaits.add(share.busiestWaits());
  }

  Report.Variant report(StolenTime stolen) {
    double stolenCores =
        IntStream.range(0, stolen.coresByWindow().size())
            .filter(window -> counts(window * StolenTime.WINDOW_MICROS))
            .mapToDouble(stolen::coresIn)
            .average()
            .orElse(0);
    return new Report.Variant(
        waits.finite(),
        waits.infinite(),
        waits.millisAt(50),
        waits.millisAt(99),
        waits.millisAt(99.9),
        busiestWaits.millisAt(99),
        Report.rounded(stolenCores));
  }

  private boolean counts(long sinceZeroMicros) {
    Variants variants = recording.workload().variants();
    double seconds = sinceZeroMicros / 1e6;
    return variants.hasSettledAt(seconds) && variants.isSecondAt(seconds) == isSecond;
  }
}
