package io.fencepost.core.state;

import io.fencepost.protocol.ReceiptHorizon;
import java.util.List;

/**
 * Receipts of keys go a whole period at a time, once its last one has had its lifetime. A period
 * usually lasts one lifetime, so that a look-up has only two to try. One that has taken much of the
 * budget ends early, or its room would stay taken for up to two lifetimes.
 */
public final class KeyPeriods {
  /** So many periods that ended early fill the budget. */
  private static final int SHARES = 4;

  private KeyPeriods() {}

  /** The horizon with the periods that are due by that log time. */
  public static ReceiptHorizon.Builder movedOn(
      Receipts receipts, long nowMillis, long lifetimeMillis, long budgetBytes) {
    ReceiptHorizon horizon = receipts.horizon();
    List<Long> kept =
        horizon.getEarlierPeriodsUntilMsList().stream()
            .dropWhile(untilMillis -> nowMillis - untilMillis >= lifetimeMillis)
            .toList();
    ReceiptHorizon.Builder next = horizon.toBuilder().clearEarlierPeriodsUntilMs();
    if (nowMillis - horizon.getKeyPeriodFromMs() >= lifetimeMillis) {
      return next.setKeyPeriod(horizon.getKeyPeriod() + 1);
    }
    next.addAllEarlierPeriodsUntilMs(kept);
    if (receipts.bytesOfThisPeriod() > budgetBytes / SHARES && kept.size() < SHARES) {
      next.setKeyPeriod(horizon.getKeyPeriod() + 1)
          .addEarlierPeriodsUntilMs(horizon.getKeyPeriodFromMs());
    }
    return next;
  }

  /** A leap of the log's time uses up no period's lifetime. */
  public static ReceiptHorizon afterLeap(ReceiptHorizon horizon, long millis) {
    return horizon.toBuilder()
        .setKeyPeriodFromMs(horizon.getKeyPeriodFromMs() + millis)
        .clearEarlierPeriodsUntilMs()
        .addAllEarlierPeriodsUntilMs(
            horizon.getEarlierPeriodsUntilMsList().stream().map(it -> it + millis).toList())
        .build();
  }

  static long oldestKept(ReceiptHorizon horizon) {
    return Math.max(0, horizon.getKeyPeriod() - 1 - horizon.getEarlierPeriodsUntilMsCount());
  }
}
