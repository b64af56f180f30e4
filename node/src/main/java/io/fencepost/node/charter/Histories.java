package io.fencepost.node.charter;

import io.fencepost.core.Shard;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.PlacementStep;
import io.fencepost.protocol.ShardLayout;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/**
 * Which history each group has by a charter. Replicas of different histories exchange nothing.
 *
 * <p>A history's id is the number of the override that began it, or 0 for a cluster's first. Those
 * numbers are random, and each is higher than all that its charter listed before.
 */
public final class Histories {
  /** Orders charters that do not {@link #conflict}. */
  public static final Comparator<Charter> AGE =
      Comparator.comparingInt(Charter::getOverridesCount).thenComparingLong(Charter::getVersion);

  private Histories() {}

  /** The history that a replica of that group should be of. For an unknown group it is a guess. */
  public static long of(Charter charter, int group) {
    return layoutOrParents(charter, group)
        .filter(ShardLayout::hasHistory)
        .map(ShardLayout::getHistory)
        .orElseGet(() -> lastOverride(charter));
  }

  /** Whether a replica of that history may take part. The charter may not know its group yet. */
  public static boolean admits(Charter charter, int group, long history) {
    return layoutOrParents(charter, group).isPresent()
        ? history == of(charter, group)
        : !Charters.hasForgotten(charter, group);
  }

  /** Empty unless an override began the group's history. */
  public static Optional<Origin> originOf(Charter charter, int group) {
    return charter.getOriginsList().stream().filter(it -> it.getGroup() == group).findAny();
  }

  /** Whether one of two charters of a cluster comes after the other. Neither need. */
  public static boolean follows(Charter later, Charter earlier) {
    return !conflict(later, earlier)
        && later.getOverridesCount() >= earlier.getOverridesCount()
        && later.getVersion() > earlier.getVersion();
  }

  /**
   * An override may give up updates that the databases have. So each of them is imported anew, and
   * until that has ended, no earlier part counts before its row has been compared.
   *
   * @param highestToken no database holds a higher one, and every shard leaps from there
   */
  public static Charter doubtingParts(Charter overridden, long highestToken) {
    return doubtingPartsThrough(overridden, highestToken + Shard.FORGOTTEN_TOKENS / 2);
  }

  /** The same, with the doubts that another charter has, if it has any. */
  public static Charter withDoubtsOf(Charter other, Charter overridden) {
    long token =
        other.getDatabasesList().stream()
            .mapToLong(Database::getOverriddenThrough)
            .reduce(0, Math::max);
    return token == 0 ? overridden : doubtingPartsThrough(overridden, token);
  }

  private static Charter doubtingPartsThrough(Charter overridden, long token) {
    Charter.Builder next = overridden.toBuilder();
    for (Database.Builder database : next.getDatabasesBuilderList()) {
      database
          .setImporting(true)
          .setOverriddenThrough(Math.max(token, database.getOverriddenThrough()))
          .setChangedIn(next.getDatabasesVersion());
    }
    return next.build();
  }

  /** 0 if there has been none. */
  public static long lastOverride(Charter charter) {
    return charter.getOverridesList().stream().reduce(0L, Math::max);
  }

  /** Whether each list has an override that the other has missed. No number tells the later. */
  public static boolean conflict(List<Long> one, List<Long> other) {
    int shared = Math.min(one.size(), other.size());
    return !one.subList(0, shared).equals(other.subList(0, shared));
  }

  public static boolean conflict(Charter one, Charter other) {
    return conflict(one.getOverridesList(), other.getOverridesList());
  }

  /** A child is of the history in which it was split off. */
  private static Optional<ShardLayout> layoutOrParents(Charter charter, int group) {
    int listed =
        charter.getStepsList().stream()
            .filter(step -> step.hasSplit() && step.getSplit().getChild() == group)
            .mapToInt(PlacementStep::getShard)
            .findAny()
            .orElse(group);
    return listed == Charters.PLACEMENT_GROUP
        ? Optional.of(charter.getPlacement())
        : charter.getShardsList().stream().filter(it -> it.getId() == listed).findAny();
  }
}
