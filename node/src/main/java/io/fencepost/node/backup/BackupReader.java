package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.fencepost.node.backup.RestoreSource.Piece;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.BackupManifest;
import io.fencepost.protocol.Charter;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** One backup, whose files stay for as long as it is open, even while later ones are taken. */
public final class BackupReader implements RestoreSource {
  private static final int FLAWS_NAMED = 5;

  private final BackupFolder folder;
  private final BackupManifest manifest;
  private final Closeable lock;

  private BackupReader(BackupFolder folder, BackupManifest manifest, Closeable lock) {
    this.folder = folder;
    this.manifest = manifest;
    this.lock = lock;
  }

  /**
   * Reads every file against its checksum.
   *
   * @param path a backup's folder, or a manifest in it
   * @throws IllegalStateException with the reason, if it is unfinished or damaged
   */
  public static BackupReader open(Path path) throws IOException {
    checkState(Files.exists(path), "There is no backup in %s.", path);
    boolean isManifest = Files.isRegularFile(path);
    BackupFolder folder = new BackupFolder(isManifest ? path.resolveSibling("") : path);
    Path file = isManifest ? path : folder.manifest();
    if (Files.notExists(file)) {
      checkState(Files.exists(folder.files()), "There is no backup in %s.", path);
      throw new IllegalStateException(
          "The backup in %s is unfinished: it has no manifest.".formatted(path));
    }
    Closeable lock = holdFiles(folder);
    try {
      BackupReader backup = new BackupReader(folder, BackupFolder.read(file), lock);
      backup.checkFiles();
      return backup;
    } catch (IOException | RuntimeException failed) {
      lock.close();
      throw failed;
    }
  }

  public BackupManifest manifest() {
    return manifest;
  }

  @Override
  public Charter charter() {
    return manifest.getCharter();
  }

  @Override
  public List<Piece> pieces() {
    return Lists.transform(
        manifest.getShardsList(),
        shard ->
            new Piece(
                shard.getRange(),
                shard.getFilesList().stream()
                    .collect(Collectors.toMap(BackupFile::getName, folder::pathOf))));
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void checkFiles() {
    List<String> flaws =
        BackupFolder.filesOf(manifest).toList().parallelStream()
            .flatMap(file -> flawOf(file).stream())
            .distinct()
            .toList();
    checkState(
        flaws.isEmpty(),
        "The backup is damaged: %s%s.",
        String.join("; ", Iterables.limit(flaws, FLAWS_NAMED)),
        flaws.size() > FLAWS_NAMED ? "; and %d more".formatted(flaws.size() - FLAWS_NAMED) : "");
  }

  private Optional<String> flawOf(BackupFile file) {
    Optional<String> flaw = folder.flawOf(file);
    flaw.ifPresent(found -> FileChecks.doubt(folder.pathOf(file)));
    return flaw;
  }

  /** A copy of a backup may lack the lock, and then has no writer. */
  private static Closeable holdFiles(BackupFolder folder) throws IOException {
    if (Files.notExists(folder.lock())) {
      return () -> {};
    }
    FileChannel lock = FileChannel.open(folder.lock(), READ);
    lock.lock(BackupFolder.READING, 1, /* shared= */ true);
    return lock;
  }
}
