package io.fencepost.node.base;

import com.google.common.io.MoreFiles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells a sector that cannot be read from a disk that is failing. The first is damage, and is also
 * how a file system with checksums reports a flipped bit. Every call may block.
 */
public final class BadSectors {
  private static final Logger LOG = LoggerFactory.getLogger(BadSectors.class);

  public interface Read {
    void run() throws IOException;
  }

  private BadSectors() {}

  /**
   * Runs the read, and says whether it met a bad sector: it fails twice, and the disk works after
   * each try. It throws any other failure.
   */
  public static boolean areMetBy(Read read, BooleanSupplier diskWorks) throws IOException {
    for (int tries = 0; tries < 2; tries++) {
      try {
        read.run();
        return false;
      } catch (FileSystemException | ClosedChannelException notOpen) {
        throw notOpen;
      } catch (IOException failed) {
        if (!diskWorks.getAsBoolean()) {
          throw failed;
        }
      }
    }
    return true;
  }

  /** Reads all the folder's files, until one has a bad sector. */
  public static Optional<Path> findIn(Path folder, BooleanSupplier diskWorks) throws IOException {
    for (Path file : MoreFiles.listFiles(folder)) {
      if (areMetBy(() -> readThrough(file), diskWorks)) {
        return Optional.of(file);
      }
    }
    return Optional.empty();
  }

  /** For a small file that a node can do without. One that keeps failing counts as empty. */
  public static byte[] readOrNothing(Path file) throws IOException {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    if (areMetBy(() -> bytes.write(Files.readAllBytes(file)), () -> true)) {
      LOG.warn("{} cannot be read, and counts as damaged", file);
    }
    return bytes.toByteArray();
  }

  private static void readThrough(Path file) throws IOException {
    try (InputStream in = Files.newInputStream(file)) {
      in.transferTo(OutputStream.nullOutputStream());
    }
  }
}
