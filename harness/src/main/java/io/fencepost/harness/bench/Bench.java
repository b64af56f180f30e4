package io.fencepost.harness.bench;

import io.fencepost.harness.cluster.ClusterSpec;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.FaultInjector;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;

/**
 * Runs a workload on a cluster of real processes that it starts for the purpose.
 *
 * @param scale multiplies the workload's rates, entities and clients
 * @param nodes says what the nodes are like; the databases are the workload's
 * @param parent where the cluster's folder is made
 * @param keep whether that folder outlives the run
 */
public record Bench(
    Workload workload, double scale, ClusterSpec.Builder nodes, Path parent, boolean keep) {

  /** Tells its progress on {@code log}. */
  public Report run(PrintWriter log, boolean isTerminal) throws IOException, InterruptedException {
    Workload scaled = workload.scaled(scale);
    nodes.databases(scaled.databaseNames()).history(ClusterSpec.History.BRIEF);
    try (RunFolder folder = new RunFolder(parent, keep, log);
        Progress progress = new Progress(log, isTerminal);
        FaultInjector injector = new FaultInjector(folder.path(), scaled.faults())) {
      ClusterSpec spec = nodes.environment(injector::environment).build();
      Report.Machine machine = MachineProbe.measure(folder.path());
      progress.begin(
          "Starting %d nodes and %d databases".formatted(spec.nodes(), spec.databases().size()));
      try (LocalCluster cluster = LocalCluster.start(folder.path(), spec);
          Run run = new Run(scaled, cluster, injector, progress)) {
        Report report = run.perform(scale, machine);
        if (report.verdict().ok()) {
          folder.forgetLogs();
        }
        return report;
      }
    }
  }
}
