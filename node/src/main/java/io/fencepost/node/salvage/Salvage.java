package io.fencepost.node.salvage;

import io.fencepost.core.state.ShardState;
import io.fencepost.core.state.VoidableTail;
import io.fencepost.node.log.Splits;
import io.fencepost.node.storage.StateStore;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.SalvagedCopies;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.wire.Messages;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Replays a shard's whole log into snapshots. Its last entries may have been acknowledged without
 * the replica's knowledge, or may be void. So this uses a store of its own, and founds no child.
 */
final class Salvage {
  private final StoppedLog log;
  private final StateStore store;
  private final Path folder;
  private final SalvagedCopies.Builder copies = SalvagedCopies.newBuilder();
  private final VoidableTail tail = new VoidableTail();
  private Members members;

  /**
   * @param folder gets a snapshot for the shard, and one for each child that the log splits off
   */
  Salvage(StoppedLog log, StateStore empty, Path folder) {
    this.log = log;
    this.folder = folder;
    store = empty;
    members = log.members();
  }

  static Path snapshotIn(Path folder, int shard) {
    return folder.resolve("shard-" + shard);
  }

  /**
   * @param listed the shard's range, in case it has never had a reign
   */
  SalvagedCopies run(HashRange listed) throws IOException {
    ShardImage first = log.snapshot().map(store::load).orElse(ShardImage.getDefaultInstance());
    ShardState state = new ShardState(store, first);
    for (Entry entry : log.entries()) {
      tail.reached(state.tokenCeiling());
      members = Objects.requireNonNullElse(entry.members(), members);
      if (!entry.command().isEmpty()) {
        store.whenRoom().join();
        store.beginEntry(entry.index());
        LogEntry command = Messages.parseStored(LogEntry.parser(), entry.command().newCodedInput());
        state.replay(withoutOvertakenSplit(command), this::splitOff);
      }
    }
    ShardImage last = state.image().get();
    save(
        log.source().getGroup(),
        state.reign() > 0 ? last : last.toBuilder().setRange(listed).build());
    return copies.build();
  }

  private LogEntry withoutOvertakenSplit(LogEntry entry) {
    Split split = entry.getBeginReign().getSplit();
    return split.getVotersCount() == 0 || members.equals(Splits.membersOf(split))
        ? entry
        : entry.toBuilder().setBeginReign(entry.getBeginReign().toBuilder().clearSplit()).build();
  }

  private void splitOff(Split split, ShardImage child) {
    save(split.getChild(), child);
    store.dropRecordsFrom(split.getAt());
  }

  private void save(int shard, ShardImage image) {
    ShardImage marked = tail.markedIn(image);
    try {
      store.beginSnapshot(() -> marked, Files.createDirectory(snapshotIn(folder, shard))).run();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    copies
        .addCopiesBuilder()
        .setGroup(shard)
        .setSource(log.source())
        .setRange(image.getRange())
        .addAllVoters(members.voters().stream().map(NodeId::name).toList());
  }
}
