package io.fencepost.node;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Maps;
import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import io.fencepost.node.backup.BestCopies;
import io.fencepost.node.backup.BestCopies.Copy;
import io.fencepost.node.backup.RestoreSource;
import io.fencepost.node.backup.RestoreSource.Piece;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.disk.FileDisk;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.disk.Snapshots;
import io.fencepost.node.engine.Remains;
import io.fencepost.node.salvage.SetAside;
import io.fencepost.node.salvage.StoppedLog;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.Origin;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.raft.Entry;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.NodeLog;
import io.fencepost.raft.log.SegmentedLog;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The data folders of a cluster's surviving nodes, as the source of a restore. As in an override,
 * each replica's whole log is replayed into a copy, and the best copy of each range counts. The
 * copies link the folders' files, so they are made beside those, and go when this is closed.
 */
public final class StoppedNodes implements RestoreSource {
  private static final Logger LOG = LoggerFactory.getLogger(StoppedNodes.class);

  private final Closer closer = Closer.create();
  private final List<Charter> charters = new ArrayList<>();
  private final List<Copy> copies = new ArrayList<>();
  private List<Piece> pieces = List.of();

  private StoppedNodes() {}

  public static boolean isDataFolder(Path folder) {
    return Files.isDirectory(folder.resolve("shards"));
  }

  /**
   * @throws IllegalStateException if they are not of one cluster, or lack some keys
   */
  public static StoppedNodes open(List<Path> folders) throws IOException {
    StoppedNodes nodes = new StoppedNodes();
    try {
      for (Path folder : folders) {
        nodes.add(folder);
      }
      nodes.pieces = BestCopies.among(nodes.copies, nodes.charter());
      return nodes;
    } catch (IOException | RuntimeException failed) {
      nodes.close();
      throw failed;
    }
  }

  @Override
  public Charter charter() {
    return Collections.max(charters, Histories.AGE);
  }

  @Override
  public List<Piece> pieces() {
    return pieces;
  }

  @Override
  public void close() throws IOException {
    closer.close();
  }

  private void add(Path root) throws IOException {
    Path shards = root.resolve("shards");
    checkState(
        NodeDisk.isIn(shards),
        "%s is not a data folder of this version. If an earlier one wrote it, start a node on it once.",
        root);
    DataFolder folder = DataFolder.lock(root);
    closer.register(folder::close);
    Identity node = folder.readStamp().orElse(Identity.getDefaultInstance());
    Charter stamped = node.getCharter();
    checkState(stamped.getVersion() > 0, "The stamp in %s is damaged or missing.", root);
    charters.add(stamped);
    checkState(
        Charters.isSameFounding(charters.get(0), stamped),
        "%s is of another cluster than the first folder.",
        root);

    Path scratch = shards.resolve("restoring");
    DurableFiles.deleteTree(scratch);
    closer.register(() -> DurableFiles.deleteTree(scratch));
    // Opening a log writes to it.
    Path logCopy = Files.createDirectories(NodeDisk.logIn(scratch));
    for (Path file : MoreFiles.listFiles(NodeDisk.logIn(shards))) {
      Files.copy(file, logCopy.resolve(file.getFileName()));
    }
    try (NodeLog log =
        SegmentedLog.open(
            new FileDisk(logCopy), LogSettings.DEFAULTS, new SecureRandom()::nextLong)) {
      salvage(node.getMember().getName(), log, shards, new SetAside(scratch));
    } catch (DamagedLogException damage) {
      throw new IllegalStateException(
          "The log in %s is damaged: %s".formatted(root, damage.getMessage()), damage);
    }
  }

  private void salvage(String node, NodeLog log, Path shards, SetAside made) throws IOException {
    Snapshots snapshots = new Snapshots(group -> NodeDisk.folderOf(shards, group));
    for (Map.Entry<Integer, StoredReplica> replica : log.recovered().replicas().entrySet()) {
      int group = replica.getKey();
      try {
        Optional<StoppedLog> stopped =
            new Remains(snapshots, from -> entries(log, group, from), group, replica.getValue())
                .read();
        if (stopped.isPresent() && group == Charters.PLACEMENT_GROUP) {
          charters.add(stopped.get().lastCharter().getCharter());
        } else if (stopped.isPresent()) {
          made.add(stopped.get(), listedRangeOf(group));
        }
      } catch (DamagedDataException damage) {
        LOG.warn(
            "Shard {} in {} is damaged, and is left out: {}", group, shards, damage.getMessage());
      }
    }
    for (SalvagedCopy copy : made.list()) {
      Origin all =
          Origin.newBuilder().setSource(copy.getSource()).setRange(copy.getRange()).build();
      Optional<Path> snapshot = made.find(all);
      if (snapshot.isPresent() && !isOutlived(copy, log)) {
        List<Path> files = MoreFiles.listFiles(snapshot.get());
        copies.add(
            new Copy(
                copy.toBuilder().setHolder(node).build(),
                Maps.uniqueIndex(files, file -> file.getFileName().toString())));
      }
    }
  }

  /**
   * A parent's log has its child only as of the split, and the child may since have left the node.
   */
  private static boolean isOutlived(SalvagedCopy copy, NodeLog log) {
    int group = copy.getGroup();
    return group != copy.getSource().getGroup()
        && (log.recovered().replicas().containsKey(group) || log.recovered().isDamaged(group));
  }

  private HashRange listedRangeOf(int shard) {
    return charter().getShardsList().stream()
        .filter(layout -> layout.getId() == shard)
        .map(ShardLayout::getRange)
        .findAny()
        .orElse(HashRange.getDefaultInstance());
  }

  private static List<Entry> entries(NodeLog log, int group, long fromIndex) {
    try {
      return log.read(group, fromIndex, Remains.BYTES_AT_ONCE);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
