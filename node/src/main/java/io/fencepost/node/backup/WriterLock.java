package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.TRUNCATE_EXISTING;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Keeps other writers out of a backup's folder, and tells whether anybody reads it. */
final class WriterLock implements Closeable {
  private final BackupFolder folder;
  private final FileChannel file;
  private final Optional<Object> identity;

  /**
   * @throws IllegalStateException if the folder has a writer already
   */
  WriterLock(BackupFolder folder) throws IOException {
    this.folder = folder;
    // It is empty. A mount of an object store can write a file only from its beginning.
    file =
        FileChannel.open(
            folder.lock(), Set.of(CREATE, WRITE, TRUNCATE_EXISTING), BackupFolder.OWNER_ONLY);
    if (tryLock(BackupFolder.WRITING) == null) {
      file.close();
      throw new IllegalStateException(
          "Another command is writing a backup to %s.".formatted(folder.root()));
    }
    identity = identityOfPath();
  }

  /**
   * A lock holds a file and not a path. Making the folder anew is no answer, since its volume may
   * be what has gone.
   *
   * @throws IllegalArgumentException if the folder's lock is no longer this one
   */
  void checkHeld() throws IOException {
    checkArgument(
        identityOfPath().equals(identity),
        "%s or its lock was moved or deleted, so no further backup is written there. Start the command again.",
        folder.root());
  }

  /** Null while there is a reader. */
  @Nullable FileLock tryToKeepReadersOut() throws IOException {
    checkHeld();
    return tryLock(BackupFolder.READING);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private Optional<Object> identityOfPath() throws IOException {
    try {
      return Optional.of(Files.readAttributes(folder.lock(), BasicFileAttributes.class).fileKey());
    } catch (NoSuchFileException gone) {
      return Optional.empty();
    }
  }

  private @Nullable FileLock tryLock(int place) throws IOException {
    try {
      return file.tryLock(place, 1, /* shared= */ false);
    } catch (OverlappingFileLockException heldByThisProcess) {
      return null;
    }
  }
}
