package io.fencepost.node.replication;

import static java.util.Objects.requireNonNull;

import com.alipay.sofa.jraft.conf.Configuration;
import com.alipay.sofa.jraft.conf.ConfigurationEntry;
import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.entity.codec.v2.V2Decoder;
import com.alipay.sofa.jraft.entity.codec.v2.V2Encoder;
import com.alipay.sofa.jraft.option.LogStorageOptions;
import com.alipay.sofa.jraft.storage.LogStorage;
import com.alipay.sofa.jraft.util.NamedThreadFactory;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.LogRecovery;
import io.fencepost.node.convert.SyncedEnd;
import io.fencepost.node.health.Activity;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Shows a {@link SegmentLog} to JRaft. Once the disk has failed, it changes nothing more. */
final class EntryStore implements LogStorage {
  private static final Logger LOG = LoggerFactory.getLogger(EntryStore.class);

  private interface Change {
    void make() throws IOException;
  }

  private final ReplicaFolder folder;
  private final ExecutorService background =
      Executors.newSingleThreadExecutor(new NamedThreadFactory("replication-segments-", true));
  private final SegmentLog log;
  private final SyncedEnd syncedEnd;
  private final List<Long> engineIndexesAtStart;
  private final Configurations configurations;
  private final Activity writing = new Activity();
  private final EntryReads reads = new EntryReads();
  private volatile ReplicaNote note = ReplicaNote.none();
  private volatile Mark end;

  /**
   * @throws DamagedDataException if the log is not what was written
   */
  EntryStore(ReplicaFolder folder, Configurations configurations) throws IOException {
    this.configurations = configurations;
    this.folder = folder;
    LogRecovery found = new LogRecovery(folder.log(), folder.syncedEnd());
    if (found.live.isEmpty() && Files.exists(folder.vote())) {
      throw new DamagedDataException("the log is missing");
    }
    engineIndexesAtStart = List.copyOf(found.engineIndexes);
    try {
      log = new SegmentLog(folder.log(), found, background);
    } catch (IOException e) {
      stopBackground();
      throw e;
    }
    try {
      syncedEnd = new SyncedEnd(folder.syncedEnd(), log.syncedEnd());
    } catch (IOException e) {
      stopBackground();
      log.abandon();
      throw e;
    }
    engineIndexesAtStart.forEach(index -> noteConfiguration(requireNonNull(getEntry(index))));
    end = readEndAt(getLastLogIndex());
  }

  /** The last synced entry, with no term. It touches no file, so it outlives {@link #close}. */
  Mark end() {
    return end;
  }

  void keep(ReplicaNote note) {
    this.note = note;
    note.logEndsAt(end);
  }

  Activity writing() {
    return writing;
  }

  EntryReads reads() {
    return reads;
  }

  private Mark readEndAt(long index) {
    LogEntry last = getEntry(index);
    return last == null ? Mark.ORIGIN : endAt(last);
  }

  private static Mark endAt(LogEntry last) {
    return new Mark(0, last.getId().getTerm(), last.getId().getIndex());
  }

  private void noteConfiguration(LogEntry entry) {
    if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
      configurations.add(entry.getId().getIndex(), Lineup.of(entry));
    }
  }

  @Override
  public boolean init(LogStorageOptions options) {
    for (long index : engineIndexesAtStart) {
      LogEntry entry = requireNonNull(getEntry(index));
      if (entry.getType() == EntryType.ENTRY_TYPE_CONFIGURATION) {
        options.getConfigurationManager().add(configurationIn(entry));
      }
    }
    return true;
  }

  private static ConfigurationEntry configurationIn(LogEntry entry) {
    return new ConfigurationEntry(
        entry.getId(),
        new Configuration(entry.getPeers(), entry.getLearners()),
        entry.getOldPeers() == null
            ? new Configuration()
            : new Configuration(entry.getOldPeers(), entry.getOldLearners()));
  }

  @Override
  public long getFirstLogIndex() {
    return log.firstIndex();
  }

  /** JRaft expects 0 of an empty log, wherever it begins. */
  @Override
  public long getLastLogIndex() {
    long nextIndex = log.nextIndex();
    return nextIndex <= log.firstIndex() ? 0 : nextIndex - 1;
  }

  @Override
  public @Nullable LogEntry getEntry(long index) {
    try {
      LogRecord record = log.read(index);
      return record == null ? null : toEntry(record);
    } catch (IOException | DamagedDataException e) {
      folder.fail("Could not read the log", e);
      return null;
    }
  }

  @Override
  @SuppressWarnings("deprecation")
  public long getTerm(long index) {
    LogEntry entry = getEntry(index);
    return entry == null ? 0 : entry.getId().getTerm();
  }

  @Override
  public boolean appendEntry(LogEntry entry) {
    return appendEntries(List.of(entry)) == 1;
  }

  @Override
  public int appendEntries(List<LogEntry> entries) {
    return write("Could not write the log", () -> append(entries)) ? entries.size() : 0;
  }

  private void append(List<LogEntry> entries) throws IOException {
    Mark next = entries.isEmpty() ? end : endAt(entries.get(entries.size() - 1));
    note.logWillEndAt(next);
    entries.forEach(this::noteConfiguration);
    log.append(entries.stream().map(EntryStore::toRecord).toList());
    writing.begin(); // Two slow syncs are not one that is stuck.
    syncedEnd.write(log.syncedEnd());
    moveEndTo(next);
  }

  private void moveEndTo(Mark synced) {
    note.logEndsAt(synced);
    end = synced;
  }

  @Override
  public boolean truncatePrefix(long firstIndexKept) {
    return firstIndexKept <= log.firstIndex()
        || keep(firstIndexKept, Math.max(firstIndexKept, log.nextIndex()));
  }

  @Override
  public boolean truncateSuffix(long lastIndexKept) {
    long nextIndex = lastIndexKept + 1;
    return nextIndex >= log.nextIndex() || keep(Math.min(log.firstIndex(), nextIndex), nextIndex);
  }

  @Override
  public boolean reset(long nextIndex) {
    return keep(nextIndex, nextIndex);
  }

  private boolean keep(long firstIndex, long nextIndex) {
    reads.awaitThoseUnderWay();
    return write(
        "Could not cut the log",
        () -> {
          Mark next = firstIndex < nextIndex ? readEndAt(nextIndex - 1) : Mark.ORIGIN;
          note.logWillEndAt(next);
          log.keep(firstIndex, nextIndex);
          moveEndTo(next);
          configurations.dropFrom(nextIndex);
        });
  }

  /** A sync that follows a failed one may succeed although the data is gone. */
  private boolean write(String otherwise, Change change) {
    if (folder.hasFailed()) {
      return false;
    }
    writing.begin();
    try {
      change.make();
      return true;
    } catch (IOException | RuntimeException e) {
      folder.fail(otherwise, e);
      return false;
    } finally {
      writing.end();
    }
  }

  /** JRaft calls this while its thread for the disk may still be writing. */
  @Override
  public void shutdown() {}

  /** Call it once JRaft's threads have ended. */
  void close() {
    try (syncedEnd) {
      if (folder.hasFailed()) {
        log.abandon();
      } else {
        log.close();
      }
    } catch (IOException e) {
      LOG.warn("Could not close the log in {}. No entry is lost by that.", folder, e);
    } finally {
      stopBackground();
    }
  }

  /** The same files may be opened again by this process. */
  private void stopBackground() {
    background.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(background);
  }

  private static LogRecord toRecord(LogEntry entry) {
    LogId id = entry.getId();
    return entry.getType() == EntryType.ENTRY_TYPE_DATA
        ? new LogRecord(LogRecord.DATA, id.getIndex(), id.getTerm(), entry.getData().slice())
        : new LogRecord(
            LogRecord.ENGINE,
            id.getIndex(),
            id.getTerm(),
            ByteBuffer.wrap(V2Encoder.INSTANCE.encode(entry)));
  }

  private static LogEntry toEntry(LogRecord record) {
    if (record.kind() == LogRecord.ENGINE) {
      byte[] encoded = new byte[record.body().remaining()];
      record.body().duplicate().get(encoded);
      return V2Decoder.INSTANCE.decode(encoded);
    }
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(record.index(), record.term()));
    entry.setData(record.body().duplicate());
    return entry;
  }
}
