package io.fencepost.testbed;

import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Keeps a server and its children stopped. A stopped process would not act on the signal that this
 * JVM's death sends it, so a shell stands by to wake them when its input closes.
 */
final class Freeze {
  private static final String SCRIPT =
      "trap '' PIPE; while read -r id; do ids=\"$ids $id\"; kill -s STOP $id; echo; done;"
          + " kill -s CONT $ids";

  private final Process shell;
  private final List<ProcessHandle> stopped = new ArrayList<>();

  /** The server is stopped first, so that it starts no more children. */
  Freeze(ProcessHandle server) throws IOException {
    shell =
        ServerProcess.start(
            new ProcessBuilder("setsid", "sh", "-c", SCRIPT).redirectError(Redirect.DISCARD));
    // A child that was being started when the signal came shows only in a later listing.
    for (Set<ProcessHandle> more = Set.of(server); !more.isEmpty(); more = running(server)) {
      for (ProcessHandle process : more) {
        stop(process);
      }
    }
  }

  /** The server, and then its children. */
  List<ProcessHandle> processes() {
    return stopped;
  }

  void end() throws IOException {
    shell.getOutputStream().close();
    shell.onExit().join();
  }

  private Set<ProcessHandle> running(ProcessHandle server) {
    return server.descendants().filter(c -> !stopped.contains(c)).collect(Collectors.toSet());
  }

  private void stop(ProcessHandle process) throws IOException {
    shell.outputWriter().append(process.pid() + "\n").flush();
    shell.inputReader().readLine();
    stopped.add(process);
  }
}
