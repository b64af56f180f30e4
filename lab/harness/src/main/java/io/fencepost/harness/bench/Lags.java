package io.fencepost.harness.bench;

import io.fencepost.harness.check.StoreContents.Applied;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How long after their acknowledgement one database applied its writes. For one thread. */
final class Lags {
  /** From a database's return until it had caught up. */
  record CatchUp(long fromMicros, long untilMicros) {}

  /** What one share of the entities adds. */
  record Sums(
      Waits.Packed all, Waits.Packed fresh, Waits.Packed untied, List<Waits.Packed> bySecond) {}

  final Waits all = new Waits();

  /** Of the writes acknowledged during a catch-up. */
  final Waits fresh = new Waits();

  /** Of those fresh writes that {@link Applied#isUntied}. */
  final Waits untied = new Waits();

  private final List<Waits> bySecond = new ArrayList<>();
  private final long zeroMicros;
  private final List<CatchUp> catchUps;

  Lags(long zeroMicros, List<CatchUp> catchUps) {
    this.zeroMicros = zeroMicros;
    this.catchUps = catchUps;
  }

  void add(Applied write) {
    long acknowledgedMicros = write.acknowledgedMicros();
    if (acknowledgedMicros < zeroMicros) {
      return;
    }
    long lagMicros = write.appliedMicros() - acknowledgedMicros;
    all.add(lagMicros);
    Waits.window(bySecond, (int) ((acknowledgedMicros - zeroMicros) / 1_000_000)).add(lagMicros);
    for (CatchUp catchUp : catchUps) {
      if (catchUp.fromMicros() <= acknowledgedMicros
          && acknowledgedMicros < catchUp.untilMicros()) {
        fresh.add(lagMicros);
        if (write.isUntied()) {
          untied.add(lagMicros);
        }
        return;
      }
    }
  }

  void add(Sums share) {
    all.add(share.all());
    fresh.add(share.fresh());
    untied.add(share.untied());
    Waits.addWindows(bySecond, share.bySecond());
  }

  Sums sums() {
    return new Sums(
        all.packed(),
        fresh.packed(),
        untied.packed(),
        bySecond.stream().map(Waits::packed).toList());
  }

  @Nullable Double p99MillisIn(int second) {
    return second < bySecond.size() ? bySecond.get(second).millisAt(99) : null;
  }
}
