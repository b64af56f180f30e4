package io.fencepost.node.disk;

import com.google.common.base.Stopwatch;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.log.SoleReplica;
import io.fencepost.raft.StoredReplica;
import io.fencepost.raft.log.DamagedLogException;
import io.fencepost.raft.log.Disk;
import io.fencepost.raft.log.LogSettings;
import io.fencepost.raft.log.NodeLog.Recovered;
import io.fencepost.raft.log.SegmentedLog;
import io.fencepost.targets.rocks.DurableFolders;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Recovers the node's log, and compares it with the notes.
 *
 * @param soleGroups have no other replica. If one is damaged, the files are left as they are.
 */
record LogOpening(
    Path folder, Disk disk, LogSettings settings, LogNotes notes, Set<Integer> soleGroups) {
  private static final Logger LOG = LoggerFactory.getLogger(LogOpening.class);
  private static final String DAMAGE = "a record in the node's log is missing or fails its check";

  record Opened(SegmentedLog log, long syncedTicket, Map<Integer, Found> found) {}

  Opened open() throws IOException {
    Stopwatch reading = Stopwatch.createStarted();
    SegmentedLog log = recoverOrBeginAnew();
    if (log.entries() > 0) {
      LOG.info(
          "Has read {} entries of the log, {} MiB, in {} ms",
          log.entries(),
          log.entryBytes() >> 20,
          reading.elapsed().toMillis());
    }
    try {
      Map<Integer, Found> found = new TreeMap<>();
      log.recovered().replicas().forEach((group, it) -> found.put(group, judge(log, group, it)));
      long ticket = log.flush();
      notes.synced(ticket);
      return new Opened(log, ticket, Collections.unmodifiableMap(found));
    } catch (IOException e) {
      log.close();
      throw e;
    }
  }

  private Found judge(SegmentedLog log, int group, StoredReplica recovered) {
    StoredReplica stored = notes.judge(group, recovered);
    if (!stored.equals(recovered)) {
      LOG.warn("Shard {} finds an old copy of its files, and so counts as a lost disk", group);
      log.append(group, stored.state());
    }
    String damage = log.recovered().isDamaged(group) ? DAMAGE : null;
    return new Found(stored, notes.startOf(group, stored), damage);
  }

  private SegmentedLog recoverOrBeginAnew() throws IOException {
    try {
      return recover();
    } catch (DamagedLogException damage) {
      if (!soleGroups.isEmpty()) {
        throw SoleReplica.damaged(damage.getMessage());
      }
      LOG.error(
          "The log is damaged, so all replicas rebuild from their peers. Its files are now in {}",
          DurableFiles.setAside(folder),
          damage);
      return recover();
    }
  }

  private SegmentedLog recover() throws IOException {
    DurableFolders.create(folder);
    return SegmentedLog.open(disk, settings, new SecureRandom()::nextLong, this::inspect);
  }

  private void inspect(Recovered recovered, long run) throws IOException {
    if (soleGroups.stream().anyMatch(recovered::isDamaged)) {
      throw SoleReplica.damaged(DAMAGE);
    }
    notes.compareWith(recovered.end(), run);
  }
}
