package io.fencepost.node.replication;

import com.alipay.sofa.jraft.storage.LogManager;
import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * The leader's reads of entries for its followers. JRaft first looks whether it has an entry, then
 * reads it without a lock, and gives the replica up if it has been cut off in between. It moves its
 * own bounds before it asks for a cut, so a cut need only wait for the reads that are under way.
 */
final class EntryReads {
  /** A read may wait for JRaft's lock, and that lock's holder for the thread that cuts. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  LogManager watch(LogManager log) {
    return Reflection.newProxy(
        LogManager.class,
        (proxy, method, arguments) -> {
          if (!method.getName().equals("getEntry")) {
            return EngineFields.forward(log, method, arguments);
          }
          lock.readLock().lock();
          try {
            return EngineFields.forward(log, method, arguments);
          } finally {
            lock.readLock().unlock();
          }
        });
  }

  void awaitThoseUnderWay() {
    if (Uninterruptibles.tryLockUninterruptibly(lock.writeLock(), PATIENCE)) {
      lock.writeLock().unlock();
    }
  }
}
