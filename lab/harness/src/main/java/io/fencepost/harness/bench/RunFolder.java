package io.fencepost.harness.bench;

import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.Folders;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The folder of one run's cluster. Its data goes when the run ends, also by Ctrl-C. Its logs stay
 * if the run went wrong.
 */
final class RunFolder implements AutoCloseable {
  private final Path path;
  private final boolean keepAll;
  private final PrintWriter log;
  private final Thread onExit = new Thread(this::abandon, "delete-run-folder");
  private Runnable stopProcesses = LocalCluster::killAllBeforeExit;
  private Optional<Path> second = Optional.empty();
  private boolean keepLogs = true;
  private boolean closed;

  RunFolder(Path parent, boolean keepAll, PrintWriter log) throws IOException {
    this.path = newFolderIn(parent);
    this.keepAll = keepAll;
    this.log = log;
    Runtime.getRuntime().addShutdownHook(onExit);
  }

  Path path() {
    return path;
  }

  /** A second folder under that parent, which goes when this one's data does. */
  synchronized Optional<Path> secondIn(Optional<Path> parent) throws IOException {
    if (parent.isPresent()) {
      second = Optional.of(newFolderIn(parent.get()));
    }
    return second;
  }

  private static Path newFolderIn(Path parent) throws IOException {
    return Files.createTempDirectory(Files.createDirectories(parent), "fencepost-bench-");
  }

  /** For processes other than a local cluster's, which must end before their data can go. */
  synchronized void beforeAbandoning(Runnable stop) {
    stopProcesses = stop;
  }

  synchronized void forgetLogs() {
    keepLogs = false;
  }

  @Override
  public synchronized void close() throws IOException {
    if (closed) {
      return;
    }
    closed = true;
    if (second.isPresent() && !keepAll) {
      Folders.delete(second.get());
    }
    Path logs = path.resolve("logs");
    if (keepAll) {
      log.println("The cluster's data and logs are in " + path);
    } else if (keepLogs && Files.exists(logs)) {
      try (Stream<Path> entries = Files.list(path)) {
        for (Path entry : entries.filter(entry -> !entry.equals(logs)).toList()) {
          Folders.delete(entry);
        }
      }
      log.println("The logs of the nodes and stores are in " + logs);
    } else {
      Folders.delete(path);
    }
    log.flush();
  }

  private synchronized void abandon() {
    if (!closed) {
      stopProcesses.run();
      forgetLogs();
      try {
        close();
      } catch (IOException e) {
        log.println("Please delete " + path + ": " + e);
      }
    }
  }
}
