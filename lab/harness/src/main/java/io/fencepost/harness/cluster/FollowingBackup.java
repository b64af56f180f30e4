package io.fencepost.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;

/** Runs {@code backup create --follow} against a local cluster, into that cluster's folder. */
public final class FollowingBackup implements AutoCloseable {
  /** No database can have this name. */
  private static final String NAME = "backup.follow";

  private static final Pattern FINISHED =
      Pattern.compile("(?m)^Backed up cluster \\S+ as of (\\S+Z):");

  private final ClusterFolder folder;
  private final Process process;

  public FollowingBackup(LocalCluster cluster, String... options) throws IOException {
    folder = new ClusterFolder(cluster.directory());
    List<String> command = new ArrayList<>(List.of("backup", "create", "--follow"));
    command.addAll(List.of("--to=" + path(), "--endpoints=" + cluster.endpoints()));
    command.addAll(List.of(options));
    ClusterSetup.writeArguments(folder, NAME, ClusterSetup.BACKUP_OPTIONS, command);
    process = Processes.startJava(folder.arguments(NAME), folder.log(NAME), Map.of(), false);
  }

  public Path path() {
    return folder.root().resolve(NAME);
  }

  /** When each of those that it has called whole began. */
  public List<Instant> backups() {
    try {
      return FINISHED
          .matcher(Files.readString(folder.log(NAME)))
          .results()
          .map(line -> Instant.parse(line.group(1)))
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Kills it, wherever it is. Throws if it has ended by itself. */
  public void stop() {
    if (!process.isAlive()) {
      throw new ClusterException("the backup has exited." + folder.logTail(NAME));
    }
    close();
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
