package io.fencepost.core.port;

import java.util.function.LongSupplier;

/**
 * All that a shard can reach beyond its own memory. A node hands in the real things, and the
 * simulator seeded ones. Every callback runs on the shard's thread, and never before the call that
 * asked for it has returned.
 *
 * @param nanoClock monotonic, from any origin
 * @param wallClock in milliseconds; it may be wrong and may jump, so it is only for reporting ages
 * @param workers for work that takes a processor
 * @param patchers for costly patches, which nothing else may have to wait for
 * @param fetchers for reading backlogs; one courier's read never waits for another's
 * @param diskBudgetBytes what the shard's backlogs may hold unless the settings say otherwise; it
 *     changes with the number of replicas on the node
 * @param noise any number, which a node that goes back in time must not draw again
 * @param otherShards for a database that needs all shards' updates in one order
 * @param kept for a database that loses updates which it has confirmed
 */
public record Ports(
    LongSupplier nanoClock,
    LongSupplier wallClock,
    Log log,
    Storage storage,
    Databases databases,
    Workers workers,
    Workers patchers,
    Workers fetchers,
    Splits splits,
    LongSupplier diskBudgetBytes,
    LongSupplier noise,
    OtherShards otherShards,
    KeptUpdates kept) {
  /** For a shard that keeps no confirmed update. */
  public Ports(
      LongSupplier nanoClock,
      LongSupplier wallClock,
      Log log,
      Storage storage,
      Databases databases,
      Workers workers,
      Workers patchers,
      Workers fetchers,
      Splits splits,
      LongSupplier diskBudgetBytes,
      LongSupplier noise,
      OtherShards otherShards) {
    this(nanoClock, wallClock, log, storage, databases, workers, patchers, fetchers, splits, diskBudgetBytes, noise, otherShards, KeptUpdates.NONE);
  }

  /**
   * For a lone shard whose log never goes back in time unnoticed, and whose workers never queue.
   */
  public Ports(
      LongSupplier nanoClock,
      LongSupplier wallClock,
      Log log,
      Storage storage,
      Databases databases,
      Workers workers,
      Workers fetchers,
      Splits splits,
      LongSupplier diskBudgetBytes) {
    this(
        nanoClock,
        wallClock,
        log,
        storage,
        databases,
        workers,
        workers,
        fetchers,
        splits,
        diskBudgetBytes,
        () -> 0,
        OtherShards.none(wallClock));
  }

  public Ports with(Databases others) {
    return new Ports(
        nanoClock,
        wallClock,
        log,
        storage,
        others,
        workers,
        patchers,
        fetchers,
        splits,
        diskBudgetBytes,
        noise,
        otherShards, kept);
  }

  public Ports keeping(KeptUpdates others) {
    return new Ports(nanoClock, wallClock, log, storage, databases, workers, patchers, fetchers, splits, diskBudgetBytes, noise, otherShards, others);
  }

  public Ports beside(OtherShards others) {
    return new Ports(
        nanoClock,
        wallClock,
        log,
        storage,
        databases,
        workers,
        patchers,
        fetchers,
        splits,
        diskBudgetBytes,
        noise,
        others, kept);
  }
}
