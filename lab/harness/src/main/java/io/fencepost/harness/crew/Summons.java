package io.fencepost.harness.crew;

import io.fencepost.harness.check.ClockMap;
import io.fencepost.harness.check.StoreContents;
import io.fencepost.harness.workload.Workload;
import java.util.List;

/**
 * What evidence one machine is to lay out for the others.
 *
 * @param stores those that it reads
 * @param toNear turns its clients' times into the leading machine's
 * @param isWhole false for only the last round, and without what the stores hold
 * @param node shows which network the machines are on
 */
record Summons(
    Workload workload,
    List<StoreContents.Source> stores,
    ClockMap toNear,
    boolean isWhole,
    String node) {}
