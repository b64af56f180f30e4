package io.fencepost.cli.lab;

import io.fencepost.harness.sim.Campaign;
import io.fencepost.harness.sim.Simulation;
import io.fencepost.harness.sim.Tally;
import java.io.PrintWriter;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "simulate",
    description =
        "Runs the production core under simulated faults, and checks every promise. The same seed"
            + " always gives the same run.",
    footerHeading = "%nExamples:%n",
    footer = {"  fencepost simulate --seeds 100000", "  fencepost simulate --seed 42 --trace"})
final class SimulateCommand implements Callable<Integer> {
  private static final long DEFAULT_SEEDS = 2_000;

  @Spec CommandSpec command;

  @Option(names = "--seed", paramLabel = "S", description = "The first seed. Default: 1.")
  @Nullable Long seed;

  @Option(
      names = "--seeds",
      paramLabel = "N",
      description =
          "How many seeds. Default: one with --seed or --trace, else " + DEFAULT_SEEDS + ".")
  @Nullable Long seeds;

  @Option(names = "--threads", paramLabel = "N", description = "Default: one for each core.")
  int threads = Runtime.getRuntime().availableProcessors();

  @Option(
      names = "--subject",
      paramLabel = "WHAT",
      description =
          "core, on a model of the replicated log (the default); raft, the log itself; or both.")
  Simulation.Subject subject = Simulation.Subject.CORE;

  // Each of these switches tries other code, and has no measured gain. They are off so that a seed
  // alone replays the plain run. Give --grow after a change to splits or moves, --lock-first after
  // one to grants, --events after one to events or waiting, and --trace, which prints much, to
  // follow a seed
  // that failed. See
  // journal/simulator.md.
  @Option(names = "--grow", description = "Also split shards and move their replicas.")
  boolean grow;

  @Option(names = "--lock-first", description = "No caller works ahead.")
  boolean lockFirst;

  @Option(
      names = "--events",
      description = "Many updates carry events, and callers wait for delivery.")
  boolean events;

  @Option(names = "--trace", description = "Print everything that happens.")
  boolean trace;

  @Override
  public Integer call() throws InterruptedException {
    long count = seeds != null ? seeds : seed != null || trace ? 1 : DEFAULT_SEEDS;
    if (count < 1 || threads < 1) {
      throw new ParameterException(command.commandLine(), "--seeds and --threads must be above 0");
    }
    if (grow && subject != Simulation.Subject.CORE) {
      throw new ParameterException(command.commandLine(), "--grow is only for --subject core");
    }
    PrintWriter out = command.commandLine().getOut();
    long startNanos = System.nanoTime();
    Simulation.Mode mode = new Simulation.Mode(subject, grow, !lockFirst, events);
    Campaign campaign = new Campaign(seed == null ? 1 : seed, count, mode);
    Optional<Campaign.Finding> finding =
        trace
            ? campaign.run(1, out::println, passed -> {})
            : campaign.run(threads, null, passed -> showProgress(passed, count));
    if (finding.isPresent()) {
      if (finding.get().isCrash()) {
        finding.get().cause().printStackTrace(command.commandLine().getErr());
      }
      out.println(finding.get().describe());
      return ExitCode.SOFTWARE;
    }
    show(mode, campaign.tally(), out);
    out.printf(
        "%nNo violation in %,d seeds, in %.1f s.%n", count, (System.nanoTime() - startNanos) / 1e9);
    return ExitCode.OK;
  }

  private void showProgress(long passed, long count) {
    if (System.console() != null) {
      command.commandLine().getErr().printf("%,d of %,d seeds\r", passed, count).flush();
    }
  }

  private static void show(Simulation.Mode mode, Tally tally, PrintWriter out) {
    out.printf("%-32s %14s %10s%n", "reached", "times", "in seeds");
    for (Enum<?> sighting : mode.sightings()) {
      String name = sighting.name().toLowerCase(Locale.ROOT).replace('_', ' ');
      out.printf("%-32s %,14d %,10d%n", name, tally.times(sighting), tally.runs(sighting));
    }
  }
}
