package io.fencepost.testbed;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/** Finds servers' programs. */
public final class Programs {
  private static final String FOLDER_VARIABLE = "FENCEPOST_PEER_BIN";

  private Programs() {}

  /** Looks in the folder that the environment names, or else in the usual ones and on the path. */
  public static Path find(String program, List<Path> usualFolders, String debianPackage) {
    String named = System.getenv(FOLDER_VARIABLE);
    Stream<Path> path =
        Arrays.stream(System.getenv().getOrDefault("PATH", "").split(":", -1)).map(Path::of);
    return (named == null ? Stream.concat(usualFolders.stream(), path) : Stream.of(Path.of(named)))
        .map(folder -> folder.resolve(program).toAbsolutePath())
        .filter(Files::isExecutable)
        .findFirst()
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "%s is missing%s. On Debian: apt-get install %s. Or set %s to its folder."
                        .formatted(
                            program,
                            named == null ? "" : " from " + named,
                            debianPackage,
                            FOLDER_VARIABLE)));
  }
}
