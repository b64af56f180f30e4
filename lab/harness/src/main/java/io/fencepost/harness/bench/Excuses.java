package io.fencepost.harness.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fencepost.harness.check.HistoryClock;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.fault.Fault;
import io.fencepost.harness.fault.InjectedFault;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Code;
import java.util.List;
import java.util.stream.Stream;

/**
 * Says which of a stream's failed operations the faults excuse. The cluster is built to serve
 * through the loss of a minority and of any database, so those excuse little.
 */
final class Excuses {
  /** For a change of leader, as one node goes and again as it returns. */
  private static final long FAILOVER_MICROS = SECONDS.toMicros(10);

  /** For nodes to start and catch up, after which a majority is back. */
  private static final long RECOVERY_MICROS = SECONDS.toMicros(30);

  /** A caller whose time-out allows for this many delays has no excuse in a slow network. */
  private static final int DELAYS_TO_SPARE = 100;

  private final RangeSet<Long> disturbed = TreeRangeSet.create();
  private final RangeSet<Long> backlogged = TreeRangeSet.create();

  Excuses(List<InjectedFault> faults, TrafficStream stream, Charter charter) {
    List<InjectedFault> ofNodes =
        faults.stream().filter(it -> disturbs(it.fault(), stream)).toList();
    boolean survivesOne =
        charter.getShardsList().stream().allMatch(it -> it.getReplicasCount() >= 3);
    for (InjectedFault fault : ofNodes) {
      if (survivesOne && hitsOneNodeAlone(fault, ofNodes)) {
        disturbed.add(Range.closedOpen(began(fault), began(fault) + FAILOVER_MICROS));
        disturbed.add(Range.closedOpen(ended(fault), ended(fault) + FAILOVER_MICROS));
      } else {
        disturbed.add(untilRecovered(fault));
      }
    }
    for (InjectedFault fault : faults) {
      if (fault.fault().database() != null) {
        // Catching up may take as long as the outage did.
        long caughtUp = 2 * ended(fault) - began(fault) + RECOVERY_MICROS;
        backlogged.add(Range.closedOpen(began(fault), caughtUp));
      }
    }
  }

  /** An operation that a working cluster had for most of its wait should have succeeded. */
  boolean cover(Operation failed) {
    long until = Math.max(failed.dueMicros(), failed.endedMicros()) + 1;
    Range<Long> wait = Range.closedOpen(failed.dueMicros(), until);
    if (failed.code() == Code.BACKLOG_FULL) {
      return backlogged.intersects(wait);
    }
    long disturbedMicros =
        disturbed.subRangeSet(wait).asRanges().stream().mapToLong(Excuses::length).sum();
    return 2 * disturbedMicros >= length(wait);
  }

  private static boolean disturbs(Fault fault, TrafficStream stream) {
    return fault.database() == null
        && fault.hasVictim()
        && (!fault.kind().onlyDelays()
            || (long) DELAYS_TO_SPARE * fault.delayMillis() > stream.timeoutMillis());
  }

  /** A node that restarts while another is out waits for it, so then the whole of both counts. */
  private static boolean hitsOneNodeAlone(InjectedFault fault, List<InjectedFault> all) {
    return all.stream()
            .filter(other -> untilServing(other).isConnected(untilServing(fault)))
            .flatMap(Excuses::victims)
            .distinct()
            .count()
        == 1;
  }

  /** Of a fault that is done by hand, only the target is known. */
  private static Stream<String> victims(InjectedFault fault) {
    if (!fault.victims().equals(FaultsByHand.VICTIMS)) {
      return fault.victims().stream();
    }
    String target = fault.fault().target();
    return target.equals("all") ? Stream.of("one", "another") : Stream.of(target);
  }

  private static Range<Long> untilServing(InjectedFault fault) {
    return Range.closedOpen(began(fault), ended(fault) + FAILOVER_MICROS);
  }

  private static Range<Long> untilRecovered(InjectedFault fault) {
    return Range.closedOpen(began(fault), ended(fault) + RECOVERY_MICROS);
  }

  private static long began(InjectedFault fault) {
    return HistoryClock.fromNanoTime(fault.beganNanos());
  }

  private static long ended(InjectedFault fault) {
    return Math.max(began(fault), HistoryClock.fromNanoTime(fault.endedNanos()));
  }

  private static long length(Range<Long> range) {
    return range.upperEndpoint() - range.lowerEndpoint();
  }
}
