package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.transport.Parts;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.SeedPart;
import io.fencepost.protocol.SeedRequest;
import io.fencepost.targets.rocks.DurableFolders;
import io.fencepost.targets.rocks.PrivateFolders;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;

/**
 * The snapshots with which a restored cluster's shards begin. A node is given them before its
 * charter, and keeps them until it has founded its replicas. Any thread but a loop may call it.
 */
public final class Seeds {
  private final Path root;

  private Seeds(Path root) {
    this.root = root;
  }

  public static Seeds in(Path dataFolder) {
    return new Seeds(dataFolder.resolve(Backups.FOLDER).resolve("seeds"));
  }

  public void take(SeedRequest request) throws IOException {
    checkArgument(
        request.getShard() >= 0 && request.getShard() < Charters.MAX_SHARDS,
        "No new shard has that id.");
    Path whole = folderOf(request.getFoundingId(), request.getShard());
    Path draft = whole.resolveSibling(whole.getFileName() + ".draft");
    begin(request.getFoundingId(), draft);
    if (request.hasPart()) {
      write(draft, request.getPart());
    } else {
      checkState(
          request.getFiles() > 0 && MoreFiles.listFiles(draft).size() == request.getFiles(),
          "It lacks files that it was sent.");
      DurableFiles.sync(draft);
      DurableFiles.rename(draft, whole);
    }
  }

  /** Whether it has one for each shard that the charter gives that node. */
  public boolean areWhole(Charter charter, String node) {
    return charter.getShardsList().stream()
        .filter(shard -> shard.getReplicasList().contains(node))
        .allMatch(shard -> Files.isDirectory(folderOf(charter.getFoundingId(), shard.getId())));
  }

  /** Fills an empty folder with links to the seed's files, or with copies on another volume. */
  public void plant(Charter charter, int shard, Path snapshot) throws IOException {
    for (Path file : MoreFiles.listFiles(folderOf(charter.getFoundingId(), shard))) {
      Path planted = snapshot.resolve(file.getFileName());
      try {
        Files.createLink(planted, file);
      } catch (FileSystemException acrossMounts) {
        DurableFiles.sync(Files.copy(file, planted));
      }
    }
  }

  public synchronized void discard() {
    Backups.tryToDelete(root);
  }

  private synchronized void begin(long founding, Path draft) throws IOException {
    if (Files.notExists(folderOf(founding))) {
      discard();
    }
    if (Files.notExists(draft)) {
      PrivateFolders.create(root);
      DurableFolders.create(draft);
    }
  }

  private static void write(Path draft, SeedPart part) throws IOException {
    checkArgument(Parts.isPlain(part.getName()), "That is no part of a snapshot.");
    Path file = draft.resolve(part.getName());
    checkState(file.toFile().length() == part.getOffset(), "It lacks a part that it was sent.");
    try (OutputStream out = Files.newOutputStream(file, CREATE, APPEND)) {
      part.getData().writeTo(out);
    }
    if (part.hasChecksum()) {
      checkState(
          MoreFiles.asByteSource(file).hash(Hashing.crc32c()).asInt() == part.getChecksum(),
          "A file was damaged on its way.");
      DurableFiles.sync(file);
    }
  }

  private Path folderOf(long founding, int shard) {
    return folderOf(founding).resolve("shard-" + shard);
  }

  private Path folderOf(long founding) {
    return root.resolve(Long.toHexString(founding));
  }
}
