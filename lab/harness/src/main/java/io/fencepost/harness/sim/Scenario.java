package io.fencepost.harness.sim;

import io.fencepost.core.base.Settings;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What one seed tries. Bounds and times are far below their defaults, so that what is rare in
 * production is common here, and each seed leaves some faults out so that the others go deeper.
 *
 * @param paddingBytes makes parts large enough to fill batches, turns and the line
 * @param mishaps how often a message is lost or doubled, and how often anything is very late
 */
record Scenario(
    Settings settings,
    List<String> databases,
    List<String> entities,
    int clients,
    long stormMicros,
    long pauseMicros,
    long faultGapMicros,
    double patchShare,
    double mishaps,
    int paddingBytes) {

  private static final List<String> DATABASES = List.of("records", "pharmacy", "billing");
  private static final int OPERATIONS = 250;

  static Scenario draw(World world) {
    int clients = world.oneOf(2, 4, 8, 24);
    long stormMicros = world.anyMagnitude(World.SECOND, 10 * World.SECOND);
    int paddingBytes = world.chance(0.004) ? 400_000 : 0;
    return new Scenario(
        drawSettings(world),
        DATABASES.subList(0, world.oneOf(1, 2, 2, 3)),
        IntStream.range(0, world.oneOf(1, 2, 4, 12, 40)).mapToObj(n -> "patient/" + n).toList(),
        clients,
        stormMicros,
        stormMicros * clients / OPERATIONS,
        stormMicros / world.oneOf(4, 12, 40),
        world.oneOf(0, 30, 50, 90) / 100.0,
        world.oneOf(0, 1, 1, 5) / 100.0,
        paddingBytes);
  }

  private static Settings drawSettings(World world) {
    int minCatchUpRate = world.oneOf(50, 500, 10_000);
    return new Settings(
        /* maxHoldMillis= */ world.oneOf(60, 300, 1_000),
        /* maxWaitersPerEntity= */ world.oneOf(1, 4, 100, 100),
        /* maxWaiters= */ world.oneOf(4, 100, 100),
        /* maxLocks= */ world.oneOf(3, 100, 100),
        /* maxTurnPatches= */ world.oneOf(1, 3, 64),
        /* tokenBlock= */ world.oneOf(128, 200, 100_000),
        /* roundMicros= */ world.oneOf(0, 500, 5_000),
        /* receiptMillis= */ world.oneOf(100, 1_000, 600_000),
        /* idempotencyKeyMillis= */ world.oneOf(1_000, 2_500, 600_000),
        /* deliveryMillis= */ world.oneOf(0, 10, 50, 200),
        /* shelveMillis= */ world.oneOf(0, 20, 200, 2_000),
        minCatchUpRate,
        /* maxCatchUpRate= */ minCatchUpRate * world.oneOf(1, 6),
        /* backlogBudgetBytes= */ world.oneOf(0, 0, 0, 2_000),
        Settings.DEFAULTS.receiptBudgetBytes(),
        Settings.DEFAULTS.retainMillis(),
        Settings.DEFAULTS.retainBudgetBytes(),
        Settings.DEFAULTS.snapshotBytes(),
        Settings.DEFAULTS.storeMemoryBytes(),
        Settings.DEFAULTS.suspendAfterMillis(),
        Settings.DEFAULTS.replaceAfterMillis(),
        /* lockFirst= */ false,
        /* confirmDisksAfterReboot= */ false);
  }
}
