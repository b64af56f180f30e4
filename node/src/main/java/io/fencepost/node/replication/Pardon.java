package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.convert.LogIndex;
import io.fencepost.node.convert.LogRecovery;
import io.fencepost.node.log.LogListener;
import java.io.IOException;
import java.nio.file.Files;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes back a replica that an earlier version called damaged for a sound entry which it could not
 * parse. Every replica had that entry, so there may be no other copy to rebuild from.
 *
 * <p>The replica then starts like any whose disk may be old, with all the checks and the guard.
 */
final class Pardon {
  private static final Logger LOG = LoggerFactory.getLogger(Pardon.class);

  private Pardon() {}

  /** Before the replica opens. After a crash, the next start takes it up again. */
  static void grantIfDue(ReplicaFolder folder, LogListener listener) throws IOException {
    Optional<ReplicaFolder> aside = folder.setAside();
    if (aside.isPresent() && hasStoredNothing(folder) && isDue(aside.get(), listener)) {
      folder.replaceBy(aside.get());
    } else if (aside.isPresent() && isRebuilt(folder)) {
      forfeit(folder);
    }
    if (isDue(folder, listener)) {
      LOG.warn("{} is sound, though an earlier version called it damaged", folder);
      folder.unmarkDamaged();
    }
  }

  /** Or the old copy would come back if the rebuilt one were lost, and pass for a kept disk. */
  static void forfeit(ReplicaFolder rebuilt) throws IOException {
    Optional<ReplicaFolder> aside = rebuilt.setAside();
    if (aside.isPresent() && aside.get().wasMarkedDamagedByEarlierVersion()) {
      aside.get().markDamaged();
    }
  }

  private static boolean isRebuilt(ReplicaFolder folder) throws IOException {
    return !folder.isMarkedRebuilding() && !hasStoredNothing(folder);
  }

  private static boolean hasStoredNothing(ReplicaFolder folder) throws IOException {
    if (Files.exists(folder.tombstone()) || folder.holdsSnapshot()) {
      return false;
    }
    try {
      LogIndex index = new LogRecovery(folder.log(), folder.syncedEnd()).index;
      return index.firstIndex() == index.nextIndex();
    } catch (DamagedDataException unreadable) {
      return false;
    }
  }

  private static boolean isDue(ReplicaFolder folder, LogListener listener) throws IOException {
    if (!folder.wasMarkedDamagedByEarlierVersion() || !Files.isDirectory(folder.log())) {
      return false;
    }
    EntryStore log;
    try {
      log = new EntryStore(folder, new Configurations());
    } catch (DamagedDataException trulyDamaged) {
      return false;
    }
    try {
      for (long index = log.getLastLogIndex(); index >= log.getFirstLogIndex(); index--) {
        LogEntry entry = log.getEntry(index);
        if (entry != null
            && entry.getType() == EntryType.ENTRY_TYPE_DATA
            && listener.stoppedEarlierVersions(bytesOf(entry))) {
          return true;
        }
      }
      return false;
    } finally {
      log.close();
    }
  }

  private static byte[] bytesOf(LogEntry entry) {
    byte[] bytes = new byte[entry.getData().remaining()];
    entry.getData().duplicate().get(bytes);
    return bytes;
  }
}
