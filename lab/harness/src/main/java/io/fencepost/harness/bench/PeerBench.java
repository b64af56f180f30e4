package io.fencepost.harness.bench;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.cluster.PortBlock;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServers;
import io.fencepost.harness.rate.RateSearch;
import io.fencepost.harness.workload.SteadyTraffic;
import io.fencepost.harness.workload.Stress;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Runs a workload on a peer instead of on Fencepost, and checks it against the peer's own data.
 *
 * @param scale multiplies the workload's rates and entities
 * @param holdSeconds if above 0, it searches for the highest rate that holds for so long
 * @param given the servers that the operator started, or none to start three here
 * @param concurrency the most operations at the servers at once, or 0 for what suits the peer
 */
public record PeerBench(
    Workload workload,
    double scale,
    double holdSeconds,
    Peer peer,
    List<HostAndPort> given,
    int concurrency) {

  /** A step in which anyone waits this long has failed, and its backlog only delays the next. */
  private static final Duration PATIENCE_IN_A_SEARCH = Duration.ofSeconds(1);

  private static final Duration PATIENCE_OTHERWISE = Duration.ofDays(1);
  private static final int PORTS_FOR_EACH_SERVER = 3;

  // Guesses that only size the servers.
  private static final int HOLDS_IN_A_SEARCH = 4;
  private static final int MOST_WRITES_A_SECOND = 25_000;

  public Report run(Bench.Place place) throws IOException, InterruptedException {
    Workload scaled = workload.scaled(scale);
    check(scaled);
    try (RunFolder folder = new RunFolder(place.parent(), place.keep(), place.log());
        Progress progress = new Progress(place.log(), place.isTerminal());
        PortBlock ports = PortBlock.claim(given.isEmpty() ? place.setup().port() : 0);
        PeerServers servers = new PeerServers()) {
      folder.beforeAbandoning(servers::close);
      Report.Machine machine = MachineProbe.measure(folder.path());
      progress.begin("Starting " + peer.name());
      List<HostAndPort> addresses =
          given.isEmpty() ? start(servers, scaled, ports, folder.path()) : given;
      Duration patience = holdSeconds > 0 ? PATIENCE_IN_A_SEARCH : PATIENCE_OTHERWISE;
      PeerCallers callers =
          peer.connect(addresses, scaled, new Peer.Admission(concurrency, patience));
      try (PeerRun run = new PeerRun(scaled, callers, servers, progress)) {
        run.prepare();
        RateSearch.Result search = holdSeconds > 0 ? run.findRate(holdSeconds) : null;
        if (search == null) {
          run.play(scaled);
        }
        Report report = run.check(scale, machine, network(), search);
        if (report.verdict().ok()) {
          folder.forgetLogs();
        }
        return report;
      }
    }
  }

  private void check(Workload scaled) {
    if (!scaled.faults().isEmpty()) {
      throw unable("\"faults\"");
    }
    if (!scaled.stress().equals(Stress.NONE)) {
      throw unable("\"rate_unit\", \"node_cores\" or \"limits\"");
    }
    for (TrafficStream stream : scaled.traffic()) {
      if (stream.stallShare() > 0 || stream.abandonShare() > 0) {
        throw unable("the \"stall\" or \"abandon\" of the stream " + stream.name());
      }
      if (stream.unchangedShare() > 0 || stream.throwShare() > 0) {
        throw unable("the \"unchanged\" or \"throws\" of the stream " + stream.name());
      }
    }
    if (holdSeconds > 0) {
      SteadyTraffic.check(scaled);
    }
  }

  private IllegalArgumentException unable(String what) {
    return new IllegalArgumentException(
        "--peer %s cannot do %s; use a workload without".formatted(peer.name(), what));
  }

  private List<HostAndPort> start(
      PeerServers servers, Workload scaled, PortBlock ports, Path folder) throws IOException {
    List<HostAndPort> addresses =
        IntStream.range(0, Peer.SERVERS)
            .mapToObj(
                index -> HostAndPort.fromString(ports.storeAddress(index * PORTS_FOR_EACH_SERVER)))
            .toList();
    for (int index = 0; index < Peer.SERVERS; index++) {
      servers.start(peer, new PeerPlace(index, addresses, folder, expectedWrites(scaled)));
    }
    return addresses;
  }

  /** A search and a closed loop go as fast as the peer can, whatever the file's rates. */
  private long expectedWrites(Workload scaled) {
    boolean isUnpaced =
        holdSeconds > 0 || scaled.traffic().stream().anyMatch(stream -> stream.writers() > 0);
    double rate =
        isUnpaced
            ? MOST_WRITES_A_SECOND
            : scaled.traffic().stream().mapToDouble(TrafficStream::rate).sum();
    double seconds =
        scaled.warmupSeconds()
            + (holdSeconds > 0 ? HOLDS_IN_A_SEARCH * holdSeconds : scaled.durationSeconds());
    return (scaled.preload() ? scaled.entities() : 0) + (long) (rate * seconds);
  }

  private Report.@Nullable Network network() throws IOException {
    Map<String, Double> roundTripsMillis = new LinkedHashMap<>();
    for (HostAndPort server : given) {
      roundTripsMillis.put(server.toString(), MachineProbe.roundTripMillis(server.toString()));
    }
    return given.isEmpty() ? null : new Report.Network(1, 0, roundTripsMillis);
  }
}
