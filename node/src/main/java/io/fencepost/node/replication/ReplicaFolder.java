package io.fencepost.node.replication;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.node.Fatal;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where one replica keeps its files, and the markers that say how to treat them. */
final class ReplicaFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolder.class);
  private static final String FOUNDER = "FOUNDER";
  private static final String REBUILDING = "REBUILDING";
  private static final String DAMAGED = "DAMAGED";

  private final Path root;
  private volatile Disk disk = Disk.KEPT;

  ReplicaFolder(Path root) {
    this.root = root.toAbsolutePath();
  }

  Path log() {
    return root.resolve("log");
  }

  Path vote() {
    return root.resolve("vote");
  }

  Path snapshots() {
    return root.resolve("snapshots");
  }

  Path snapshot(long index) {
    return snapshots().resolve(Snapshot.JRAFT_SNAPSHOT_PREFIX + index);
  }

  void create() throws IOException {
    DurableFolders.create(log());
    DurableFolders.create(snapshots());
  }

  boolean isFounder() {
    return Files.exists(root.resolve(FOUNDER));
  }

  void markFounder() throws IOException {
    mark(FOUNDER);
  }

  /** At a start, before the replica stores anything, since half a copy looks like a whole one. */
  void judgeDisk(boolean logIsEmpty) throws IOException {
    if (logIsEmpty && !isFounder()) {
      mark(REBUILDING);
    }
    if (isMarkedRebuilding()) {
      disk = Disk.LOST;
    } else {
      disk = isFounder() ? Disk.NEW : Disk.KEPT;
    }
  }

  /** Any thread may ask. */
  Disk disk() {
    return disk;
  }

  /** From now on an empty log can only mean that it was lost. */
  void markKept() throws IOException {
    Files.deleteIfExists(root.resolve(FOUNDER));
    Files.deleteIfExists(root.resolve(REBUILDING));
    sync(root);
    disk = Disk.KEPT;
  }

  boolean isMarkedRebuilding() {
    return Files.exists(root.resolve(REBUILDING));
  }

  boolean isMarkedDamaged() {
    return Files.exists(root.resolve(DAMAGED));
  }

  /** Never fails: the caller is about to halt, and damage that is not marked is found again. */
  void markDamaged() {
    try {
      mark(DAMAGED);
    } catch (IOException e) {
      LOG.error("Could not mark {} as damaged", root, e);
    }
  }

  /** Halts the process. After damage, the next start rebuilds the replica. */
  Error stop(String what, Throwable cause) {
    for (Throwable each = cause; each != null; each = each.getCause()) {
      if (each instanceof DamagedDataException) {
        return stopDamaged(each.getMessage(), cause);
      }
    }
    return Fatal.stop(
        what
            + " in "
            + root
            + ". If the disk is full or failing, see to that; then start the node again.",
        cause);
  }

  private Error stopDamaged(@Nullable String why, Throwable cause) {
    markDamaged();
    return Fatal.stop(
        root + " is damaged: " + why + ". Start the node again, and it rebuilds from its peers.",
        cause);
  }

  /** Keeps the files for inspection, in place of any kept before, and leaves an empty folder. */
  Path moveAside() throws IOException {
    Path aside = root.resolveSibling(root.getFileName() + ".damaged");
    if (Files.exists(aside)) {
      MoreFiles.deleteRecursively(aside, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.move(root, aside, StandardCopyOption.ATOMIC_MOVE);
    create();
    return aside;
  }

  private void mark(String name) throws IOException {
    try (FileChannel marker = FileChannel.open(root.resolve(name), CREATE, WRITE)) {
      marker.force(true);
    }
    sync(root);
  }

  void syncNames() throws IOException {
    sync(root);
  }

  /** JRaft interrupts its threads. That closes a plain channel, which would pass for a bad disk. */
  static void sync(Path fileOrFolder) throws IOException {
    try (AsynchronousFileChannel channel = AsynchronousFileChannel.open(fileOrFolder, READ)) {
      channel.force(true);
    }
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
