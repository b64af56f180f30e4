package io.fencepost.node.convert;

import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.disk.FileDisk;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.disk.Snapshots;
import io.fencepost.node.log.SoleReplica;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.PlacementState;
import io.fencepost.protocol.ReplicaMark;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.NodeLog;
import io.fencepost.raft.log.SegmentedLog;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Turns all of a node's old replicas into the node's one log, for good (journal/conversion.md).
 *
 * <ol>
 *   <li>It writes a draft of the log, and beside each replica's folder a new one, with links to the
 *       snapshot's files. After a crash it begins again, since the old files are whole.
 *   <li>It shuts earlier versions out, and renames the draft. From then on only the new files
 *       count.
 *   <li>It puts each new folder in the old one's place, and at last gives the log its own name.
 *       After a crash it goes on with that.
 * </ol>
 *
 * <p>The replicas then start behind the guard, as after any boot.
 */
public final class Conversion {
  private static final Logger LOG = LoggerFactory.getLogger(Conversion.class);
  private static final String DRAFT = ".draft";
  private static final String CONVERTED = ".converted";

  /** In place of {@link #CONVERTED}, beside a damaged folder, which is to be kept. */
  private static final String LOST = ".lost";

  /** Marks that the files which were set aside have been taken back, and so go like the rest. */
  private static final String TAKEN_BACK = ".taken-back";

  private static final int BATCH_BYTES = 4 << 20;

  private final Path data;
  private final Path logFolder;
  private final Charter charter;
  private final NodeId self;
  private final Names names;
  private final Set<Integer> soleGroups;
  private final Runnable afterStep;
  private long unsyncedBytes;

  Conversion(Path data, Charter charter, String self, Runnable afterStep) {
    this.data = data;
    this.charter = charter;
    this.self = new NodeId(self);
    this.afterStep = afterStep;
    logFolder = NodeDisk.logIn(data);
    names = new Names(charter);
    soleGroups = SoleReplica.groupsOf(self, charter);
  }

  /**
   * Until the drafts are whole, a failure leaves the folder as the earlier version had it.
   *
   * @param data the folder of the node's shards
   * @param shutOutEarlierVersions is run before the new files count, also if there is nothing to
   *     convert. What an earlier version wrote to the old files after that would be lost
   * @throws UncheckedIOException if the disk fails, or a group's only replica is lost or damaged
   */
  public static void runIfDue(
      Path data, Charter charter, String self, Runnable shutOutEarlierVersions) {
    try {
      new Conversion(data, charter, self, () -> {}).run(shutOutEarlierVersions);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot convert " + data + ": " + e.getMessage(), e);
    }
  }

  void run(Runnable shutOutEarlierVersions) throws IOException {
    Path converted = beside(logFolder, CONVERTED);
    boolean begins = Files.notExists(converted) && holdsOldReplicas();
    if (begins) {
      if (Files.exists(logFolder)) {
        throw new IOException(
            "It mixes files from before and after its conversion. Put one whole copy of the data folder in its place, or empty it so that the node rebuilds from its peers.");
      }
      LOG.info("Converting {} to one log", data);
      writeDraftsOrNothing();
    }
    shutOutEarlierVersions.run();
    if (begins) {
      DurableFiles.rename(beside(logFolder, DRAFT), converted);
      afterStep.run();
    }
    if (Files.exists(converted)) {
      DurableFiles.sync(data); // The process that renamed it may have ended before its sync.
      for (int group : NodeDisk.groupsIn(data)) {
        replace(NodeDisk.folderOf(data, group));
      }
      DurableFiles.rename(converted, logFolder);
    }
  }

  private boolean holdsOldReplicas() throws IOException {
    return NodeDisk.groupsIn(data).stream().anyMatch(group -> oldFolderOf(group).isOld());
  }

  /** They may have filled the disk that the earlier version needs. */
  private void writeDraftsOrNothing() throws IOException {
    discardDrafts();
    try {
      writeDrafts();
    } catch (IOException | UncheckedIOException failed) {
      try {
        discardDrafts();
      } catch (IOException alsoFailed) {
        failed.addSuppressed(alsoFailed);
      }
      throw failed;
    }
  }

  private void discardDrafts() throws IOException {
    DurableFiles.deleteTree(beside(logFolder, DRAFT));
    for (int group : NodeDisk.groupsIn(data)) {
      for (String ending : Set.of(DRAFT, CONVERTED, LOST, TAKEN_BACK)) {
        DurableFiles.deleteTree(beside(NodeDisk.folderOf(data, group), ending));
      }
    }
  }

  private void writeDrafts() throws IOException {
    Path draft = beside(logFolder, DRAFT);
    DurableFolders.create(draft);
    try (NodeLog log =
        SegmentedLog.open(
            new FileDisk(draft), LogSettings.DEFAULTS, new SecureRandom()::nextLong)) {
      for (int group : NodeDisk.groupsIn(data)) {
        afterStep.run();
        convert(group, record -> append(log, group, record));
      }
      log.flush();
      afterStep.run();
    }
  }

  private void convert(int group, OldReplica.Records records) throws IOException {
    OldFolder folder = oldFolderOf(group);
    Optional<ReplicaMark> tombstone = folder.tombstone();
    if (tombstone.isPresent()) {
      records.add(replicaIn(folder, group).tombstone(tombstone.get()));
    } else if (folder.holdsReplica()) {
      try {
        copy(group, folder, records);
      } catch (DamagedDataException damage) {
        giveUp(group, folder, damage, records);
        return;
      }
    }
    if (Files.exists(folder.root())) {
      DurableFolders.create(beside(folder.root(), CONVERTED));
    }
  }

  private void copy(int group, OldFolder folder, OldReplica.Records records) throws IOException {
    Parser<? extends Message> entries =
        group == Charters.PLACEMENT_GROUP ? PlacementState.parser() : LogEntry.parser();
    Optional<OldFolder> pardoned = folder.wronglyCondemned(entries, names);
    if (pardoned.isEmpty() && folder.isMarkedDamaged()) {
      throw new DamagedDataException("damage was found before the last stop");
    }
    Optional<OldSnapshot> old = replicaIn(pardoned.orElse(folder), group).copyTo(records);
    if (old.isPresent()) {
      Snapshots snapshots = new Snapshots(any -> beside(folder.root(), CONVERTED));
      Path draft = snapshots.draft(group);
      for (Path file : old.get().files()) {
        DurableFiles.sync(Files.createLink(draft.resolve(file.getFileName()), file));
      }
      afterStep.run();
      snapshots.keep(group, historyOf(group), old.get().snapshot().index(), draft);
    }
    if (!pardoned.orElse(folder).equals(folder)) {
      DurableFolders.create(beside(folder.root(), TAKEN_BACK));
    }
  }

  private void giveUp(
      int group, OldFolder folder, DamagedDataException damage, OldReplica.Records records)
      throws IOException {
    if (soleGroups.contains(group)) {
      throw SoleReplica.damaged("in shard " + group + ", " + damage.getMessage());
    }
    LOG.error(
        "Shard {} is damaged, and rebuilds from its peers. Its files will be in {}",
        group,
        DurableFiles.asideOf(folder.root()),
        damage);
    records.add(replicaIn(folder, group).damaged());
    DurableFolders.create(beside(folder.root(), LOST));
  }

  private void append(NodeLog log, int group, LogRecord record) throws IOException {
    if (soleGroups.contains(group)
        && record instanceof ReplicaState state
        && state.equals(ReplicaState.empty(state.history()))) {
      throw SoleReplica.empty();
    }
    log.append(group, record);
    unsyncedBytes += record instanceof Entry entry ? entry.bytes() : 0;
    if (unsyncedBytes >= BATCH_BYTES) {
      log.flush();
      unsyncedBytes = 0;
      afterStep.run();
    }
  }

  private void replace(Path folder) throws IOException {
    if (Files.exists(beside(folder, TAKEN_BACK))) {
      DurableFiles.deleteTree(DurableFiles.asideOf(folder));
      afterStep.run();
      DurableFiles.deleteTree(beside(folder, TAKEN_BACK));
    }
    if (Files.exists(beside(folder, LOST))) {
      DurableFiles.setAside(folder);
      afterStep.run();
      DurableFiles.rename(beside(folder, LOST), folder);
    } else if (Files.exists(beside(folder, CONVERTED))) {
      DurableFiles.deleteTree(folder);
      afterStep.run();
      DurableFiles.rename(beside(folder, CONVERTED), folder);
    }
    afterStep.run();
  }

  /**
   * A node that an override has shut out may know of that, and still holds the earlier history. No
   * old file is of a history with an origin, since only converted nodes have founded those.
   */
  private long historyOf(int group) {
    if (Histories.originOf(charter, group).isPresent()) {
      return 0;
    }
    int overrides = charter.getOverridesCount();
    if (charter.getShutOutList().contains(self.name())) {
      return overrides < 2 ? 0 : charter.getOverrides(overrides - 2);
    }
    return Histories.of(charter, group);
  }

  private OldReplica replicaIn(OldFolder folder, int group) {
    return new OldReplica(folder, historyOf(group), self, names);
  }

  private OldFolder oldFolderOf(int group) {
    return new OldFolder(NodeDisk.folderOf(data, group));
  }

  private static Path beside(Path folder, String ending) {
    return folder.resolveSibling(folder.getFileName() + ending);
  }
}
