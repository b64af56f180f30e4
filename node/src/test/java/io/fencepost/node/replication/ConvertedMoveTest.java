package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.option.RaftOptions;
import io.fencepost.node.convert.Conversion;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * The stored clusters were at rest, so this converts what the engine itself wrote during a move.
 */
class ConvertedMoveTest {
  @TempDir Path root;

  @Test
  void learnersJointConfigurationsAndTombstonesCarryOver() throws IOException {
    try (Sites sites = new Sites(root, 3, 4)) {
      sites.found();
      sites.moveTo("abd");
      Sites.await().until(sites.get(2)::hasTombstoneOnly);
      sites.all.forEach(Site::stop);
      appendTheWayBack(sites);

      StoredReplica removed = convert(sites, sites.get(2));
      assertThat(removed.isTombstoneOf(new NodeId("c"))).isTrue();
      assertThat(removed.state().settled().members()).hasToString("[a, b, d]");
      StoredReplica kept = convert(sites, sites.get(0));
      assertThat(kept.configurations())
          .map(it -> it.members().toString())
          .endsWith("[a, b] from [a, b, d] learners [c]");
    }
  }

  private static void appendTheWayBack(Sites sites) throws IOException {
    Function<String, List<PeerId>> peers =
        names ->
            sites.named(names).stream().map(it -> Group.peer(Roster.addressOf(it.member))).toList();
    ReplicaStorage storage =
        new ReplicaStorage(
            new ReplicaFolder(sites.get(0).folder), new RaftOptions(), ReplicaNote.none());
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_CONFIGURATION);
    entry.setId(new LogId(storage.syncedMark().logIndex() + 1, storage.term()));
    entry.setPeers(peers.apply("ab"));
    entry.setOldPeers(peers.apply("abd"));
    entry.setLearners(peers.apply("c"));
    assertThat(storage.createLogStorage("", new RaftOptions()).appendEntry(entry)).isTrue();
    storage.close();
  }

  private StoredReplica convert(Sites sites, Site site) throws IOException {
    String name = site.member.getName();
    Path data = root.resolve(name + "-data");
    Files.move(site.folder, Files.createDirectories(data.resolve("shard-7")).resolve("replica"));
    Conversion.runIfDue(data, sites.charter, name);
    Health health = new Health(name, root.resolve("probe"), () -> new Room(1L << 40, 0, false));
    try (NodeDisk disk = NodeDisk.open(data, sites.charter, name, Optional.empty(), health)) {
      return requireNonNull(disk.found().get(7)).stored();
    }
  }
}
