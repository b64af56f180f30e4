package io.fencepost.harness.crew;

import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.util.List;
import java.util.Map;

/**
 * A machine that sends a share of a benchmark's traffic, hosts some of its stores, or both. Times
 * given and returned are those of the caller's clock.
 */
interface LoadMachine {
  Offer offer();

  FarClock clock();

  /**
   * Starts stores where {@code node} can reach them, and gives the address of each name. The
   * workload has just their faults.
   */
  Map<String, String> host(List<String> databases, Workload workload, String node)
      throws IOException;

  void connect(Workload workload, String endpoints, Share share) throws IOException;

  void preload() throws IOException, InterruptedException;

  /** Sends its share of the traffic, does its own stores' faults, and awaits the outcomes. */
  Played play(Round round) throws IOException, InterruptedException;

  /** Reads its stores, and tells where the other machines can get that and its history. */
  String layOut(Summons summons) throws IOException;

  /** Gets all that these machines have laid out about some entities. */
  void fetch(Workload workload, List<String> machines, Share entities) throws IOException;

  /** Answers from what it last fetched. */
  <A> A ask(Question<A> question) throws IOException;
}
