package io.fencepost.cli.lab;

import io.fencepost.harness.bench.LocalNodes;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import io.fencepost.node.cores.CoreSet;
import io.fencepost.node.cores.Pinning;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Divides a large machine among three nodes and the load, as an operator would. Of 32 cores, each
 * node reserves four and the load eight. The databases and all background work share twelve.
 */
final class BenchCores implements LocalNodes.Cores {
  private static final int NODES = 3;
  private static final int LEAST_CORES = 32;

  /** Less traffic leaves so many cores idle that threads seldom meet. */
  private static final double LEAST_RATE = 10_000;

  private static final Pattern OF_THE_LOAD = Pattern.compile("fencepost-cl|pacer-");

  private final CoreSet all;
  private final int forEachNode;
  private final int forLoad;
  private @Nullable Pinning pinning;

  private BenchCores(CoreSet all) {
    this.all = all;
    forEachNode = all.size() * 4 / LEAST_CORES;
    forLoad = all.size() * 8 / LEAST_CORES;
  }

  /** Empty if the machine is too small to divide, or the workload too light to need it. */
  static Optional<LocalNodes.Cores> suiting(Workload scaled) {
    double rate = scaled.traffic().stream().mapToDouble(TrafficStream::rate).sum();
    return Runtime.getRuntime().availableProcessors() < LEAST_CORES || rate < LEAST_RATE
        ? Optional.empty()
        : Optional.of(new BenchCores(CoreSet.allowed()));
  }

  @Override
  public List<String> divide() {
    int reserved = NODES * forEachNode + forLoad;
    pinning =
        new Pinning(
            OF_THE_LOAD,
            all.slice(NODES * forEachNode, forLoad),
            all.slice(reserved, all.size() - reserved));
    pinning.start();
    return IntStream.range(0, NODES)
        .mapToObj(node -> all.slice(node * forEachNode, forEachNode).toString())
        .toList();
  }

  @Override
  public void reunite() {
    if (pinning != null) {
      pinning.close();
      pinning = null;
    }
  }
}
