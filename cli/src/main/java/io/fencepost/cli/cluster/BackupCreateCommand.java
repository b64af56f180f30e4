package io.fencepost.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.text.TextTable;
import io.fencepost.node.backup.BackupWriter;
import io.fencepost.protocol.BackupManifest;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.TimeUnit;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "create",
    description = {
      "Copies the records, queues and receipts into a folder, while the cluster serves.",
      "The backup has every update that was acknowledged before it began, and no password.",
      "It replaces the folder's last backup once it is whole, and copies only the files that are new."
    },
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The backup is whole, and synced.",
      "1:It failed. The folder's last backup is as it was."
    },
    footerHeading = "%nExample:%n",
    footer = "  fencepost backup create --to /backups/fencepost --follow")
final class BackupCreateCommand implements Callable<Integer> {
  private static final Path HOST_NAME = Path.of("/proc/sys/kernel/hostname");
  private static final Duration AFTER_A_FAILURE = Duration.ofSeconds(1);

  @Mixin private Endpoints endpoints;

  @Option(
      names = "--to",
      required = true,
      paramLabel = "DIR",
      description = "A folder on this machine, for this cluster's backup alone.")
  private Path folder;

  // It keeps the backup less than a minute old. It is off because the command then never ends. Give
  // it under a service manager. See journal/backup.md.
  @Option(names = "--follow", description = "Takes one backup after another, until it is stopped.")
  private boolean follow;

  @Option(
      names = "--every",
      paramLabel = "SECONDS",
      defaultValue = "20",
      description =
          "With --follow, from one backup's beginning to the next. Default: ${DEFAULT-VALUE}.")
  private int everySeconds;

  @Option(
      names = "--wait",
      paramLabel = "SECONDS",
      defaultValue = "60",
      description =
          "How long to keep trying once a shard cannot be copied. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException {
    checkArgument(
        everySeconds >= 1 && waitSeconds >= 0,
        "--every must be at least 1, and --wait at least 0.");
    try (BackupWriter writer = BackupWriter.open(folder, BackupCreateCommand::warnOf);
        BackupRun run =
            new BackupRun(endpoints, writer, Duration.ofSeconds(waitSeconds), followedName())) {
      while (follow) {
        TimeUnit.NANOSECONDS.sleep(tryToTake(run, writer).toNanos());
      }
      take(run, writer);
    }
    return ExitCode.OK;
  }

  /** Two machines may each follow into a folder with the same path. */
  private Optional<String> followedName() throws IOException {
    String host = Files.exists(HOST_NAME) ? Files.readString(HOST_NAME).strip() : "localhost";
    return Optional.of(host + ":" + folder.toRealPath()).filter(any -> follow);
  }

  /** Returns the time until the next is due. */
  private Duration tryToTake(BackupRun run, BackupWriter writer) throws InterruptedException {
    Stopwatch taken = Stopwatch.createStarted();
    try {
      take(run, writer);
      return Duration.ofSeconds(everySeconds).minus(taken.elapsed());
    } catch (IOException | IllegalStateException failed) {
      String why = failed instanceof IOException ? failed.toString() : failed.getMessage();
      System.err.println(TextTable.printable("A backup failed, and is tried again. " + why));
      return AFTER_A_FAILURE;
    }
  }

  private static void warnOf(String flaw) {
    System.err.println(
        TextTable.printable(
            "The last backup is damaged, and is being mended: %s. Check that disk."
                .formatted(flaw)));
  }

  private static void take(BackupRun run, BackupWriter writer)
      throws IOException, InterruptedException {
    Stopwatch taken = Stopwatch.createStarted();
    BackupManifest backup = run.take();
    System.out.printf(
        "Backed up %s. Copied %s in %s.%n",
        BackupCommand.describe(backup),
        StatusText.bytes(writer.copiedBytes()),
        StatusText.duration(taken.elapsed().toMillis()));
  }
}
