package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static io.fencepost.node.backup.BackupFolder.isNamed;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import com.google.common.io.MoreFiles;
import com.google.protobuf.ByteString;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.storage.StateStore;
import io.fencepost.node.transport.Parts;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.BackupManifest;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardCopy;
import io.fencepost.targets.rocks.DurableFolders;
import io.fencepost.targets.rocks.PrivateFolders;
import io.fencepost.targets.rocks.RocksLibrary;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Writes one backup after another into a folder. Whenever it stops, the last that it finished is
 * whole. Several threads may add shards at once.
 */
public final class BackupWriter implements AutoCloseable {
  private static final Pattern OWN_ENTRIES =
      Pattern.compile("lock|files|incoming|lost\\+found|" + BackupFolder.MANIFESTS);

  /** The folder may share a disk with a node, whose log would wait behind a longer sync. */
  private static final int MOST_UNSYNCED_BYTES = 4 << 20;

  /** Gives a file's next bytes. */
  public interface Source {
    ByteString read(String name, long offset);
  }

  private final BackupFolder folder;
  private final WriterLock lock;
  private final Manifests manifests;
  private final FileChecks checks;

  /** The files that need no copy, by how their nodes list them. */
  private final Map<BackupFile, BackupFile> held = new ConcurrentHashMap<>();

  /** Those of the backup that is under way. */
  private final Set<BackupFile> added = ConcurrentHashMap.newKeySet();

  private final LongAdder copiedBytes = new LongAdder();

  private BackupWriter(BackupFolder folder, Consumer<String> flaws) throws IOException {
    this.folder = folder;
    lock = new WriterLock(folder);
    manifests = new Manifests(folder, flaws);
    checks = new FileChecks(folder, System::nanoTime, flaws);
  }

  /**
   * @param flaws is told, on any thread, of damage in the folder that the next backup will mend
   * @throws IllegalStateException if the folder holds other things, or has a writer already
   */
  public static BackupWriter open(Path root, Consumer<String> flaws) throws IOException {
    RocksLibrary.load();
    BackupFolder folder = new BackupFolder(root);
    DurableFolders.create(PrivateFolders.create(root));
    checkState(
        MoreFiles.listFiles(root).stream().allMatch(it -> isNamed(it, OWN_ENTRIES))
            && (Files.exists(folder.lock()) || Files.notExists(folder.incoming())),
        "%s holds other files. Give the backup a folder of its own.",
        root);
    PrivateFolders.close(root, OWN_ENTRIES.asMatchPredicate());
    return new BackupWriter(folder, flaws);
  }

  /**
   * Begins a backup of that cluster. What the last try has copied is used again. It reads the files
   * that are due for a check, so that no node need lend a shard for that long.
   *
   * @throws IllegalArgumentException if it would replace the backup of another cluster, or the
   *     folder has been moved
   */
  public void begin(Charter charter) throws IOException {
    lock.checkHeld();
    Optional<BackupManifest> last = manifests.last();
    checkArgument(
        last.stream().allMatch(it -> Charters.isSameFounding(it.getCharter(), charter)),
        "%s holds the backup of another cluster, and was left as it is. A restored cluster counts as another. Give this one a new folder.",
        folder.root());
    BackupFolder.createIfMissing(folder.files());
    DurableFiles.deleteTree(folder.incoming());
    BackupFolder.createIfMissing(folder.incoming());
    dropUnneededFiles();
    checks.review(
        Stream.concat(added.stream(), last.stream().flatMap(BackupFolder::filesOf)).toList());
    added.clear();
    copiedBytes.reset();
  }

  /**
   * Copies those of a snapshot's files that the folder lacks, and returns it with their digests.
   *
   * @throws DamagedDataException if they are not what the node once wrote
   */
  public ShardCopy add(ShardCopy lent, Source source) throws IOException {
    ShardCopy.Builder copy = lent.toBuilder().clearFiles();
    List<BackupFile> fetched = new ArrayList<>();
    Path snapshot = Files.createTempDirectory(folder.incoming(), "shard-");
    try {
      for (BackupFile file : lent.getFilesList()) {
        BackupFile known = held.get(file);
        if (known != null && checks.isSound(known)) {
          copy.addFiles(known);
        } else {
          fetch(file, source, snapshot);
          fetched.add(file);
        }
      }
      StateStore.scrubSnapshot(snapshot);
      for (BackupFile file : fetched) {
        copy.addFiles(keep(file, snapshot.resolve(file.getName())));
      }
    } finally {
      DurableFiles.deleteTree(snapshot);
    }
    added.addAll(copy.getFilesList());
    return copy.build();
  }

  /**
   * Returns once the backup is whole and durable.
   *
   * @throws IllegalArgumentException if it would replace one that has come further
   */
  public BackupManifest finish(long beganMillis, Charter charter, List<ShardCopy> shards)
      throws IOException {
    BackupManifest manifest =
        BackupManifest.newBuilder()
            .setFormat(BackupFolder.FORMAT)
            .setBeganMs(beganMillis)
            .setCharter(charter)
            .addAllShards(shards)
            .build();
    checkState(BackupFolder.isWhole(manifest), "The copies do not cover every key.");
    lock.checkHeld();
    Optional<BackupManifest> last = manifests.last();
    DurableFiles.sync(folder.files());
    // An override may have given up updates that only the last backup still has.
    if (last.isPresent()
        && Histories.lastOverride(charter) > Histories.lastOverride(last.get().getCharter())) {
      String name = "manifest.before-override-" + Histories.lastOverride(charter);
      manifests.write(last.get(), folder.root().resolve(name));
    } else if (last.isPresent()) {
      checkArgument(
          last.get().getCharter().getOverridesList().equals(charter.getOverridesList())
              && Ancestry.lacksNothingOf(manifest, last.get(), folder),
          "The cluster lacks some of what the backup in %s holds, so it runs on earlier copies of its disks. The backup was left as it is. Restore from it, or give this cluster a new folder.",
          folder.root());
    }
    manifests.write(manifest, folder.manifest());
    added.clear();
    dropUnneededFiles();
    DurableFiles.deleteTree(folder.incoming());
    return manifest;
  }

  /** Whether the folder holds no file but those of that backup, even after a power cut. */
  public boolean holdsOnly(BackupManifest backup) throws IOException {
    DurableFiles.sync(folder.files());
    DurableFiles.sync(folder.root());
    Set<Path> own = BackupFolder.filesOf(backup).map(folder::pathOf).collect(Collectors.toSet());
    return MoreFiles.listFiles(folder.files()).stream()
        .allMatch(file -> own.contains(file) || !isNamed(file, BackupFolder.SHA_256));
  }

  /** Since the backup began. */
  public long copiedBytes() {
    return copiedBytes.sum();
  }

  @Override
  public void close() throws IOException {
    lock.close();
  }

  private void fetch(BackupFile file, Source source, Path snapshot) throws IOException {
    checkState(Parts.isPlain(file.getName()), "It lists what is no part of a snapshot.");
    Path path = Files.createFile(snapshot.resolve(file.getName()), BackupFolder.OWNER_ONLY);
    try (FileChannel out = FileChannel.open(path, StandardOpenOption.WRITE)) {
      for (long offset = 0, synced = 0; offset < file.getBytes(); ) {
        ByteString part = source.read(file.getName(), offset);
        offset += part.size();
        checkState(
            !part.isEmpty() && offset <= file.getBytes(),
            "A file is not as long as it was listed.");
        part.writeTo(Channels.newOutputStream(out));
        if (offset - synced >= MOST_UNSYNCED_BYTES) {
          out.force(false);
          synced = offset;
        }
        copiedBytes.add(part.size());
      }
    }
    checkState(
        file.getSha256().isEmpty() || file.getSha256().equals(BackupFolder.sha256Of(path)),
        "Its file %s was damaged on the way.",
        file.getName());
  }

  private BackupFile keep(BackupFile listed, Path copy) throws IOException {
    BackupFile file = listed.toBuilder().setSha256(BackupFolder.sha256Of(copy)).build();
    if (!checks.isSound(file)) {
      DurableFiles.sync(copy);
      Files.move(copy, folder.pathOf(file), ATOMIC_MOVE);
      checks.noteSound(file);
    }
    held.put(listed, file);
    return file;
  }

  /** A reader may have an earlier manifest, so they wait for a backup after it has ended. */
  private void dropUnneededFiles() throws IOException {
    List<BackupFile> needed = new ArrayList<>(added);
    manifests.all().stream().flatMap(BackupFolder::filesOf).forEach(needed::add);
    held.clear();
    needed.forEach(file -> held.put(file.toBuilder().clearSha256().build(), file));
    Set<Path> kept = needed.stream().map(folder::pathOf).collect(Collectors.toSet());
    try (FileLock alone = lock.tryToKeepReadersOut()) {
      for (Path file : MoreFiles.listFiles(folder.files())) {
        if (alone != null && isNamed(file, BackupFolder.SHA_256) && !kept.contains(file)) {
          Files.delete(file);
        }
      }
    }
  }
}
