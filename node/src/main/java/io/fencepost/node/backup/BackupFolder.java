package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Bytes;
import io.fencepost.core.state.Formats;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.BackupManifest;
import io.fencepost.protocol.ShardCopy;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.FileAttribute;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The layout of a backup. A file is named by its SHA-256 and never changes. The manifest, which is
 * its own SHA-256 and then a {@link BackupManifest}, says which files make up which shard.
 */
record BackupFolder(Path root) {
  static final int FORMAT = 1;

  /** The byte of the lock file that the one writer holds. */
  static final int WRITING = 0;

  /** The byte that readers share. No file is deleted meanwhile. */
  static final int READING = 1;

  static final Pattern SHA_256 = Pattern.compile("[0-9a-f]{64}");
  static final Pattern MANIFESTS = Pattern.compile("manifest(\\.before-override-\\d+)?");

  static final FileAttribute<?> OWNER_ONLY =
      PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------"));

  private static final int DIGEST_BYTES = 32;

  static final class DamagedManifest extends IllegalStateException {
    private static final long serialVersionUID = 1;

    final String flaw;

    private DamagedManifest(String flaw) {
      super("The backup is damaged: %s.".formatted(flaw));
      this.flaw = flaw;
    }
  }

  /** It never makes the backup's own folder anew, which would then lack its lock. */
  static void createIfMissing(Path inner) throws IOException {
    if (!Files.isDirectory(inner)) {
      Files.createDirectory(
          inner,
          PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rwx------")));
    }
  }

  static boolean isNamed(Path entry, Pattern names) {
    return names.matcher(entry.getFileName().toString()).matches();
  }

  Path lock() {
    return root.resolve("lock");
  }

  Path manifest() {
    return root.resolve("manifest");
  }

  Path files() {
    return root.resolve("files");
  }

  Path incoming() {
    return root.resolve("incoming");
  }

  Path pathOf(BackupFile file) {
    return files().resolve(file.getSha256());
  }

  /** It reads all of the file. */
  Optional<String> flawOf(BackupFile file) {
    Path path = pathOf(file);
    try {
      if (Files.size(path) != file.getBytes()) {
        return Optional.of(
            "%s has %d bytes, and should have %d"
                .formatted(path, Files.size(path), file.getBytes()));
      }
      return sha256Of(path).equals(file.getSha256())
          ? Optional.empty()
          : Optional.of(path + " fails its checksum");
    } catch (NoSuchFileException missing) {
      return Optional.of(path + " is missing");
    } catch (IOException unreadable) {
      return Optional.of("%s cannot be read (%s)".formatted(path, unreadable));
    }
  }

  static String sha256Of(Path file) throws IOException {
    return MoreFiles.asByteSource(file).hash(Hashing.sha256()).toString();
  }

  static byte[] encode(BackupManifest manifest) {
    byte[] body = manifest.toByteArray();
    return Bytes.concat(Hashing.sha256().hashBytes(body).asBytes(), body);
  }

  /**
   * @throws IllegalStateException if it is damaged, or too new
   */
  static BackupManifest read(Path file) throws IOException {
    byte[] bytes;
    try (InputStream in = Files.newInputStream(file)) {
      try {
        bytes = in.readAllBytes();
      } catch (IOException badSector) {
        throw new DamagedManifest("%s cannot be read (%s)".formatted(file, badSector));
      }
    }
    byte[] body = Arrays.copyOfRange(bytes, Math.min(DIGEST_BYTES, bytes.length), bytes.length);
    if (!Arrays.equals(
        Arrays.copyOf(bytes, DIGEST_BYTES), Hashing.sha256().hashBytes(body).asBytes())) {
      throw new DamagedManifest(file + " fails its checksum");
    }
    BackupManifest manifest = BackupManifest.parseFrom(body);
    checkState(
        manifest.getFormat() <= FORMAT && manifest.getCharter().getFormat() <= Formats.NEWEST,
        "A later version of Fencepost has written %s. Use that version.",
        file);
    checkState(isWhole(manifest), "The backup is damaged: %s does not cover every key.", file);
    return manifest;
  }

  static Stream<BackupFile> filesOf(BackupManifest manifest) {
    return manifest.getShardsList().stream().flatMap(shard -> shard.getFilesList().stream());
  }

  static boolean isWhole(BackupManifest manifest) {
    Cover<ShardCopy> cover = new Cover<>();
    manifest.getShardsList().forEach(shard -> cover.put(shard.getRange(), shard));
    return cover.isWhole()
        && filesOf(manifest).map(BackupFile::getSha256).allMatch(SHA_256.asMatchPredicate());
  }
}
