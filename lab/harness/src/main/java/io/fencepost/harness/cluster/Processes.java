package io.fencepost.harness.cluster;

import io.fencepost.protocol.tls.Tls;
import java.io.File;
import java.io.IOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** Starts, watches and signals Linux processes, including those that an earlier command started. */
final class Processes {
  // Fields of /proc/PID/stat, counted from the one after the command's name.
  private static final int STATE = 0;
  private static final int THREADS = 17;
  private static final int START_TICKS = 19;

  /** The kernel kills a child when the thread that started it ends, so this one never does. */
  private static final Executor PARENT_THREAD =
      Executors.newSingleThreadExecutor(
          task -> {
            Thread thread = new Thread(task, "cluster-parent");
            thread.setDaemon(true);
            return thread;
          });

  // These two belong to the parent thread.
  private static final List<Process> OWNED = new ArrayList<>();
  private static boolean exiting;

  private Processes() {}

  /**
   * Starts a JVM like this one in a session of its own, where the terminal's signals do not reach.
   * Unless it is detached, it dies with this JVM, even if that is killed outright.
   */
  static Process startJava(
      Path arguments, Path log, Map<String, String> environment, boolean detached) {
    List<String> command = new ArrayList<>(List.of("setsid"));
    if (!detached) {
      command.addAll(List.of("setpriv", "--pdeathsig", "KILL"));
    }
    if (environment.containsKey(LocalCluster.CORES_VARIABLE)) {
      command.addAll(
          List.of("taskset", "--cpu-list", environment.get(LocalCluster.CORES_VARIABLE)));
    }
    // Set last, so that a preloaded library gets into the JVM alone.
    command.add("env");
    environment.forEach((name, value) -> command.add(name + "=" + value));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("@" + arguments);

    ProcessBuilder builder =
        new ProcessBuilder(command)
            .redirectInput(new File("/dev/null"))
            .redirectOutput(Redirect.appendTo(log.toFile()))
            .redirectErrorStream(true);
    Tls.passOn(builder.environment());
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return CompletableFuture.supplyAsync(() -> startChild(builder, detached), PARENT_THREAD).join();
  }

  static void killOwned() {
    CompletableFuture.runAsync(
            () -> {
              exiting = true;
              OWNED.forEach(Process::destroyForcibly);
              OWNED.forEach(child -> child.onExit().join());
            },
            PARENT_THREAD)
        .join();
  }

  /** Empty once the process has ended and let go of its files and ports. */
  static OptionalLong startTicks(long pid) {
    try {
      String stat =
          Files.readString(Path.of("/proc/" + pid + "/stat"), StandardCharsets.ISO_8859_1);
      String[] fields = stat.substring(stat.lastIndexOf(')') + 2).split(" ", -1);
      // In a container, nobody may ever collect an orphan that has ended.
      boolean ended = "ZX".contains(fields[STATE]) && Integer.parseInt(fields[THREADS]) <= 1;
      return ended ? OptionalLong.empty() : OptionalLong.of(Long.parseLong(fields[START_TICKS]));
    } catch (IOException gone) {
      return OptionalLong.empty();
    }
  }

  static boolean isAlive(ClusterProcess process) {
    return startTicks(process.pid()).equals(OptionalLong.of(process.startTicks()));
  }

  /** Does nothing to a process that has ended, or to another that has its pid by now. */
  static void signal(List<ClusterProcess> processes, String signal) {
    List<String> command = new ArrayList<>(List.of("sh", "-c", "kill -s \"$0\" \"$@\"", signal));
    List<ClusterProcess> alive = processes.stream().filter(Processes::isAlive).toList();
    if (!alive.isEmpty()) {
      alive.forEach(process -> command.add(Long.toString(process.pid())));
      start(new ProcessBuilder(command).redirectError(Redirect.DISCARD)).onExit().join();
    }
  }

  private static Process startChild(ProcessBuilder builder, boolean detached) {
    if (exiting) {
      throw new ClusterException("nothing more can start, because this JVM is exiting");
    }
    Process child = start(builder);
    OWNED.removeIf(earlier -> !earlier.isAlive());
    if (!detached) {
      OWNED.add(child);
    }
    return child;
  }

  private static Process start(ProcessBuilder builder) {
    try {
      return builder.start();
    } catch (IOException e) {
      throw new ClusterException("cannot run " + builder.command().get(0), e);
    }
  }
}
