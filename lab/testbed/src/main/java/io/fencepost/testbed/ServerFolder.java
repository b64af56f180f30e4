package io.fencepost.testbed;

import com.sun.security.auth.module.UnixSystem;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;

/** A database server's data and its log, and the account under which its programs run. */
public record ServerFolder(Path data, Path log) {
  /** PostgreSQL refuses to run as root, so root runs servers as nobody. */
  private static final int NOBODY = 65_534;

  private static final boolean IS_ROOT = new UnixSystem().getUid() == 0;

  /** The capability lets nobody reach a folder below one of root's, such as a temporary one. */
  private static final List<String> AS_NOBODY =
      List.of(
          "--reuid=" + NOBODY,
          "--regid=" + NOBODY,
          "--clear-groups",
          "--securebits=+no_setuid_fixup",
          "--inh-caps=+dac_override",
          "--ambient-caps=+dac_override");

  /** Makes the data folder, for the server's account alone. */
  public void create() throws IOException {
    Files.createDirectories(data);
    Files.setPosixFilePermissions(data, PosixFilePermissions.fromString("rwx------"));
    if (IS_ROOT) {
      Files.setAttribute(data, "unix:uid", NOBODY);
    }
  }

  public ServerProcess launch(List<String> command, String stopSignal) throws IOException {
    return ServerProcess.start(IS_ROOT ? AS_NOBODY : List.of(), command, log, stopSignal);
  }

  /** Waits for a program that ends by itself. */
  public void run(String... command) throws IOException {
    if (!launch(List.of(command), "KILL").succeeds()) {
      throw new IOException(command[0] + " failed; see " + log + ":\n" + endOfLog());
    }
  }

  /** For an error, since a test's folder is gone by the time that someone reads it. */
  String endOfLog() throws IOException {
    List<String> lines = Files.readAllLines(log);
    return String.join("\n", lines.subList(Math.max(0, lines.size() - 10), lines.size()));
  }
}
