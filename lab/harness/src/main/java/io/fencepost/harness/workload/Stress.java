package io.fencepost.harness.workload;

import java.util.List;

/**
 * How a workload pushes its cluster, and what it demands of it then.
 *
 * @param inCapacities whether each stream's rate is a share of the capacity that the run measures
 * @param nodeCores the cores that each node is confined to, or 0 for no such bound
 */
public record Stress(boolean inCapacities, int nodeCores, List<Limit> limits) {
  public static final Stress NONE = new Stress(false, 0, List.of());
}
