package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.alipay.sofa.jraft.entity.LocalFileMetaOutter.LocalFileMeta;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotReader;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotMetaTable;
import com.alipay.sofa.jraft.storage.snapshot.local.LocalSnapshotStorage;
import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.OldSnapshot;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * JRaft's snapshots, which have no checksums, with one for each file.
 *
 * <p>A checksum also covers the snapshot's index and term and the number of files, and so protects
 * JRaft's own list of them. Of tables and blobs it covers only the name and size: they are large,
 * and the listener checks their inside.
 */
final class CheckedSnapshots extends LocalSnapshotStorage {
  private final ReplicaFolder folder;
  private final RaftOptions options;

  CheckedSnapshots(ReplicaFolder folder, RaftOptions options) {
    super(folder.snapshots().toString(), null, options);
    this.folder = folder;
    this.options = options;
  }

  /** Makes the files that the listener left in the writer's folder a snapshot. */
  static void addFiles(SnapshotWriter writer, SnapshotMeta meta) throws IOException {
    List<Path> files = MoreFiles.listFiles(Path.of(writer.getPath()));
    for (Path file : files) {
      String checksum = checksum(meta, files.size(), file);
      writer.addFile(
          file.getFileName().toString(), LocalFileMeta.newBuilder().setChecksum(checksum).build());
    }
  }

  /**
   * Checks the latest snapshot before JRaft opens it. Its index is 0 if there is none.
   *
   * @throws DamagedDataException if it is not what was written
   */
  SnapshotMeta verifyLatest() throws IOException {
    long latest = 0;
    for (Path each : MoreFiles.listFiles(folder.snapshots())) {
      String name = each.getFileName().toString();
      if (name.startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX)) {
        latest =
            Math.max(
                latest, Long.parseLong(name.substring(Snapshot.JRAFT_SNAPSHOT_PREFIX.length())));
      }
    }
    return latest == 0 ? SnapshotMeta.getDefaultInstance() : verify(folder.snapshot(latest));
  }

  /** JRaft opens a snapshot before it sends one, and after it has received one. */
  @Override
  public @Nullable SnapshotReader open() {
    SnapshotReader reader = super.open();
    try {
      if (reader != null) {
        verify(Path.of(reader.getPath()));
      }
      return reader;
    } catch (IOException | DamagedDataException e) {
      folder.fail("Could not read a snapshot", e);
      return null;
    }
  }

  /** How much has arrived, while a snapshot is being received. */
  long copiedBytes() {
    return bytesIn(folder.incomingSnapshot());
  }

  long latestBytes() {
    return bytesIn(folder.snapshot(getLastSnapshotIndex()));
  }

  static long bytesIn(Path snapshot) {
    File[] files = snapshot.toFile().listFiles();
    return files == null ? 0 : Arrays.stream(files).mapToLong(File::length).sum();
  }

  static Mark endOf(SnapshotMeta meta) {
    return new Mark(0, meta.getLastIncludedTerm(), meta.getLastIncludedIndex());
  }

  private SnapshotMeta verify(Path snapshot) throws IOException {
    try {
      LocalSnapshotMetaTable table = readTable(snapshot.resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE));
      List<String> present =
          MoreFiles.listFiles(snapshot).stream()
              .map(file -> file.getFileName().toString())
              .toList();
      for (String name : table.listFiles()) {
        if (!present.contains(name)
            || !table
                .getFileMeta(name)
                .getChecksum()
                .equals(
                    checksum(table.getMeta(), table.listFiles().size(), snapshot.resolve(name)))) {
          throw new DamagedDataException(
              name + " of " + snapshot.getFileName() + " is missing or fails its checksum");
        }
      }
      return table.getMeta();
    } catch (NoSuchFileException e) {
      throw new DamagedDataException("a file of " + snapshot.getFileName() + " is missing", e);
    }
  }

  /** JRaft's reader would take an error of the disk for damage, and trusts the lengths it reads. */
  private LocalSnapshotMetaTable readTable(Path file) throws IOException {
    ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(file));
    LocalSnapshotMetaTable table = new LocalSnapshotMetaTable(options);
    byte[] type = "jraft.LocalSnapshotPbMeta".getBytes(UTF_8);
    int headerBytes = Integer.BYTES + type.length + Integer.BYTES;
    int bodyBytes = bytes.limit() - headerBytes;
    ByteBuffer header =
        ByteBuffer.allocate(headerBytes).putInt(type.length).put(type).putInt(bodyBytes).flip();
    if (bodyBytes < 0
        || !bytes.slice(0, headerBytes).equals(header)
        || !table.loadFromIoBufferAsRemote(bytes.slice(headerBytes, bodyBytes))
        || !table.hasMeta()
        || table.listFiles().isEmpty()) {
      throw new DamagedDataException("the list of a snapshot's files cannot be read");
    }
    return table;
  }

  private static String checksum(SnapshotMeta meta, int fileCount, Path file) throws IOException {
    return OldSnapshot.checksum(meta.toByteString(), fileCount, file);
  }
}
