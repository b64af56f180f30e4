package io.fencepost.core.reign;

import io.fencepost.core.base.Failures;
import io.fencepost.core.base.Settings;
import io.fencepost.core.state.Receipts;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.ReceiptsReport;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Bounds the receipts that a caller can make large or long-lived: those of idempotency keys, and
 * those of other patches that return their parts. Each kind has the budget to itself, since keys
 * would otherwise keep out for a day the receipts that last for minutes. Any other receipt is some
 * dozens of bytes for minutes, and is never refused.
 */
final class ReceiptBudget {
  /** Of what the backlogs get of the disk. */
  private static final double SHARE = 0.25;

  private static final long LEAST_BYTES = 16 << 20;

  private static final Failure NO_ROOM_FOR_KEYS =
      refusal(
          "idempotency keys", "Send it without a key, or again when older receipts have expired");
  private static final Failure NO_ROOM_FOR_PARTS =
      refusal(
          "patches that return their parts", "Use a lock and commit, or try again in some minutes");

  private final Receipts receipts;
  private final Settings settings;
  private final LongSupplier diskBudgetBytes;

  ReceiptBudget(Context reign) {
    receipts = reign.state().receipts();
    settings = reign.settings();
    diskBudgetBytes = reign.ports().diskBudgetBytes();
  }

  /**
   * Null if there is room for its receipt. A refusal is not logged, and so leaves its key unused.
   */
  @Nullable Failure refusalOf(Patch patch) {
    if (patch.hasIdempotencyKey()) {
      return receipts.bytesOfKeys() < budgetBytes() ? null : NO_ROOM_FOR_KEYS;
    }
    boolean returnsParts =
        patch.hasOnly() ? patch.getOnly().getDatabasesCount() > 0 : patch.getReturnParts();
    return !returnsParts || receipts.bytesWithParts() < budgetBytes() ? null : NO_ROOM_FOR_PARTS;
  }

  ReceiptsReport report() {
    return ReceiptsReport.newBuilder()
        .setKeyedBytes(receipts.bytesOfKeys())
        .setUnkeyedBytes(receipts.bytesWithParts())
        .setBudgetBytes(budgetBytes())
        .build();
  }

  private long budgetBytes() {
    return settings.receiptBudgetBytes() > 0
        ? settings.receiptBudgetBytes()
        : Math.max(LEAST_BYTES, (long) (diskBudgetBytes.getAsLong() * SHARE));
  }

  private static Failure refusal(String kind, String advice) {
    return Failures.ofThisCopy(
        Code.BUSY,
        "The receipts of %s have used up their disk budget, so nothing was written. %s. An operator can free disk space, or raise receipt_budget_bytes."
            .formatted(kind, advice));
  }
}
