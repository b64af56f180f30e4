package io.fencepost.node.storage;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.node.replication.DamagedDataException;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;

/**
 * A snapshot on disk: hard links to the tables' files, which never change, the lists of those
 * files, and the image of what the shard held in memory.
 */
final class SnapshotFiles {
  private static final String IMAGE = "shard-image";
  private static final String RECORD_FILES = "record-files";
  private static final String CURRENT = "CURRENT";
  private static final String MANIFEST = "MANIFEST-";

  private SnapshotFiles() {}

  /**
   * Takes what has been flushed. RocksDB's own checkpoint would first flush again, and so take in
   * whatever was replayed since the snapshot was asked for.
   */
  static void save(RocksDB db, Path live, ShardImage image, List<String> recordFiles, Path snapshot)
      throws IOException, RocksDBException {
    db.disableFileDeletions();
    try {
      RocksDB.LiveFiles files = db.getLiveFiles(false);
      for (String listed : files.files) {
        String name = Path.of(listed).getFileName().toString();
        if (isTableFile(name)) {
          Files.createLink(snapshot.resolve(name), live.resolve(name));
        } else if (name.startsWith(MANIFEST)) {
          try (InputStream manifest = Files.newInputStream(live.resolve(name))) {
            write(snapshot.resolve(name), manifest.readNBytes((int) files.manifestFileSize));
          }
          write(snapshot.resolve(CURRENT), (name + "\n").getBytes(StandardCharsets.UTF_8));
        }
      }
    } finally {
      db.enableFileDeletions();
    }
    write(
        snapshot.resolve(RECORD_FILES),
        String.join("\n", recordFiles).getBytes(StandardCharsets.UTF_8));
    write(snapshot.resolve(IMAGE), image.toByteArray());
    try (FileChannel folder = FileChannel.open(snapshot, READ)) {
      folder.force(true);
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
      return ShardImage.parseFrom(Files.readAllBytes(snapshot.resolve(IMAGE)));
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
