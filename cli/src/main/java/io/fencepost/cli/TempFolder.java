package io.fencepost.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;

/** Native libraries are unpacked there, some only once the node has joined a cluster. */
final class TempFolder {
  private static final String UNFIT =
      "The temporary folder %s %s, and a node loads libraries from it. Name another with FENCEPOST_JAVA_OPTS=-Djava.io.tmpdir=FOLDER.";

  private TempFolder() {}

  static void requireFitForLibraries() {
    Path folder = Path.of(System.getProperty("java.io.tmpdir"));
    try {
      if (!allowsPrograms(folder)) {
        throw new IllegalStateException(UNFIT.formatted(folder, "is mounted noexec"));
      }
    } catch (IOException e) {
      throw new IllegalStateException(UNFIT.formatted(folder, "cannot be written"), e);
    }
  }

  private static boolean allowsPrograms(Path folder) throws IOException {
    Path probe =
        Files.createTempFile(
            folder,
            "fencepost-",
            ".probe",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    try {
      return Files.isExecutable(probe);
    } finally {
      Files.deleteIfExists(probe);
    }
  }
}
