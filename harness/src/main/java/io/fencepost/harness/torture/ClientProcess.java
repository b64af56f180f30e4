package io.fencepost.harness.torture;

import io.fencepost.harness.fault.Undo;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Path;
import java.util.function.Supplier;

/** A {@link TallyClient} that can be frozen and killed. Its output gathers in one log. */
final class ClientProcess {
  private final Supplier<String> endpoints;
  private final Path log;
  private Process process;
  private int holds;
  private int freezes;

  ClientProcess(Supplier<String> endpoints, Path log) throws IOException {
    this.endpoints = endpoints;
    this.log = log;
    process = launch();
  }

  private Process launch() throws IOException {
    ProcessBuilder launcher =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx64m",
                "-XX:+UseSerialGC",
                "-XX:TieredStopAtLevel=1",
                "-XX:-UsePerfData",
                TallyClient.class.getName(),
                endpoints.get())
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    launcher.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return launcher.start();
  }

  synchronized Undo freeze() throws IOException {
    freezes++;
    signal("STOP");
    return this::thaw;
  }

  synchronized Undo kill() {
    holds++;
    process.destroyForcibly().onExit().join();
    return this::release;
  }

  private synchronized void thaw() throws IOException {
    if (--freezes == 0) {
      signal("CONT");
    }
  }

  private synchronized void release() throws IOException {
    if (--holds == 0) {
      process = launch();
    }
  }

  private void signal(String signal) throws IOException {
    if (process.isAlive()) {
      String command = "kill -s " + signal + " " + process.pid();
      new ProcessBuilder("sh", "-c", command).start().onExit().join();
    }
  }
}
