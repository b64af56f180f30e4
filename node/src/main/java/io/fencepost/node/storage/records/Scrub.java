package io.fencepost.node.storage.records;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DamagedDataException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.ClosedByInterruptException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;

/** Reads files against their checksums, on any thread, while they may be cleaned away. */
final class Scrub {
  private Scrub() {}

  static void snapshot(Path snapshot) {
    try {
      Checksums checksums = Checksums.in(snapshot);
      MoreFiles.listFiles(snapshot).stream()
          .filter(file -> file.toString().endsWith(Segments.SUFFIX))
          .forEach(file -> rows(file, checksums.listedFor(file)));
    } catch (IOException replacedMeanwhile) {
      // A later snapshot took the folder's place, and gets a scrub of its own.
    }
  }

  static void segment(Segment segment) {
    rows(segment.file, segment.checksum());
    run(segment.file, segment::checkLength);
  }

  private static void rows(Path file, long checksum) {
    run(file, () -> RowFile.read(file, checksum, (rows, offset, length, offsetInFile) -> {}));
  }

  private static void run(Path file, DiskWork check) {
    try {
      check.run();
    } catch (DamagedDataException damage) {
      // A file that has lost its name meanwhile may have been written anew.
      if (Files.exists(file)) {
        throw damage;
      }
    } catch (NoSuchFileException gone) {
      // It was cleaned away, or its snapshot was.
    } catch (ClosedByInterruptException stopping) {
      // The node is stopping.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
