package io.fencepost.node.convert;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Funnels;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Members;
import io.fencepost.raft.Position;
import io.fencepost.raft.Snapshot;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/**
 * A snapshot as SOFAJRaft kept it. That does not say which entry brought its members in, so they
 * are dated to its last entry, where they were in force too.
 *
 * @param files the state's own, which keep their format
 */
public record OldSnapshot(Snapshot snapshot, List<Path> files) {
  private static final String PREFIX = "snapshot_";
  private static final String LIST = "__raft_snapshot_meta";
  private static final ByteString LIST_TYPE = ByteString.copyFromUtf8("jraft.LocalSnapshotPbMeta");

  private static final int LIST_META = 1;
  private static final int LIST_FILES = 2;
  private static final int FILE_NAME = 1;
  private static final int FILE_DETAILS = 2;
  private static final int DETAILS_CHECKSUM = 3;
  private static final int META_INDEX = 1;
  private static final int META_TERM = 2;
  private static final int META_VOTERS = 3;
  private static final int META_OUTGOING = 4;
  private static final int META_LEARNERS = 5;

  /** It also covers the index, the term, the members and the number of files. */
  public static String checksum(ByteString meta, int fileCount, Path file) throws IOException {
    String name = file.getFileName().toString();
    Hasher hasher = Hashing.crc32c().newHasher();
    hasher
        .putBytes(meta.toByteArray())
        .putInt(fileCount)
        .putString(name, UTF_8)
        .putLong(Files.size(file));
    if (!name.endsWith(".sst") && !name.endsWith(".blob")) {
      try (InputStream content = new FileInputStream(file.toFile())) {
        content.transferTo(Funnels.asOutputStream(hasher));
      }
    }
    return hasher.hash().toString();
  }

  /**
   * @throws DamagedDataException if it is not what was written
   */
  static Optional<OldSnapshot> latestIn(Path snapshots, Names names) throws IOException {
    Optional<Long> index =
        namesIn(snapshots).stream()
            .filter(name -> name.startsWith(PREFIX))
            .map(name -> Longs.tryParse(name.substring(PREFIX.length())))
            .filter(Objects::nonNull)
            .max(Long::compare);
    return index.isEmpty()
        ? Optional.empty()
        : Optional.of(read(snapshots.resolve(PREFIX + index.get()), names));
  }

  private static OldSnapshot read(Path folder, Names names) throws IOException {
    List<String> present = namesIn(folder);
    require(present.contains(LIST), LIST, folder);
    Fields list = readList(folder);
    List<ByteString> listed = list.repeated(LIST_FILES);
    require(!listed.isEmpty(), LIST, folder);
    List<Path> files = new ArrayList<>();
    for (ByteString each : listed) {
      Fields file = Fields.of(each);
      String name = file.bytes(FILE_NAME).toStringUtf8();
      require(present.contains(name), name, folder);
      String checksum = checksum(list.bytes(LIST_META), listed.size(), folder.resolve(name));
      Fields details = Fields.of(file.bytes(FILE_DETAILS));
      require(details.texts(DETAILS_CHECKSUM).contains(checksum), name, folder);
      files.add(folder.resolve(name));
    }
    Fields meta = Fields.of(list.bytes(LIST_META));
    Position last = new Position(meta.number(META_TERM), meta.number(META_INDEX));
    Members members =
        names.of(meta.texts(META_VOTERS), meta.texts(META_OUTGOING), meta.texts(META_LEARNERS));
    return new OldSnapshot(new Snapshot(last, new Configuration(last, members)), files);
  }

  /** The file holds the message's type and then the message, each after its length. */
  private static Fields readList(Path folder) throws IOException {
    ByteString bytes = ByteString.copyFrom(Files.readAllBytes(folder.resolve(LIST)));
    ByteString body = bytes.substring(Math.min(bytes.size(), 2 * Integer.BYTES + LIST_TYPE.size()));
    require(bytes.equals(withLength(LIST_TYPE).concat(withLength(body))), LIST, folder);
    return Fields.of(body);
  }

  private static ByteString withLength(ByteString bytes) {
    return ByteString.copyFrom(Ints.toByteArray(bytes.size())).concat(bytes);
  }

  private static List<String> namesIn(Path folder) throws IOException {
    return Files.notExists(folder)
        ? List.of()
        : MoreFiles.listFiles(folder).stream().map(it -> it.getFileName().toString()).toList();
  }

  private static void require(boolean sound, String file, Path folder) {
    if (!sound) {
      throw new DamagedDataException(
          file + " of " + folder.getFileName() + " is missing or fails its checksum");
    }
  }
}
