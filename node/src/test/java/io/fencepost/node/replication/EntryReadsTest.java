package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.storage.LogManager;
import com.google.common.reflect.Reflection;
import io.fencepost.node.health.FailureLatch;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EntryReadsTest {
  @Test
  void aCutWaitsForAReadThatTheEngineHasBegun(@TempDir Path root) throws Exception {
    ReplicaFolder folder = new ReplicaFolder(root, new FailureLatch());
    folder.create();
    EntryStore log = new EntryStore(folder, new Configurations());
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(1, 1));
    entry.setData(ByteBuffer.allocate(1));
    log.appendEntry(entry);
    Thread cut = new Thread(() -> log.truncatePrefix(2));
    LogManager engine =
        Reflection.newProxy(
            LogManager.class,
            (proxy, method, arguments) -> {
              cut.start();
              while (cut.isAlive() && cut.getState() != Thread.State.TIMED_WAITING) {
                Thread.sleep(1);
              }
              return log.getEntry(1);
            });

    LogEntry read = log.reads().watch(engine).getEntry(1);

    cut.join();
    assertThat(read).as("the entry that was being read").isNotNull();
    assertThat(log.getEntry(1)).isNull();
    log.close();
  }

  @Test
  void aRunningLeaderReadsThroughTheWatchedLog(@TempDir Path root) throws Exception {
    try (Sites sites = new Sites(root, 3)) {
      sites.found();
      Site leader = sites.leader();
      ReplicaStorage storage = (ReplicaStorage) leader.engine().getServiceFactory();
      Field field = EntryReads.class.getDeclaredField("lock");
      field.setAccessible(true);
      ReentrantReadWriteLock lock = (ReentrantReadWriteLock) field.get(storage.reads());

      lock.writeLock().lock();
      try {
        leader.propose("second");
        Sites.await().alias("a read that a cut would wait for").until(lock::hasQueuedThreads);
      } finally {
        lock.writeLock().unlock();
      }
    }
  }
}
