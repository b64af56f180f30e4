package io.fencepost.targets.rocks;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** RocksDB syncs what is in its folder, but a power loss can still take the folder itself. */
public final class DurableFolders {
  private DurableFolders() {}

  /**
   * Makes the folder if need be, and the whole way to it durable. That a part of the way exists
   * already says nothing: whoever made it may not have synced it. The way begins where the folder's
   * volume is mounted: what is above that may take no sync, as an automounter's does not.
   */
  public static void create(Path folder) throws IOException {
    Object volume = volumeOf(Files.createDirectories(folder));
    for (Path parent = folder.toRealPath().getParent();
        parent != null && Files.isWritable(parent) && volumeOf(parent).equals(volume);
        parent = parent.getParent()) {
      try (FileChannel names = FileChannel.open(parent)) {
        names.force(true);
      }
    }
  }

  private static Object volumeOf(Path path) throws IOException {
    return Files.getAttribute(path, "unix:dev");
  }
}
