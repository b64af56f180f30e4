package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.Polling;
import io.fencepost.harness.fault.Undo;
import io.fencepost.protocol.tls.Tls;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** A {@link TallyClient} that can be frozen and killed. Its output gathers in one log. */
final class ClientProcess {
  private static final Duration POLL = Duration.ofMillis(200);

  private final Supplier<String> endpoints;
  private final Path log;
  private Process process;
  private int holds;
  private int freezes;
  private boolean hasDied;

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
    Tls.passOn(launcher.environment());
    return launcher.start();
  }

  synchronized Undo freeze() throws IOException {
    freezes++;
    signal("STOP");
    return this::thaw;
  }

  synchronized Undo kill() {
    hasDied |= holds == 0 && !process.isAlive();
    holds++;
    process.destroyForcibly().onExit().join();
    return this::release;
  }

  /**
   * Says what is wrong, if it has ever ended by itself, or has a call that does not end in time.
   */
  synchronized Optional<String> trouble(Duration limit) {
    boolean answered =
        ask() && Polling.until(limit, POLL, () -> !process.isAlive() || hasAnswered());
    if (hasDied || !process.isAlive()) {
      return Optional.of("a client process ended by itself. See " + log);
    }
    return answered
        ? Optional.empty()
        : Optional.of("stuck: a client process has a call that never ends. See " + log);
  }

  private boolean ask() {
    try {
      process.getOutputStream().write('\n');
      process.getOutputStream().flush();
      return true;
    } catch (IOException ended) {
      return false;
    }
  }

  private boolean hasAnswered() {
    try (Stream<String> lines = Files.lines(log, StandardCharsets.ISO_8859_1)) {
      return lines.anyMatch(line -> line.endsWith(TallyClient.NO_CALL_HANGS));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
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
