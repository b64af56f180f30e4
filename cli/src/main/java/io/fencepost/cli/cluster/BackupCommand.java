package io.fencepost.cli.cluster;

import io.fencepost.cli.text.TextTable;
import io.fencepost.harness.Words;
import io.fencepost.node.backup.BackupReader;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.BackupManifest;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Parameters;

@Command(
    name = "backup",
    description = "Takes and checks backups, and resumes a restored cluster. See docs/backup.md.",
    subcommands = {
      BackupCreateCommand.class,
      BackupCommand.Verify.class,
      BackupResumeCommand.class
    })
public final class BackupCommand {
  private BackupCommand() {}

  static String describe(BackupManifest backup) {
    long bytes =
        backup.getShardsList().stream()
            .flatMap(shard -> shard.getFilesList().stream())
            .map(file -> file.toBuilder().clearName().clearOrigin().build())
            .distinct()
            .mapToLong(BackupFile::getBytes)
            .sum();
    return "cluster %s as of %s: %s, %s, %s"
        .formatted(
            TextTable.printable(backup.getCharter().getClusterId()),
            Instant.ofEpochMilli(backup.getBeganMs()),
            Words.count(backup.getShardsCount(), "shard"),
            Words.count(backup.getCharter().getDatabasesCount(), "database"),
            StatusText.bytes(bytes));
  }

  @Command(
      name = "verify",
      description = "Reads every file of a backup against its checksum. It needs no cluster.",
      exitCodeListHeading = "%nExit codes:%n",
      exitCodeList = {"0:The backup is whole.", "1:It is damaged or unfinished."},
      footerHeading = "%nExample:%n",
      footer = "  fencepost backup verify /backups/fencepost")
  static final class Verify implements Callable<Integer> {
    @Parameters(paramLabel = "DIR")
    private Path folder;

    @Override
    public Integer call() throws IOException {
      try (BackupReader backup = BackupReader.open(folder)) {
        System.out.printf("The backup is whole. It has %s.%n", describe(backup.manifest()));
      }
      return ExitCode.OK;
    }
  }
}
