package io.fencepost.harness.fault;

/**
 * What is added to each round trip of a local cluster.
 *
 * @param nodesMillis between nodes of different zones, which take three zones in turn
 */
public record RoundTrips(double nodesMillis, double clientsMillis, double databasesMillis) {
  public static final RoundTrips NONE = new RoundTrips(0, 0, 0);

  static final int ZONES = 3;

  static long oneWayNanos(double roundTripMillis) {
    return Math.round(roundTripMillis * 1e6 / 2);
  }
}
