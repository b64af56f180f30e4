package io.fencepost.harness.fault;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** Builds the C library that is preloaded into a process to break its disk, network and clocks. */
final class Shim {
  private static final String HEADER = "shim.h";
  private static final List<String> SOURCES =
      List.of("control.c", "disk.c", "undo.c", "network.c", "clock.c");

  private Shim() {}

  /** What loads it into a process. It is compiled into {@code folder} on first use. */
  static Map<String, String> environment(Path folder, ControlFile control) throws IOException {
    return Map.of(
        "LD_PRELOAD",
        library(folder).toString(),
        "FENCEPOST_SHIM_CONTROL",
        control.path().toString());
  }

  private static synchronized Path library(Path folder) throws IOException {
    Path library = folder.resolve("libfaults.so").toAbsolutePath();
    if (Files.notExists(library)) {
      Files.createDirectories(folder);
      unpack(HEADER, folder);
      for (String source : SOURCES) {
        unpack(source, folder);
      }
      compile(folder, library);
    }
    return library;
  }

  private static void unpack(String name, Path folder) throws IOException {
    try (InputStream source = Shim.class.getResourceAsStream("shim/" + name)) {
      Files.write(folder.resolve(name), Objects.requireNonNull(source, name).readAllBytes());
    }
  }

  private static void compile(Path folder, Path library) throws IOException {
    List<String> command =
        new ArrayList<>(List.of("gcc", "-O2", "-U_FORTIFY_SOURCE", "-shared", "-fPIC", "-pthread"));
    command.addAll(SOURCES);
    command.addAll(List.of("-ldl", "-o", library.toString()));
    Process compiler;
    try {
      compiler =
          new ProcessBuilder(command).directory(folder.toFile()).redirectErrorStream(true).start();
    } catch (IOException e) {
      throw new IOException("disk and network faults need Linux and gcc; install gcc", e);
    }
    String output = new String(compiler.getInputStream().readAllBytes(), UTF_8);
    if (compiler.onExit().join().exitValue() != 0) {
      throw new IOException("gcc could not build the fault shim; install libc6-dev:\n" + output);
    }
  }
}
