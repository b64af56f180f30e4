package io.fencepost.harness.cluster;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.fencepost.targets.rocks.PrivateFolders;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.stream.Stream;

/** A cluster's folder says what to run and whom to signal, so nobody else may have written it. */
public final class OwnFolder {
  private static final int OTHERS_WRITE = 00002;
  private static final int STICKY = 01000;

  private OwnFolder() {}

  /** Makes it if need be. That comes first, so that nobody can slip in after the look. */
  public static void claim(Path directory) {
    ClusterFolder folder = new ClusterFolder(directory);
    try {
      PrivateFolders.create(folder.root());
      require(folder);
      // If it is empty. A lax umask would otherwise let others write what is about to be made.
      PrivateFolders.close(folder.root(), name -> false);
    } catch (IOException e) {
      throw new ClusterException("cannot set up a cluster in " + folder.root(), e);
    }
  }

  static void require(ClusterFolder folder) {
    try {
      Path root = folder.root();
      requireWayTo(root);
      requireWayTo(root.toRealPath());
      // Within a folder that no other user can enter, it does not matter what the umask was.
      boolean isReachable = ((int) Files.getAttribute(root, "unix:mode") & 0011) != 0;
      Path config = folder.passwords();
      for (Path path : List.of(root, root.resolve("cluster.json"), root.resolve("logs"), config)) {
        requireOwn(path, isReachable);
      }
      if (Files.isDirectory(config)) {
        try (Stream<Path> files = Files.list(config)) {
          for (Path file : files.toList()) {
            requireOwn(file, isReachable);
          }
        }
      }
    } catch (IOException e) {
      throw new ClusterException("cannot tell whose " + folder.root() + " is", e);
    }
  }

  /**
   * Anyone can be the first to take a name in a folder like {@code /tmp}, also with a link. If such
   * a folder is not sticky, anyone can also swap what is in it after this look.
   */
  private static void requireWayTo(Path path) throws IOException {
    for (Path step = path; step.getParent() != null; step = step.getParent()) {
      int owner = (int) Files.getAttribute(step, "unix:uid", NOFOLLOW_LINKS);
      int parentMode = (int) Files.getAttribute(step.getParent(), "unix:mode");
      if ((parentMode & OTHERS_WRITE) != 0 && owner != 0 && owner != user()) {
        throw refusal(step, "belongs to another user");
      }
      if ((parentMode & (OTHERS_WRITE | STICKY)) == OTHERS_WRITE) {
        throw refusal(step, "can be swapped by other users");
      }
    }
  }

  private static void requireOwn(Path path, boolean isReachable) throws IOException {
    try {
      if ((int) Files.getAttribute(path, "unix:uid") != user()) {
        throw refusal(path, "belongs to another user");
      }
      PosixFileAttributes file = Files.readAttributes(path, PosixFileAttributes.class);
      // Many systems give each user a group of the same name, and let that write.
      boolean isOwnGroup = file.group().getName().equals(file.owner().getName());
      boolean isOpen =
          file.permissions().contains(PosixFilePermission.OTHERS_WRITE)
              || (file.permissions().contains(PosixFilePermission.GROUP_WRITE) && !isOwnGroup);
      if (isOpen && isReachable) {
        throw refusal(path, "can be written by other users");
      }
    } catch (NoSuchFileException absent) {
      // Nothing is run from it.
    }
  }

  private static int user() throws IOException {
    return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private static ClusterException refusal(Path path, String why) {
    return new ClusterException(
        "%s %s, who could choose what is run; use a folder that is yours alone, such as one in your home"
            .formatted(path, why));
  }
}
