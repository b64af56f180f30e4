package io.fencepost.cli.lab;

import io.fencepost.harness.fault.Folders;
import io.fencepost.harness.torture.Outcome;
import io.fencepost.harness.torture.Torture;
import io.fencepost.node.charter.Charters;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.ThreadLocalRandom;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "torture",
    description = {
      "Runs a real cluster under load and under random faults, and checks every promise.",
      "Exits with 0 only if none was broken and the cluster recovered by itself. Needs Linux and gcc."
    },
    footer = {"", "Example:", "  fencepost torture --seed 7 --seconds 120"})
final class TortureCommand implements Callable<Integer> {
  @Spec CommandSpec command;

  @Option(names = "--seed", paramLabel = "S", description = "Fixes the faults. Default: random.")
  long seed = ThreadLocalRandom.current().nextInt(1_000_000);

  @Option(names = "--seconds", paramLabel = "N", description = "How long faults come. Default: 60.")
  int seconds = 60;

  @Option(names = "--rate", paramLabel = "R", description = "Operations a second. Default: 1000.")
  int rate = Torture.DEFAULT_RATE;

  @Option(
      names = "--replicas",
      paramLabel = "N",
      description = "Of each shard: 3, or 5 on five nodes. Default: 3.")
  int replicas = Charters.USUAL_REPLICAS;

  // Each of these switches tries other code, and has no measured gain. They are off so that a seed
  // alone gives the plain faults, and needs no database server. Give each after a change to what it
  // names. See journal/fault-injection.md for --growth, journal/audit-table.md for
  // --real-databases, journal/bugs/X7-no-port-asks-who-is-there.md for --secure,
  // journal/override.md for --overrides, and journal/backup.md for --backups.
  @Option(
      names = "--growth",
      description = "Also adds, drains, removes and replaces nodes, and splits shards.")
  boolean growth;

  @Option(
      names = "--real-databases",
      description = "Delivers to PostgreSQL and MariaDB, and also hits them in mid-transaction.")
  boolean realDatabases;

  @Option(names = "--secure", description = "Runs the cluster with mutual TLS.")
  boolean secure;

  @Option(
      names = "--overrides",
      description =
          "Also overrides the restart guard, and lets the silent node return. No disk forgets.")
  boolean overrides;

  @Option(
      names = "--backups",
      description = "Also takes backups all the while, and checks the last one with a drill.")
  boolean backups;

  @Option(
      names = "--dir",
      paramLabel = "D",
      description = "Where to make the run's folder, which stays only if the run fails.")
  Path parent = Path.of(System.getProperty("java.io.tmpdir"));

  @Option(
      names = "--port",
      paramLabel = "P",
      description = "Uses loopback ports from P to P+199. Default: free ones.")
  int port;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (seconds < 1 || rate < 1) {
      throw new ParameterException(command.commandLine(), "--seconds and --rate must be above 0");
    }
    Charters.checkReplicaCount(replicas, replicas);
    if (overrides && (growth || secure)) {
      throw new ParameterException(
          command.commandLine(), "--overrides goes with neither --growth nor --secure");
    }
    PrintWriter out = command.commandLine().getOut();
    Path folder =
        Files.createTempDirectory(Files.createDirectories(parent), "torture-" + seed + "-");
    boolean clean = false;
    try {
      Outcome outcome =
          new Torture(
                  seed,
                  seconds,
                  rate,
                  port,
                  replicas,
                  growth,
                  realDatabases,
                  secure,
                  overrides,
                  backups)
              .run(folder, out::println);
      out.println(outcome);
      clean = outcome.isClean();
    } finally {
      if (clean) {
        Folders.delete(folder);
      } else {
        out.println("The data and logs are in " + folder + ". To do the same faults again:");
        out.printf(
            "  fencepost torture --seed %d --seconds %d --rate %d%s%s%s%s%s%s%n",
            seed,
            seconds,
            rate,
            replicas == Charters.USUAL_REPLICAS ? "" : " --replicas " + replicas,
            growth ? " --growth" : "",
            realDatabases ? " --real-databases" : "",
            secure ? " --secure" : "",
            overrides ? " --overrides" : "",
            backups ? " --backups" : "");
      }
    }
    return clean ? ExitCode.OK : ExitCode.SOFTWARE;
  }
}
