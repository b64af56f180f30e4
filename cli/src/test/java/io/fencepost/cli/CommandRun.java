package io.fencepost.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** What the fencepost command did, run to its end in a process of its own. */
public record CommandRun(int exitCode, String out, String err) {
  private static final int LIMIT_MINUTES = 5;
  private static final List<String> LONG_RUNNING = List.of("node", "bench", "torture", "simulate");

  /** For {@code bench}, whose nodes would otherwise touch up to 4 GB each as they start. */
  public static final String SMALL_HEAP = "--heap=512m";

  public static CommandRun of(Object... arguments) throws IOException, InterruptedException {
    return of(builder(arguments));
  }

  public static CommandRun of(ProcessBuilder command) throws IOException, InterruptedException {
    Path out = Files.createTempFile("fencepost-", ".out");
    Path err = Files.createTempFile("fencepost-", ".err");
    Process process = command.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
    try {
      assertThat(process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES))
          .as("the command ends; so far it printed:%n%s", Files.readString(out))
          .isTrue();
      return new CommandRun(process.exitValue(), Files.readString(out), Files.readString(err));
    } finally {
      process.destroyForcibly();
      Files.delete(out);
      Files.delete(err);
    }
  }

  /** The same in the test's own process, which saves a second or two each time. */
  public static CommandRun here(Object... arguments) {
    PrintStream realOut = System.out;
    PrintStream realErr = System.err;
    ByteArrayOutputStream out = new ByteArrayOutputStream();
    ByteArrayOutputStream err = new ByteArrayOutputStream();
    try {
      System.setOut(new PrintStream(out, true, UTF_8));
      System.setErr(new PrintStream(err, true, UTF_8));
      int exitCode =
          Main.commandLine()
              .execute(Arrays.stream(arguments).map(Object::toString).toArray(String[]::new));
      return new CommandRun(exitCode, out.toString(UTF_8), err.toString(UTF_8));
    } finally {
      System.setOut(realOut);
      System.setErr(realErr);
    }
  }

  /** For a test that needs the process while it runs. */
  public static ProcessBuilder builder(Object... arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("-Dsun.misc.unsafe.memory.access=allow");
    command.add("-XX:+UseSerialGC");
    // As in the launcher, a command that is soon over does without the optimizing compiler.
    if (arguments.length == 0 || !LONG_RUNNING.contains(arguments[0].toString())) {
      command.addAll(TestCluster.QUICK_START);
    }
    command.add(Main.class.getName());
    for (Object argument : arguments) {
      command.add(argument.toString());
    }
    ProcessBuilder builder = new ProcessBuilder(command).redirectInput(new File("/dev/null"));
    builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
    return builder;
  }

  public CommandRun assertSucceeded() {
    assertThat(exitCode).as("the exit code, after:%n%s%s", out, err).isZero();
    return this;
  }
}
