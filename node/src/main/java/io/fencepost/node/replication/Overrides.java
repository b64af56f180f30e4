package io.fencepost.node.replication;

import io.fencepost.core.Shard;
import io.fencepost.core.state.Formats;
import io.fencepost.node.charter.Histories;
import io.fencepost.protocol.Charter;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/**
 * The overrides of the restart guard that a charter lists (journal/override.md).
 *
 * <p>An override goes beyond the terms and versions of all that it knows of. Of two that have
 * missed each other, no number tells the later. So their nodes have nothing to do with each other.
 */
public final class Overrides {
  private static final long SKIPPED_VERSIONS = 1_000_000;

  /** Far more than replicas can leap beyond an override's term. */
  private static final long SKIPPED_TERMS = 100 * Shard.FORGOTTEN_TERMS;

  /**
   * Before format 5 an override was not listed, and may have leapt to the wall clock: a version and
   * a hundred terms for each millisecond. No clock of Linux can be set beyond the year 2262.
   */
  private static final long UNLISTED_VERSIONS = 1L << 44;

  private static final long UNLISTED_TERMS = 1L << 50;

  private Overrides() {}

  /** Whether each list has an override that the other has missed. */
  public static boolean conflict(List<Long> one, List<Long> other) {
    int shared = Math.min(one.size(), other.size());
    return shared > 0 && !one.subList(0, shared).equals(other.subList(0, shared));
  }

  public static boolean conflict(Charter one, Charter other) {
    return conflict(one.getOverridesList(), other.getOverridesList());
  }

  /** 0 if there has been none. */
  public static long lastTerm(Charter charter) {
    return charter.getOverridesList().stream().reduce(0L, Math::max);
  }

  /**
   * An override does not wait for its silent nodes to be upgraded. One that is too old for the list
   * never tells of any, and any other soon learns it.
   */
  public static boolean mayBeTooOld(Charter own, List<Long> theirs) {
    return own.getFoundingId() == 0 && own.getOverridesCount() > 0 && theirs.isEmpty();
  }

  /**
   * The charter with one more, whose term is beyond that one. All the nodes that are not silent
   * must read the list, for this also raises the format.
   */
  public static Charter add(Charter charter, List<String> silent, long knownTerm) {
    long least = Math.max(knownTerm, lastTerm(charter)) + SKIPPED_TERMS;
    if (mayHaveUnlisted(charter)) {
      least += UNLISTED_TERMS;
    }
    return skipVersions(charter, 1)
        .addOverrides(least + ThreadLocalRandom.current().nextLong(SKIPPED_TERMS))
        .clearShutOut()
        .addAllShutOut(silent)
        .build();
  }

  /**
   * The command adds an override to the newest charter that it is shown, but the placement group
   * may have committed a later one. That one is kept, and gets the override too.
   */
  public static Charter merge(Charter committed, Charter heard) {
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
        .setFormat(Math.max(charter.getFormat(), Formats.LISTED_OVERRIDES))
        .setVersion(charter.getVersion() + versions)
        .setDatabasesVersion(charter.getDatabasesVersion() + versions);
  }

  /** Whether a silent node may have taken part in an override that no list tells of. */
  private static boolean mayHaveUnlisted(Charter charter) {
    return charter.getFoundingId() == 0 && charter.getOverridesCount() == 0;
  }
}
