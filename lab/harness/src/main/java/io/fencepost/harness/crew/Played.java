package io.fencepost.harness.crew;

import io.fencepost.harness.fault.InjectedFault;
import java.util.List;

/**
 * What happened in a round.
 *
 * @param effort what the senders of the traffic used after the warm-up
 */
public record Played(List<InjectedFault> faults, Effort effort) {
  static Played merge(List<Played> shares) {
    return new Played(
        shares.stream().flatMap(share -> share.faults().stream()).toList(),
        shares.stream().map(Played::effort).reduce(Effort.NONE, Effort::plus));
  }
}
