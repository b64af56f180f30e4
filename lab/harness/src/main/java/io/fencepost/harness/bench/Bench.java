package io.fencepost.harness.bench;

import io.fencepost.harness.crew.Crew;
import io.fencepost.harness.crew.Joiner;
import io.fencepost.harness.crew.OwnMachine;
import io.fencepost.harness.rate.RateSearch;
import io.fencepost.harness.workload.SteadyTraffic;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Runs a workload on a cluster of real processes, and checks it.
 *
 * @param scale multiplies the workload's rates, entities and clients
 * @param holdSeconds if above 0, it searches for the highest rate that holds for so long
 * @param firstRate where that search starts, or 0 for the workload's own rate
 */
public record Bench(
    Workload workload, double scale, double holdSeconds, double firstRate, Subject subject) {

  /**
   * What this machine lends to a run.
   *
   * @param parent where the run's folder is made
   * @param storeParent where the stand-ins that no fault names keep their data, if elsewhere
   * @param keep whether that folder outlives the run
   * @param log takes the progress
   */
  public record Place(
      OwnMachine.Setup setup,
      Path parent,
      Optional<Path> storeParent,
      boolean keep,
      PrintWriter log,
      boolean isTerminal) {}

  public Report run(Place place) throws IOException, InterruptedException {
    Workload scaled = workload.scaled(scale);
    if (holdSeconds > 0) {
      SteadyTraffic.check(scaled);
    }
    try (RunFolder folder = new RunFolder(place.parent(), place.keep(), place.log());
        Progress progress = new Progress(place.log(), place.isTerminal());
        Crew crew = new Crew(machineIn(folder, place))) {
      Report.Machine machine = MachineProbe.measure(folder.path()).withPinned(subject.isPinned());
      try (Run run =
          new Run(
              scaled,
              subject.deploy(scaled, crew, progress::begin, progress::note),
              crew,
              progress)) {
        run.prepare();
        RateSearch.Result search = holdSeconds > 0 ? run.findRate(holdSeconds, firstRate) : null;
        if (search == null) {
          run.play(scaled.stress().inCapacities() ? scaled.atCapacity(run.findCapacity()) : scaled);
        }
        subject.trafficEnded();
        Report report = run.check(scale, machine, search);
        crew.dismiss(report.verdict().ok());
        if (report.verdict().ok()) {
          folder.forgetLogs();
        }
        return report;
      }
    }
  }

  private static OwnMachine machineIn(RunFolder folder, Place place) throws IOException {
    return new OwnMachine(folder.path(), folder.secondIn(place.storeParent()), place.setup());
  }

  /** Takes part in the run that {@code leader} leads, and tells whether its verdict was clean. */
  public static boolean join(String leader, Place place) throws IOException {
    try (RunFolder folder = new RunFolder(place.parent(), place.keep(), place.log());
        Progress progress = new Progress(place.log(), place.isTerminal());
        OwnMachine machine = machineIn(folder, place)) {
      boolean clean = new Joiner(machine, progress::begin).join(leader);
      if (clean) {
        folder.forgetLogs();
      }
      return clean;
    }
  }
}
