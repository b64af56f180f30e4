package io.fencepost.harness.sim;

/** A department's own user, who locks rows during the storm and leaves some locked after it. */
final class Clerk {
  private final Cluster cluster;
  private final Scenario scenario;
  private final World world;

  Clerk(Cluster cluster, Scenario scenario) {
    this.cluster = cluster;
    this.scenario = scenario;
    world = cluster.world;
    for (int rows = world.oneOf(1, 3, 10); rows > 0; rows--) {
      world.after(world.between(0, scenario.stormMicros() - 1), this::lockRow);
    }
  }

  private void lockRow() {
    DatabaseModel database = world.pick(cluster.databases);
    String entity = world.pick(scenario.entities());
    database.lockedRows.lock(entity);
    if (world.chance(0.6)) {
      long micros = world.anyMagnitude(10 * World.MILLISECOND, 15 * World.SECOND);
      world.after(micros, () -> database.lockedRows.free(entity));
    }
  }
}
