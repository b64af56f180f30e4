package io.fencepost.cli.lab;

import com.sun.management.OperatingSystemMXBean;
import io.fencepost.harness.bench.Bench;
import io.fencepost.harness.bench.LocalNodes;
import io.fencepost.harness.bench.MachineProbe;
import io.fencepost.harness.bench.PeerBench;
import io.fencepost.harness.bench.Report;
import io.fencepost.harness.bench.ReportPage;
import io.fencepost.harness.bench.ReportTable;
import io.fencepost.harness.bench.Subject;
import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.rate.RateSearch;
import io.fencepost.harness.workload.Variants;
import io.fencepost.harness.workload.Variants.Locking;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    description = {
      "Runs a workload on a cluster that it starts or is given, and checks every update against the databases.",
      "Exits 0 only if the verdict is clean."
    },
    footer = {
      "",
      "Examples:",
      "  fencepost bench workloads/smoke.json",
      "  fencepost bench workloads/peak-short.json --scale 0.5 --report peak.json",
      "  fencepost bench workloads/peak.json --nodes a:7400,b:7400,c:7400 --load-machines 2",
      "  fencepost bench --join d",
      "  fencepost bench workloads/peak-short.json --peer postgres --find-rate"
    })
final class BenchCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Parameters(
      arity = "0..1",
      paramLabel = "FILE",
      description = "A workload: see workloads/FORMAT.md.")
  @Nullable Path file;

  @Mixin BenchMachines machines;

  @Option(
      names = "--report",
      paramLabel = "OUT.json",
      description = "Also writes all figures here, and charts in OUT.html.")
  @Nullable Path reportFile;

  @Option(
      names = "--scale",
      paramLabel = "F",
      description = "Multiplies rates, entities and clients. Default: 1.")
  double scale = 1;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where the cluster's folder is made. Default: the folder for temporary files.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--store-dir",
      paramLabel = "D",
      description =
          "Where the stand-ins that no fault names keep their data. Default: beside the nodes.")
  Optional<Path> storeParent = Optional.empty();

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Uses ports from P to P+999. Default: free ones, or 7500 with other machines.")
  int port;

  @Option(
      names = "--heap",
      paramLabel = "SIZE",
      description = "Each node's heap. Default: 4g, or 2g on a machine with under 64 GiB.")
  String heap = isLargeMachine() ? "4g" : "2g";

  @Option(
      names = "--node-option",
      paramLabel = "JVMFLAG",
      description = "A further option for each node's JVM. May be repeated.")
  List<String> nodeOptions = new ArrayList<>();

  // It shows what a node without reserved_cores does. It is off because it gains no speed: in one
  // pair of runs p99 was 49.5 ms against 7.0. Give it to compare with a system that is not pinned.
  // See journal/pinning.md.
  @Option(
      names = "--no-pinning",
      description =
          "Reserves no cores for the nodes and the load, even on a machine of 32 or more.")
  boolean noPinning;

  // It shows what TLS costs: about a tenth more processor time, and a median of 4.2 ms against 3.1.
  // It is off because the recorded figures are without TLS. Give it to size a cluster that has it.
  // See journal/bugs/X7-no-port-asks-who-is-there.md.
  @Option(names = "--secure", description = "Runs the cluster that it starts with mutual TLS.")
  boolean secure;

  // It leaves the logs to be read. It is off because they and the data take gigabytes, so give it
  // to look into a run. No gain was measured, and it has no journal entry.
  @Option(names = "--keep", description = "Keeps the cluster's data and logs.")
  boolean keep;

  @Option(
      names = "--find-rate",
      description = "Finds the most that holds p99 <= 20 ms and lag p99 <= 250 ms for 30 s.")
  boolean findRate;

  @Option(names = "--hold", paramLabel = "SECONDS", description = "For --find-rate. Default: 30.")
  double holdSeconds = RateSearch.HOLD_SECONDS;

  @Option(
      names = "--from-rate",
      paramLabel = "N",
      description = "Where --find-rate starts. Default: the workload's own rate.")
  double firstRate;

  // It measures callers that lock first, as Settings.lockFirst describes with its figures. It is
  // off because clients work ahead by default. Give it if yours do not. See
  // journal/working-ahead.md.
  @Option(
      names = "--lock-first",
      description = "Updates take the lock before their function runs, and never work ahead.")
  boolean lockFirst;

  // This and --alternate-with compare two variants under the same noise, which whole runs cannot.
  // That gain has no figure. They are off because each variant gets only half the run, so give them
  // only to compare. See journal/ruler.md.
  @Option(
      names = "--alternate-locking",
      description = "Compares working ahead, as variant a, with locking first, as b.")
  boolean alternateLocking;

  @Option(
      names = "--alternate-with",
      paramLabel = "COMMAND",
      description =
          "Compares two variants within the run: runs 'COMMAND a' or 'COMMAND b' as each one's turn begins.")
  String switchCommand = "";

  @Option(
      names = "--slice",
      paramLabel = "SECONDS",
      description = "How long a variant's turn lasts. Default: 3.")
  double sliceSeconds = 3;

  @Option(names = "--probe", description = "Only measures this machine: the sync time of --dir.")
  boolean probe;

  @Option(
      names = "--peer",
      paramLabel = "NAME",
      description = "Runs the workload on postgres, zookeeper or etcd instead.")
  @Nullable String peer;

  @Option(
      names = "--peer-concurrency",
      paramLabel = "N",
      description = "The most operations at the peer's servers at once. Default: what suits it.")
  int peerConcurrency;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkOptions();
    if (probe) {
      command.commandLine().getOut().println(ReportTable.of(MachineProbe.measure(parent)));
      return ExitCode.OK;
    }
    Bench.Place place =
        new Bench.Place(
            machines.setup(port),
            parent,
            storeParent,
            keep,
            command.commandLine().getErr(),
            System.console() != null);
    if (machines.leader != null && peer == null) {
      return Bench.join(machines.leader, place) ? ExitCode.OK : ExitCode.SOFTWARE;
    }
    checkFits(workload());
    Report report = peer == null ? runOnNodes(place) : runOnPeer(Peer.named(peer), place);
    command.commandLine().getOut().println(ReportTable.of(report));
    if (reportFile != null) {
      report.writeJson(reportFile);
      command
          .commandLine()
          .getErr()
          .println("Charts: " + ReportPage.writeBeside(reportFile, report));
    }
    return report.verdict().ok() ? ExitCode.OK : ExitCode.SOFTWARE;
  }

  private Report runOnNodes(Bench.Place place) throws IOException, InterruptedException {
    ClusterSpec.Builder nodes =
        ClusterSpec.builder()
            .nodes(workload().nodes())
            .replicas(workload().replicas())
            .secure(secure)
            .nodeHeapMegabytes(heapMegabytes())
            // As a node started by the launcher does; tests and the demo prefer a quick start.
            .addNodeOptions(List.of("-XX:+AlwaysPreTouch"))
            .addNodeOptions(nodeOptions);
    Workload workload = workload();
    int nodeCores = workload.stress().nodeCores();
    if (nodeCores > 0) {
      nodes.environment(NodeConfinement.divide(workload.nodes(), nodeCores));
    }
    Optional<LocalNodes.Cores> cores =
        noPinning || nodeCores > 0 || workload.nodes() != Workload.USUAL_NODES
            ? Optional.empty()
            : BenchCores.suiting(workload.scaled(scale));
    Subject subject = machines.givenNodes().orElse(new LocalNodes(nodes, cores));
    return new Bench(workload, scale, findRate ? holdSeconds : 0, firstRate, subject).run(place);
  }

  private Report runOnPeer(Peer other, Bench.Place place) throws IOException, InterruptedException {
    return new PeerBench(
            workload(),
            scale,
            findRate ? holdSeconds : 0,
            other,
            machines.peerServers(),
            peerConcurrency)
        .run(place);
  }

  private void checkOptions() {
    if (peerConcurrency < 0 || (peerConcurrency > 0 && peer == null)) {
      throw misuse("--peer-concurrency takes 1 or more, and goes with --peer");
    }
    if (!(holdSeconds >= 1)) {
      throw misuse("--hold takes 1 second or more");
    }
    if (firstRate != 0 && !(firstRate > 0 && findRate && peer == null)) {
      throw misuse("--from-rate takes a rate above 0, and goes with --find-rate but not --peer");
    }
    if (!(sliceSeconds >= 0.5) || (variants().alternate() && (peer != null || findRate))) {
      throw misuse(
          "variants take turns of 0.5 seconds or more, and go with neither --peer nor --find-rate");
    }
    if (secure && (peer != null || machines.leader != null || machines.givenNodes().isPresent())) {
      throw misuse("--secure is for a cluster that bench starts on this machine");
    }
    Optional<String> problem = machines.problem();
    if (problem.isPresent()) {
      throw misuse(problem.get());
    }
    if (reportFile != null
        && (Files.isDirectory(reportFile)
            || !Files.isWritable(reportFile.toAbsolutePath().resolveSibling(".")))) {
      throw misuse(
          "cannot write the report to " + reportFile + "; name a file in an existing folder");
    }
  }

  private void checkFits(Workload workload) {
    if (workload.shapesItsCluster(machines.addresses().size())
        && (peer != null || machines.givenNodes().isPresent())) {
      throw misuse(
          "nodes, node_cores and round_trip_ms are for a cluster that bench starts on this machine");
    }
    if (peer != null
        && workload.databases().stream().anyMatch(it -> it.writing() != Workload.Writing.PARTS)) {
      throw misuse("a peer takes no write");
    }
    if (peer != null && workload.traffic().stream().anyMatch(it -> it.events().max() > 0)) {
      throw misuse("a peer takes no events");
    }
    if (findRate
        && workload.databases().stream()
            .anyMatch(
                it -> it.writing() == Workload.Writing.COLUMNS || it.writing().isDepartment())) {
      throw misuse("--find-rate cannot measure the lag of a mapped table or a department's schema");
    }
  }

  private Workload workload() throws IOException {
    if (file == null || !Files.isReadable(file) || Files.isDirectory(file)) {
      throw misuse(file == null ? "name a workload FILE" : "cannot read the workload " + file);
    }
    try {
      return Workload.read(file).withVariants(variants());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file + ": " + e.getMessage(), e);
    }
  }

  private Variants variants() {
    Locking locking =
        alternateLocking ? Locking.FIRST_IN_B : lockFirst ? Locking.FIRST : Locking.AHEAD;
    return new Variants(
        locking, alternateLocking || !switchCommand.isEmpty() ? sliceSeconds : 0, switchCommand);
  }

  private static boolean isLargeMachine() {
    return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize()
        >= 64L << 30;
  }

  private int heapMegabytes() {
    String size = heap.toLowerCase(Locale.ROOT);
    if (!size.matches("[1-9]\\d{0,5}[mg]")) {
      throw misuse("--heap takes a size such as 512m or 2g, not " + heap);
    }
    int number = Integer.parseInt(size.substring(0, size.length() - 1));
    return size.endsWith("g") ? number * 1024 : number;
  }

  private ParameterException misuse(String problem) {
    return new ParameterException(command.commandLine(), problem);
  }
}
