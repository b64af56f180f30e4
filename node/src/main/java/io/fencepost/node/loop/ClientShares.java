package io.fencepost.node.loop;

import java.util.Arrays;

/**
 * Shares a node's clients out among its loops, so that all have about as much to do. A loop that
 * leads a shard gets fewer. See journal/clients-among-the-loops.md. Any thread may call it.
 *
 * <p>Each connection has a fixed place from 0 to 1, and each loop a stretch of that line.
 */
final class ClientShares {
  /** What leading a shard costs, against reading and answering that shard's requests. */
  private static final double COST_OF_A_LEAD = 0.8;

  private final int[] leads;

  /** Where each loop's stretch ends. */
  private volatile double[] ends;

  ClientShares(int loops) {
    leads = new int[loops];
    ends = endsFor(leads);
  }

  synchronized void addLeads(int loop, int more) {
    leads[loop] += more;
    ends = endsFor(leads);
  }

  int loopAt(double place) {
    double[] now = ends;
    int loop = 0;
    while (loop < now.length - 1 && place >= now[loop]) {
      loop++;
    }
    return loop;
  }

  private static double[] endsFor(int[] leads) {
    double fairWork = (1 + COST_OF_A_LEAD) * Math.max(1, Arrays.stream(leads).sum()) / leads.length;
    double[] ends =
        Arrays.stream(leads)
            .mapToDouble(it -> Math.max(0, fairWork - COST_OF_A_LEAD * it))
            .toArray();
    Arrays.parallelPrefix(ends, Double::sum);
    return Arrays.stream(ends).map(end -> end / ends[ends.length - 1]).toArray();
  }
}
