package io.fencepost.targets.rocks;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where a node keeps the notes that outlive its process: {@code PLACE/fencepost-UID/HASH}, in which
 * the link {@code data} leads to its data folder. The place must be in memory, so that no backup
 * brings an old note back together with an old disk.
 */
public final class NoteFolder {
  /** The environment variable that names the place, or says {@value #OFF}. */
  public static final String VARIABLE = "FENCEPOST_NOTES";

  public static final String OFF = "off";
  public static final String USUAL_PLACE = "/dev/shm";

  private static final Logger LOG = LoggerFactory.getLogger(NoteFolder.class);
  private static final Set<String> IN_MEMORY = Set.of("tmpfs", "ramfs");
  private static final String LINK = "data";
  private static final int STICKY = 01000;
  private static final int WRITABLE_BY_OTHERS = 022;
  private static final int OPEN_TO_OTHERS = 077;

  private NoteFolder() {}

  /** What this process's environment says. */
  public static String place() {
    String named = System.getenv(VARIABLE);
    return named == null || named.isEmpty() ? USUAL_PLACE : named;
  }

  /** Makes the folder of the node that has that data folder. Empty if it can have none there. */
  public static Optional<Path> prepare(String place, Path data) {
    if (place.equals(OFF)) {
      return Optional.empty();
    }
    try {
      Path memory = Path.of(place).toRealPath();
      checkPlace(memory, data);
      Path folder = folderIn(memory, data);
      Path users = PrivateFolders.create(usersFolderIn(memory));
      checkPrivate(users);
      MoreFiles.listFiles(users).forEach(NoteFolder::sweepIfAbandoned);
      PrivateFolders.create(folder);
      if (!Files.isSymbolicLink(folder.resolve(LINK))) {
        Files.createSymbolicLink(folder.resolve(LINK), absolute(data));
      }
      return Optional.of(folder);
    } catch (IOException unusable) {
      LOG.warn(
          "This node keeps no notes in {} ({}), so after each start it waits for all its peers. Set {} to a folder on a tmpfs, or to {}.",
          place,
          unusable.toString(),
          VARIABLE,
          OFF);
      return Optional.empty();
    }
  }

  /** Does to the notes of a stopped node what a reboot does. */
  public static void forget(String place, Path data) throws IOException {
    if (!place.equals(OFF)) {
      deleteIfExists(folderIn(Path.of(place), data));
    }
  }

  private static Path folderIn(Path place, Path data) throws IOException {
    String hash = Hashing.sha256().hashString(absolute(data).toString(), UTF_8).toString();
    return usersFolderIn(place).resolve(hash.substring(0, 32));
  }

  private static Path usersFolderIn(Path place) throws IOException {
    return place.resolve("fencepost-" + Integer.toUnsignedString(user()));
  }

  private static Path absolute(Path data) {
    return data.toAbsolutePath().normalize();
  }

  /** Whoever could rename a folder on the way could put an older note in a newer one's place. */
  private static void checkPlace(Path place, Path data) throws IOException {
    if (!IN_MEMORY.contains(Files.getFileStore(place).type())) {
      throw new IOException("it is not in memory");
    }
    if (Files.exists(data) && place.startsWith(data.toRealPath())) {
      throw new IOException("it is in the data folder");
    }
    for (Path each = place; each != null; each = each.getParent()) {
      int owner = attribute(each, "uid");
      int mode = attribute(each, "mode");
      if ((owner != 0 && owner != user())
          || ((mode & WRITABLE_BY_OTHERS) != 0 && (mode & STICKY) == 0)) {
        throw new IOException("another user may rename what is in " + each);
      }
    }
  }

  private static void checkPrivate(Path folder) throws IOException {
    if (!Files.isDirectory(folder, NOFOLLOW_LINKS)
        || attribute(folder, "uid") != user()
        || (attribute(folder, "mode") & OPEN_TO_OTHERS) != 0) {
      throw new IOException(folder + " is not a folder of this user alone");
    }
  }

  /** A data folder that is missing by itself may be in the middle of its restore. */
  private static void sweepIfAbandoned(Path folder) {
    try {
      Path aroundData = Files.readSymbolicLink(folder.resolve(LINK)).getParent();
      if (aroundData != null && Files.notExists(aroundData)) {
        deleteIfExists(folder);
      }
    } catch (IOException anotherNodeIsAtIt) {
      LOG.debug("Could not sweep {}", folder, anotherNodeIsAtIt);
    }
  }

  private static void deleteIfExists(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }

  private static int user() throws IOException {
    return (int) Files.getAttribute(Path.of("/proc/self"), "unix:uid");
  }

  private static int attribute(Path path, String name) throws IOException {
    return (int) Files.getAttribute(path, "unix:" + name, NOFOLLOW_LINKS);
  }
}
