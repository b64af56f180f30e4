package io.fencepost.node.storage;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.toUnmodifiableMap;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.primitives.Ints;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.wire.Messages;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A snapshot on disk: hard links to the tables' files, which never change, the lists of those
 * files, and the image of what the shard held in memory.
 */
final class SnapshotFiles {
  /**
   * Of all that this package writes: the files of a snapshot, the rows of the record files, and
   * RocksDB's families and options. Raise it with any change that an older version would misread.
   */
  static final int FORMAT = 1;

  static final String FORMAT_FILE = "storage-format";

  static final String IMAGE = "shard-image";
  private static final String RECORD_FILES = "record-files";
  private static final String CURRENT = "CURRENT";
  private static final String MANIFEST = "MANIFEST-";

  private interface Writer {
    void write(Path file, byte[] content) throws IOException;
  }

  private SnapshotFiles() {}

  /**
   * Comes before any other reading, which would take a newer format for damage and rebuild the
   * replica. The first format had no such file.
   */
  static void checkFormat(Path snapshot) throws IOException {
    Integer format;
    try {
      byte[] text = Files.readAllBytes(snapshot.resolve(FORMAT_FILE));
      format = Ints.tryParse(new String(text, StandardCharsets.UTF_8).strip());
    } catch (NoSuchFileException first) {
      return;
    }
    if (format == null) {
      throw new DamagedDataException("The snapshot in " + snapshot + " does not name its format");
    }
    checkState(
        format <= FORMAT,
        "The snapshot in %s has format %s, but this version of Fencepost reads only up to %s."
            + " Upgrade this node.",
        snapshot,
        format,
        FORMAT);
  }

  /**
   * Takes what has been flushed. RocksDB's own checkpoint would first flush again, and so take in
   * whatever was replayed since the snapshot was asked for.
   */
  static void save(RocksDB db, Path live, ShardImage image, List<String> recordFiles, Path snapshot)
      throws IOException, RocksDBException {
    copyTables(db, live, snapshot, SnapshotFiles::write);
    write(snapshot.resolve(FORMAT_FILE), (FORMAT + "\n").getBytes(StandardCharsets.UTF_8));
    write(
        snapshot.resolve(RECORD_FILES),
        String.join("\n", recordFiles).getBytes(StandardCharsets.UTF_8));
    write(snapshot.resolve(IMAGE), image.toByteArray());
    try (FileChannel folder = FileChannel.open(snapshot, READ)) {
      folder.force(true);
    }
  }

  /** The same tables for a new live folder, which need not survive a crash. */
  static void copyTables(RocksDB db, Path live, Path copy) throws IOException, RocksDBException {
    copyTables(db, live, copy, Files::write);
  }

  private static void copyTables(RocksDB db, Path live, Path copy, Writer writer)
      throws IOException, RocksDBException {
    db.disableFileDeletions();
    try {
      RocksDB.LiveFiles files = db.getLiveFiles(false);
      for (String listed : files.files) {
        String name = Path.of(listed).getFileName().toString();
        if (isTableFile(name)) {
          Files.createLink(copy.resolve(name), live.resolve(name));
        } else if (name.startsWith(MANIFEST)) {
          try (InputStream manifest = Files.newInputStream(live.resolve(name))) {
            writer.write(copy.resolve(name), manifest.readNBytes((int) files.manifestFileSize));
          }
          writer.write(copy.resolve(CURRENT), (name + "\n").getBytes(StandardCharsets.UTF_8));
        }
      }
    } finally {
      db.enableFileDeletions();
    }
  }

  /** Fills an empty folder, so that RocksDB can go on in it without harming the snapshot. */
  static ShardImage restore(Path snapshot, Path live) throws IOException {
    try {
      for (Path file : MoreFiles.listFiles(snapshot)) {
        String name = file.getFileName().toString();
        if (isTableFile(name)) {
          Files.createLink(live.resolve(name), file);
        } else if (name.startsWith(MANIFEST)) {
          Files.copy(file, live.resolve(name));
        }
      }
      // Without this one, RocksDB would take the folder for a new database.
      Files.copy(snapshot.resolve(CURRENT), live.resolve(CURRENT));
      return Messages.parseStored(
          ShardImage.parser(),
          CodedInputStream.newInstance(Files.readAllBytes(snapshot.resolve(IMAGE))));
    } catch (NoSuchFileException | InvalidProtocolBufferException e) {
      throw new DamagedDataException("The snapshot in " + snapshot + " is incomplete", e);
    }
  }

  /** In the order in which they must be read. */
  static List<Path> recordFiles(Path snapshot) throws IOException {
    try {
      return Files.readAllLines(snapshot.resolve(RECORD_FILES)).stream()
          .map(snapshot::resolve)
          .toList();
    } catch (NoSuchFileException e) {
      throw new DamagedDataException("The snapshot in " + snapshot + " is incomplete", e);
    }
  }

  static void makeEmpty(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.createDirectories(folder);
  }

  /** The sizes of RocksDB's files in it, by their names. */
  static Map<String, Long> tableBytes(Path snapshot) {
    try {
      return MoreFiles.listFiles(snapshot).stream()
          .map(Path::toFile)
          .filter(file -> isTableFile(file.getName()))
          .collect(toUnmodifiableMap(File::getName, File::length));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  static boolean isTableFile(String name) {
    return name.endsWith(".sst");
  }

  private static void write(Path file, byte[] content) throws IOException {
    try (FileChannel channel = FileChannel.open(file, CREATE_NEW, WRITE)) {
      for (ByteBuffer rest = ByteBuffer.wrap(content); rest.hasRemaining(); ) {
        channel.write(rest);
      }
      channel.force(true);
    }
  }
}
