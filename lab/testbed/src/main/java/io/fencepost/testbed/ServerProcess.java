package io.fencepost.testbed;

import static java.util.Objects.requireNonNull;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** A program that writes to a log, and that the kernel stops if this JVM is killed outright. */
public final class ServerProcess implements AutoCloseable {
  /** The kernel stops a child when the thread that started it ends, so this one never does. */
  private static final Executor PARENT_THREAD =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "server-parent");
            thread.setDaemon(true);
            return thread;
          });

  private final Process process;
  private final String stopSignal;

  private ServerProcess(Process process, String stopSignal) {
    this.process = process;
    this.stopSignal = stopSignal;
  }

  /** Starts it in a session of its own, where the terminal's signals do not reach. */
  public static ServerProcess start(List<String> command, Path log, String stopSignal)
      throws IOException {
    return start(List.of(), command, log, stopSignal);
  }

  /** The same, with the options of {@code setpriv} that choose another user. */
  static ServerProcess start(List<String> user, List<String> command, Path log, String stopSignal)
      throws IOException {
    Files.createDirectories(requireNonNull(log.getParent()));
    List<String> whole = new ArrayList<>(List.of("setsid", "setpriv", "--pdeathsig", stopSignal));
    whole.addAll(user);
    whole.addAll(command);
    ProcessBuilder builder =
        new ProcessBuilder(whole)
            .directory(new File("/"))
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    return new ServerProcess(
        CompletableFuture.supplyAsync(() -> start(builder), PARENT_THREAD).join(), stopSignal);
  }

  /** Waits for a program that ends by itself. */
  public boolean succeeds() {
    return process.onExit().join().exitValue() == 0;
  }

  public ProcessHandle process() {
    return process.toHandle();
  }

  /** Returns once it has ended. */
  @Override
  public void close() {
    if (process.isAlive()) {
      String kill = "kill -s %s %d".formatted(stopSignal, process.pid());
      start(new ProcessBuilder("sh", "-c", kill).redirectError(Redirect.DISCARD)).onExit().join();
      process.onExit().join();
    }
  }

  static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
