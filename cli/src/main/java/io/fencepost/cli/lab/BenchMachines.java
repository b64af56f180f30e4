package io.fencepost.cli.lab;

import com.google.common.net.HostAndPort;
import io.fencepost.cli.Main;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.harness.bench.GivenNodes;
import io.fencepost.harness.bench.Subject;
import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Offer;
import io.fencepost.harness.crew.OwnMachine;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/** The options of {@code bench} that spread a run over several machines. */
final class BenchMachines implements GivenNodes.Admin {
  @Option(
      names = "--nodes",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Founds and measures these nodes, which run on empty data folders.")
  private List<String> nodes = new ArrayList<>();

  @Option(
      names = "--endpoints",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Measures this cluster, whose stand-in databases were never written to.")
  private List<String> endpoints = new ArrayList<>();

  @Option(
      names = "--spare-nodes",
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Nodes on empty data folders, which the fault add_node joins in turn.")
  private List<String> spares = new ArrayList<>();

  @Option(
      names = "--load-machines",
      paramLabel = "N",
      description = "Waits until N machines take part, this one and those that --join it.")
  private int count = 1;

  @Option(
      names = "--join",
      paramLabel = "HOST[:PORT]",
      description = "Takes part in the run that is led there. Needs no FILE.")
  @Nullable String leader;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "How the nodes reach this machine. Default: its address on the way to them.")
  private @Nullable String host;

  @Option(
      names = "--stores",
      split = ",",
      paramLabel = "DATABASE=N",
      description = "With --nodes: keeps a busy database in N stores instead of one.")
  private Map<String, Integer> storeCounts = new LinkedHashMap<>();

  // This and --no-load keep the databases and the load off each other's cores. They are off because
  // another machine must take that part, so give them if one does. No gain was measured. See
  // journal/measuring-across-machines.md.
  @Option(names = "--no-stores", description = "Hosts none of the databases on this machine.")
  private boolean noStores;

  @Option(names = "--no-load", description = "With --join: only hosts databases.")
  private boolean noLoad;

  // It lets a workload with faults run on a cluster that the benchmark did not start. It is off
  // because it trusts that you do them, so give it only if somebody does. No gain was measured. See
  // journal/measuring-across-machines.md.
  @Option(
      names = "--faults-by-hand",
      description = "Says when to do the faults that it cannot do itself, and counts on you.")
  private boolean faultsByHand;

  /** Empty if the options make sense together. */
  Optional<String> problem() {
    int sources =
        (nodes.isEmpty() ? 0 : 1) + (endpoints.isEmpty() ? 0 : 1) + (leader == null ? 0 : 1);
    if (sources > 1) {
      return Optional.of("give only one of --nodes, --endpoints and --join");
    }
    if (!storeCounts.isEmpty() && nodes.isEmpty()) {
      return Optional.of("--stores goes with --nodes");
    }
    if (noLoad && leader == null) {
      return Optional.of("--no-load goes with --join, since the leading machine always sends load");
    }
    if (count < 1 || ((count > 1 || faultsByHand || !spares.isEmpty()) && addresses().isEmpty())) {
      return Optional.of(
          "--load-machines (1 or more), --spare-nodes and --faults-by-hand go with --nodes or --endpoints");
    }
    return sources == 0 && (noStores || host != null)
        ? Optional.of("--no-stores and --host go with --nodes or --join")
        : Optional.empty();
  }

  OwnMachine.Setup setup(int port) {
    boolean isAlone = leader == null && addresses().isEmpty();
    return new OwnMachine.Setup(
        new Offer(!noLoad, !noStores), host, port != 0 || isAlone ? port : Crew.DEFAULT_PORT);
  }

  /** The servers of a peer, or none if it is to be started here. */
  List<HostAndPort> peerServers() {
    if (!endpoints.isEmpty() || leader != null || count > 1 || faultsByHand) {
      throw new IllegalArgumentException(
          "--peer takes --nodes, but not --endpoints, --join, --load-machines or --faults-by-hand");
    }
    return nodes.isEmpty() ? List.of() : PeerCommand.servers(nodes);
  }

  Optional<Subject> givenNodes() {
    addresses().forEach(address -> Charters.checkAddress("The node", address));
    spares.forEach(address -> Charters.checkAddress("The spare node", address));
    return addresses().isEmpty()
        ? Optional.empty()
        : Optional.of(
            new GivenNodes(
                addresses(), spares, nodes.isEmpty(), this, count, faultsByHand, storeCounts));
  }

  @Override
  public void found(Map<String, String> databases, Map<String, Path> options) {
    List<String> arguments = new ArrayList<>(List.of("init", "--nodes=" + String.join(",", nodes)));
    // With an id of its own, the founding is refused by nodes that an earlier run has used.
    arguments.add("--cluster-id=bench-" + UUID.randomUUID());
    databases.forEach((name, address) -> arguments.add("--databases=" + name + "=" + address));
    options.forEach((name, file) -> arguments.add("--options=" + name + "=" + file));
    if (Main.commandLine().execute(arguments.toArray(String[]::new)) != CommandLine.ExitCode.OK) {
      throw new IllegalStateException("each run needs nodes that start on empty data folders");
    }
  }

  @Override
  public Charter charter() {
    try (NodeLinks links = new NodeLinks()) {
      return links.charter(addresses());
    }
  }

  List<String> addresses() {
    return nodes.isEmpty() ? endpoints : nodes;
  }
}
