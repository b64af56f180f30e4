package io.fencepost.node.replication;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.convert.MarkFile;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.protocol.NamedNode;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Where one replica keeps its files, and the markers that say how to treat them. */
final class ReplicaFolder {
  private static final Logger LOG = LoggerFactory.getLogger(ReplicaFolder.class);
  private static final String FOUNDER = "FOUNDER";
  private static final String REBUILDING = "REBUILDING";
  private static final String DAMAGED = "DAMAGED";
  private static final String DRAFT_ENDING = ".draft";
  private static final String ASIDE_ENDING = ".damaged";

  private final Path root;
  private final FailureLatch latch;
  private volatile Disk disk = Disk.KEPT;

  /** For work whose failures concern only its caller. */
  ReplicaFolder(Path root) {
    this(root, new FailureLatch());
  }

  ReplicaFolder(Path root, FailureLatch latch) {
    this.latch = latch;
    this.root = root.toAbsolutePath();
  }

  Path log() {
    return root.resolve("log");
  }

  Path syncedEnd() {
    return root.resolve("log-end");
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

  Path incomingSnapshot() {
    return snapshots().resolve("temp");
  }

  void create() throws IOException {
    DurableFolders.create(log());
    DurableFolders.create(snapshots());
  }

  boolean isFounder() {
    return Files.exists(root.resolve(FOUNDER));
  }

  void markFounder(List<String> founders) throws IOException {
    ReplicaMark.Builder mark = ReplicaMark.newBuilder();
    founders.forEach(node -> mark.addMembersBuilder().setAddress(node));
    MarkFile.write(root.resolve(FOUNDER), mark.build());
  }

  /** Kept here because the charter may have moved on. Nobody, once the log has begun. */
  Lineup founders() throws IOException {
    return MarkFile.read(root.resolve(FOUNDER))
        .map(mark -> Lineup.of(mark.getMembersList().stream().map(NamedNode::getAddress).toList()))
        .orElse(Lineup.NOBODY);
  }

  boolean holdsReplica() {
    return Stream.of(log(), vote(), snapshots()).anyMatch(Files::exists);
  }

  boolean holdsSnapshot() throws IOException {
    return MoreFiles.listFiles(snapshots()).stream()
        .anyMatch(it -> it.getFileName().toString().startsWith(Snapshot.JRAFT_SNAPSHOT_PREFIX));
  }

  Path tombstone() {
    return root.resolve("TOMBSTONE");
  }

  /** Leaves only the tombstone, if there is one. */
  void deleteReplica() throws IOException {
    for (Path each : Files.exists(root) ? MoreFiles.listFiles(root) : List.<Path>of()) {
      if (!each.equals(tombstone())) {
        MoreFiles.deleteRecursively(each, RecursiveDeleteOption.ALLOW_INSECURE);
      }
    }
  }

  /** An empty folder beside this one, in which to prepare {@link #replaceBy}. */
  ReplicaFolder newDraft() throws IOException {
    ReplicaFolder draft = new ReplicaFolder(sibling(DRAFT_ENDING), latch);
    draft.deleteReplica();
    draft.create();
    return draft;
  }

  /** All at once, and durably. This folder must hold no replica. */
  void replaceBy(ReplicaFolder draft) throws IOException {
    deleteReplica();
    Files.move(draft.root, root, StandardCopyOption.ATOMIC_MOVE);
    sync(root.resolve(".."));
  }

  void markRebuilding() throws IOException {
    mark(REBUILDING);
  }

  /**
   * For a disk that is known to be an old copy, which it must still know after a reboot.
   *
   * @param recalled bounds all that the replica has promised
   */
  void markOld(Mark recalled) throws IOException {
    Mark known = recalled.merge(floorOfRebuild().orElse(Mark.ORIGIN));
    MarkFile.write(root.resolve(REBUILDING), known.toMessage(Disk.LOST).build());
    disk = Disk.LOST;
  }

  /** So that a crash of all nodes in mid-rebuild needs no operator. */
  void noteFloorIfRebuilding(Mark floor) {
    try {
      if (disk == Disk.LOST) {
        MarkFile.write(root.resolve(REBUILDING), floor.toMessage(disk).build());
      }
    } catch (IOException e) {
      throw stop("Could not note the floor", e);
    }
  }

  /** With the log and the vote, it bounds all that a half-rebuilt replica has promised. */
  Optional<Mark> floorOfRebuild() throws IOException {
    try {
      return Files.exists(vote())
          ? MarkFile.read(root.resolve(REBUILDING)).map(Mark::of)
          : Optional.empty();
    } catch (DamagedDataException neverNoted) {
      return Optional.empty();
    }
  }

  /** At a start, before the replica stores anything, since half a copy looks like a whole one. */
  void judgeDisk(boolean logIsEmpty) throws IOException {
    if (logIsEmpty && !isFounder()) {
      markRebuilding();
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
    Pardon.forfeit(this);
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

  /** Those left the marker empty. */
  boolean wasMarkedDamagedByEarlierVersion() throws IOException {
    return isMarkedDamaged() && Files.size(root.resolve(DAMAGED)) == 0;
  }

  void unmarkDamaged() throws IOException {
    Files.delete(root.resolve(DAMAGED));
    sync(root);
  }

  /** Never fails: the caller is about to halt, and damage that is not marked is found again. */
  void markDamaged() {
    try {
      mark(DAMAGED);
      Files.writeString(root.resolve(DAMAGED), "The next start rebuilds this replica.\n", SYNC);
    } catch (IOException e) {
      LOG.error("Could not mark {} as damaged", root, e);
    }
  }

  /** Whether the node's disk has failed since this replica opened. It then writes nothing more. */
  boolean hasFailed() {
    return latch.isTripped();
  }

  /**
   * Returns only if the disk is to blame, and by then the node's replicas are silent until they
   * open anew. Otherwise it halts the process. After damage, the next start rebuilds the replica.
   */
  void fail(String what, Throwable cause) {
    for (Throwable each = cause; each != null && !hasFailed(); each = each.getCause()) {
      if (each instanceof DamagedDataException) {
        throw stopDamaged(each.getMessage(), cause);
      }
    }
    if (!latch.absorbs(what + " in " + root, cause)) {
      throw Fatal.stop(what + " in " + root, cause);
    }
  }

  /** As {@link #fail}, for a caller that cannot go on. It throws the result. */
  RuntimeException stop(String what, Throwable cause) {
    fail(what, cause);
    return new IllegalStateException(what, cause);
  }

  private Error stopDamaged(@Nullable String why, Throwable cause) {
    markDamaged();
    return Fatal.stop(
        root + " is damaged: " + why + ". Start the node again, and it rebuilds from its peers.",
        cause);
  }

  /** Keeps the files for inspection, in place of any kept before, and leaves an empty folder. */
  Path moveAside() throws IOException {
    Path aside = sibling(ASIDE_ENDING);
    deleteIfExists(aside);
    Files.move(root, aside, StandardCopyOption.ATOMIC_MOVE);
    create();
    return aside;
  }

  /** What {@link #moveAside} last kept. */
  Optional<ReplicaFolder> setAside() {
    return Optional.of(sibling(ASIDE_ENDING))
        .filter(Files::exists)
        .map(aside -> new ReplicaFolder(aside, latch));
  }

  /** A draft that a crash left, and damaged files that were kept, go with a removed replica. */
  void deleteLeftovers() throws IOException {
    deleteIfExists(sibling(DRAFT_ENDING));
    deleteIfExists(sibling(ASIDE_ENDING));
  }

  private Path sibling(String ending) {
    return root.resolveSibling(root.getFileName() + ending);
  }

  private static void deleteIfExists(Path tree) throws IOException {
    if (Files.exists(tree)) {
      MoreFiles.deleteRecursively(tree, RecursiveDeleteOption.ALLOW_INSECURE);
    }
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

  static void sync(Path fileOrFolder) throws IOException {
    DurableFiles.sync(fileOrFolder);
  }

  @Override
  public String toString() {
    return root.toString();
  }
}
