package io.fencepost.node.charter;

import io.fencepost.protocol.Charter;
import java.util.List;

/**
 * Which history each group has by a charter. Replicas of different histories exchange nothing.
 *
 * <p>A history's id is the number of the override that began it, or 0 for a cluster's first. Those
 * numbers are random, and each is higher than all that its charter listed before.
 */
public final class Histories {
  private Histories() {}

  /** The history that a replica of that group should be of. */
  public static long of(Charter charter, int group) {
    return lastOverride(charter);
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
}
