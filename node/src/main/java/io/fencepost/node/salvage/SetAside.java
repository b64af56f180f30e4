package io.fencepost.node.salvage;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.node.storage.StateStore;
import io.fencepost.node.storage.Stores;
import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.SalvagedCopies;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The copies that a node has made of replicas whose history has ended. Each log has a folder, which
 * appears whole or not at all, and which an operator may delete. One thread calls it.
 */
public final class SetAside {
  private static final Logger LOG = LoggerFactory.getLogger(SetAside.class);
  private static final String PREFIX = "shard-";
  private static final String LIST = "copies";
  private static final String CHECKSUM = "checksum";
  private static final long MEMORY_BYTES = 128 << 20;

  private final Path root;

  public SetAside(Path shards) {
    this.root = shards.resolve("set-aside");
  }

  /**
   * Returns the folder once it is durable.
   *
   * @throws DamagedDataException if the log or its snapshot is not what was written
   */
  public Path add(StoppedLog log, HashRange listed) throws IOException {
    Path folder = folderOf(log.source());
    if (!readIfWhole(folder).isEmpty()) {
      return folder;
    }
    Path draft = root.resolve("draft");
    Path tables = draft.resolve("state");
    delete(draft);
    DurableFolders.create(tables);
    SalvagedCopies copies;
    try (Stores stores = new Stores(MEMORY_BYTES);
        StateStore store = new StateStore(tables, stores)) {
      copies = new Salvage(log, store, draft).run(listed);
    } finally {
      delete(tables);
    }
    write(draft.resolve(LIST), copies.toByteArray());
    write(draft.resolve(CHECKSUM), checksumOf(draft, copies));
    sync(draft);
    delete(folder);
    Files.move(draft, folder, StandardCopyOption.ATOMIC_MOVE);
    sync(root);
    return folder;
  }

  public List<SalvagedCopy> list() throws IOException {
    List<Path> folders = Files.exists(root) ? MoreFiles.listFiles(root) : List.of();
    return folders.stream()
        .filter(folder -> folder.getFileName().toString().startsWith(PREFIX))
        .flatMap(folder -> readIfWhole(folder).stream())
        .toList();
  }

  /** The snapshot that has all of the origin's range, if this node has made that very copy. */
  public Optional<Path> find(Origin origin) {
    Path folder = folderOf(origin.getSource());
    return Copies.bestAt(origin.getRange().getFrom(), read(folder))
        .map(copy -> Salvage.snapshotIn(folder, copy.getGroup()));
  }

  public void discard(CopySource source) throws IOException {
    Files.deleteIfExists(folderOf(source).resolve(LIST));
    delete(folderOf(source));
  }

  private Path folderOf(CopySource log) {
    return root.resolve(
        PREFIX
            + "%d.%x.%d.%d"
                .formatted(log.getGroup(), log.getHistory(), log.getTerm(), log.getIndex()));
  }

  /** Slow: it checks all the tables, since a copy that has rotted would outrank the sound ones. */
  private static List<SalvagedCopy> readIfWhole(Path folder) {
    List<SalvagedCopy> copies = read(folder);
    try {
      copies.forEach(it -> StateStore.scrubSnapshot(Salvage.snapshotIn(folder, it.getGroup())));
      return copies;
    } catch (DamagedDataException | UncheckedIOException damaged) {
      return ignore(folder, damaged);
    }
  }

  private static List<SalvagedCopy> ignore(Path folder, Exception damage) {
    LOG.warn("{} is damaged, and is ignored: {}", folder, damage.toString());
    return List.of();
  }

  /** A wrong range or rank would make an override drop records. */
  private static List<SalvagedCopy> read(Path folder) {
    if (Files.notExists(folder)) {
      return List.of();
    }
    try {
      SalvagedCopies copies = SalvagedCopies.parseFrom(Files.readAllBytes(folder.resolve(LIST)));
      if (!Arrays.equals(
          Files.readAllBytes(folder.resolve(CHECKSUM)), checksumOf(folder, copies))) {
        throw new IOException("its checksum is wrong");
      }
      return copies.getCopiesList();
    } catch (IOException damaged) {
      return ignore(folder, damaged);
    }
  }

  /** The tables' files have checksums of their own. */
  private static byte[] checksumOf(Path folder, SalvagedCopies copies) throws IOException {
    Hasher hasher = Hashing.crc32c().newHasher().putBytes(Files.readAllBytes(folder.resolve(LIST)));
    for (SalvagedCopy copy : copies.getCopiesList()) {
      hasher.putBytes(SnapshotImage.bytesIn(Salvage.snapshotIn(folder, copy.getGroup())));
    }
    return hasher.hash().asBytes();
  }

  private static void write(Path file, byte[] content) throws IOException {
    Files.write(file, content, StandardOpenOption.CREATE_NEW, StandardOpenOption.SYNC);
  }

  static void sync(Path folder) throws IOException {
    try (FileChannel names = FileChannel.open(folder)) {
      names.force(true);
    }
  }

  static void delete(Path folder) throws IOException {
    if (Files.exists(folder)) {
      MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
    }
  }
}
