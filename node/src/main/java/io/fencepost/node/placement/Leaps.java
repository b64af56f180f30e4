package io.fencepost.node.placement;

import io.fencepost.core.Shard;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import java.util.concurrent.ThreadLocalRandom;

/**
 * What an override of the placement group does to the charter. A silent node may hold later ones,
 * with databases and shards that the others never heard of. When it returns, its versions must be
 * the lower, and its ids must mean nothing else.
 */
final class Leaps {
  private static final long SKIPPED_VERSIONS = 10_000;
  private static final int LEAST_SKIPPED_IDS = Charters.MAX_SHARDS;
  private static final int MOST_SKIPPED_IDS = 50_000;

  private Leaps() {}

  /** The same charter, unless the leader's term shows an override since the last leap. */
  static Charter inTerm(long term, Charter charter) {
    if (Math.abs(term - charter.getLeaptTerm()) < Shard.FORGOTTEN_TERMS) {
      return charter;
    }
    int highestDatabase =
        charter.getDatabasesList().stream()
            .mapToInt(Database::getId)
            .reduce(charter.getLastRemovedDatabase(), Math::max);
    // Both versions leap alike, so that a founding layout still counts as one.
    return charter.toBuilder()
        .setLeaptTerm(term)
        .setVersion(charter.getVersion() + SKIPPED_VERSIONS)
        .setDatabasesVersion(charter.getDatabasesVersion() + SKIPPED_VERSIONS)
        .setLastRemovedDatabase(highestDatabase + idsToSkip())
        .setSkippedShards(Charters.highestShardId(charter) + idsToSkip())
        .build();
  }

  static boolean isUnfinished(Charter charter) {
    return charter.getForgottenShards() < charter.getSkippedShards()
        || charter.getShutOutCount() > 0;
  }

  /** Only once the listed shards serve every key, for until then another may hold the last copy. */
  static Charter forgetUnlistedShards(Charter charter) {
    return charter.toBuilder()
        .clearShutOut()
        .setForgottenShards(charter.getSkippedShards())
        .setUpgrades(charter.getUpgrades() + 1)
        .build();
  }

  private static int idsToSkip() {
    return ThreadLocalRandom.current().nextInt(LEAST_SKIPPED_IDS, MOST_SKIPPED_IDS);
  }
}
