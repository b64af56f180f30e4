package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterables;
import io.fencepost.node.disk.Snapshots;
import io.fencepost.node.salvage.StoppedLog;
import io.fencepost.protocol.CopySource;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.StoredReplica;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** What the disk holds of a replica that has stopped. No loop may read it. */
public record Remains(
    Snapshots snapshots, LongFunction<List<Entry>> entriesFrom, int group, StoredReplica stored) {
  public static final int BYTES_AT_ONCE = 4 << 20;

  Remains(Services node, int group, StoredReplica stored) {
    this(
        node.snapshots(),
        from -> Services.outcomeOf(node.disk().read(group, from, BYTES_AT_ONCE)),
        group,
        stored);
  }

  /**
   * Empty if it has no data.
   *
   * @throws io.fencepost.node.base.DamagedDataException if its snapshot is not what was written
   */
  public Optional<StoppedLog> read() throws IOException {
    Snapshot snapshot = stored.state().snapshot();
    if (stored.last().term() == 0) {
      return Optional.empty();
    }
    long history = stored.state().history();
    CopySource source =
        CopySource.newBuilder()
            .setHistory(history)
            .setGroup(group)
            .setTerm(stored.last().term())
            .setIndex(stored.last().index())
            .build();
    Iterable<List<Entry>> batches = () -> batchesAfter(snapshot == null ? 0 : snapshot.index());
    if (snapshot == null) {
      // A converted log may begin with an entry that names its founders.
      Members founders = stored.configurations().get(0).members();
      return Optional.of(
          new StoppedLog(source, Optional.empty(), founders, Iterables.concat(batches)));
    }
    Path folder = snapshots.folderOf(group, history, snapshot.index());
    snapshots.verify(folder);
    return Optional.of(
        new StoppedLog(
            source,
            snapshots.isBlank(folder) ? Optional.empty() : Optional.of(folder),
            snapshot.configuration().members(),
            Iterables.concat(batches)));
  }

  private Iterator<List<Entry>> batchesAfter(long snapshotIndex) {
    return new AbstractIterator<>() {
      private long index = snapshotIndex;

      @Override
      protected @Nullable List<Entry> computeNext() {
        if (index >= stored.last().index()) {
          return endOfData();
        }
        List<Entry> batch = entriesFrom.apply(index + 1);
        checkState(!batch.isEmpty(), "The log of shard %s ends at entry %s.", group, index);
        index += batch.size();
        return batch;
      }
    };
  }
}
