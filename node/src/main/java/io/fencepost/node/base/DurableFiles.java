package io.fencepost.node.base;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;

/** The steps from which changes to files are made that survive a power cut. */
public final class DurableFiles {
  private DurableFiles() {}

  /** Whether the file has a second name, which is a hard link. */
  public static boolean isShared(Path file) throws IOException {
    return !Files.getAttribute(file, "unix:nlink").equals(1);
  }

  /** An interrupt would close a plain channel, which would pass for a bad disk. */
  public static void sync(Path fileOrFolder) throws IOException {
    try (AsynchronousFileChannel channel =
        AsynchronousFileChannel.open(fileOrFolder, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }

  /** Within one folder, all at once, and durably. */
  public static void rename(Path from, Path to) throws IOException {
    Files.move(from, to, StandardCopyOption.ATOMIC_MOVE);
    sync(to.resolveSibling("."));
  }

  /** Where damaged files are kept for inspection. */
  public static Path asideOf(Path folder) {
    return folder.resolveSibling(folder.getFileName() + ".damaged");
  }

  /** Keeps the folder, if there is one, in place of any kept before, and returns where. */
  public static Path setAside(Path folder) throws IOException {
    Path aside = asideOf(folder);
    if (Files.exists(folder)) {
      deleteTree(aside);
      rename(folder, aside);
    }
    return aside;
  }

  /** If it exists. A power cut may leave any part of it. */
  public static void deleteTree(Path tree) throws IOException {
    if (Files.exists(tree)) {
      MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
