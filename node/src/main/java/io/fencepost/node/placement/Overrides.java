package io.fencepost.node.placement;

import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.Charter;

/** Finishes an override that the first engine began before its folders were converted. */
final class Overrides {
  private static final long SKIPPED_VERSIONS = 1_000_000;

  /**
   * Before format 5 an override was not listed, and may have leapt to the wall clock: a version for
   * each millisecond. No clock of Linux can be set beyond the year 2262.
   */
  private static final long UNLISTED_VERSIONS = 1L << 44;

  private Overrides() {}

  /**
   * The command adds an override to the newest charter that it is shown, but the placement group
   * may have committed a later one. That one is kept, and gets the override too.
   */
  static Charter merge(Charter committed, Charter heard) {
    int missed = heard.getOverridesCount() - committed.getOverridesCount();
    if (missed <= 0 || skipVersions(committed, missed).getVersion() <= heard.getVersion()) {
      return heard;
    }
    Charter merged =
        skipVersions(committed, missed)
            .clearOverrides()
            .addAllOverrides(heard.getOverridesList())
            .clearShutOut()
            .addAllShutOut(heard.getShutOutList())
            .build();
    return Histories.withDoubtsOf(heard, merged);
  }

  /** Both versions leap alike, so that a founding layout still counts as one. */
  private static Charter.Builder skipVersions(Charter charter, int overrides) {
    long versions =
        overrides * SKIPPED_VERSIONS + (mayHaveUnlisted(charter) ? UNLISTED_VERSIONS : 0);
    return charter.toBuilder()
        .setVersion(charter.getVersion() + versions)
        .setDatabasesVersion(charter.getDatabasesVersion() + versions);
  }

  /** Whether a silent node may have taken part in an override that no list tells of. */
  private static boolean mayHaveUnlisted(Charter charter) {
    return charter.getFoundingId() == 0 && charter.getOverridesCount() == 0;
  }
}
