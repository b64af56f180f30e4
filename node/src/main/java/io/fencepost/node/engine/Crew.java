package io.fencepost.node.engine;

import io.fencepost.node.base.HeapShare;
import io.fencepost.node.disk.NodeDisk;
import io.fencepost.node.loop.Duty;
import io.fencepost.node.loop.Loop;
import io.fencepost.node.loop.Stage;
import io.fencepost.raft.LogRecord;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;

/** The hosts of one loop, and what they do together. That loop owns it. */
final class Crew {
  /** Of entries that stay in memory for replay and for followers, over all of a node's loops. */
  private static final long NODE_CACHE_BYTES =
      Math.min(128 << 20, HeapShare.RECENT_ENTRIES.bytes());

  private static final long PULSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final long FREEZE_NANOS = TimeUnit.SECONDS.toNanos(1);

  final Loop loop;

  private final NodeDisk disk;
  private final Set<ReplicaHost> hosts = new LinkedHashSet<>();
  private final Set<ReplicaHost> unsynced = new LinkedHashSet<>();
  private final Duty hearSyncs;
  private final Duty wakeWriter;
  private final Duty pulse;
  private final long cacheBytes;
  private final Interruptions interruptions =
      new Interruptions(System.nanoTime(), System.currentTimeMillis());
  private long cachedBytes;
  private volatile boolean awaitsSync;
  private volatile long pulseNanos = System.nanoTime();
  private volatile long thawedNanos = pulseNanos;

  Crew(Services node, Loop loop) {
    this.loop = loop;
    disk = node.disk();
    cacheBytes = NODE_CACHE_BYTES / node.loops().count();
    hearSyncs = loop.duty(Stage.SYNCS, this::hearSyncs);
    wakeWriter = loop.duty(Stage.LOG, disk::wake);
    pulse = loop.duty(Stage.SYNCS, this::pulse);
  }

  Collection<ReplicaHost> hosts() {
    return hosts;
  }

  void add(ReplicaHost host) {
    hosts.add(host);
    pulse();
  }

  void remove(ReplicaHost host) {
    hosts.remove(host);
    unsynced.remove(host);
  }

  long store(ReplicaHost host, LogRecord record) {
    if (unsynced.add(host)) {
      awaitsSync = true;
    }
    wakeWriter.wake();
    return disk.append(host.group, record);
  }

  /** For the log's writer. */
  void diskHasSynced() {
    if (awaitsSync) {
      hearSyncs.wake();
    }
  }

  void countCached(long moreBytes) {
    cachedBytes += moreBytes;
  }

  /** For one replica. While the loop is over its budget, each gets an equal share. */
  long cacheLimitBytes() {
    return cachedBytes <= cacheBytes ? cacheBytes : cacheBytes / hosts.size();
  }

  /** Whether the loop has not stood still since then. Any thread may ask. */
  boolean hasTurnedSince(long nanos) {
    return System.nanoTime() - pulseNanos < FREEZE_NANOS && nanos - thawedNanos >= 0;
  }

  long interruptions() {
    return interruptions.until(System.nanoTime(), System.currentTimeMillis());
  }

  private void hearSyncs() {
    long ticket = disk.syncedTicket();
    for (ReplicaHost host : List.copyOf(unsynced)) {
      if (host.synced(ticket)) {
        unsynced.remove(host);
      }
    }
    awaitsSync = !unsynced.isEmpty();
  }

  private void pulse() {
    long nowNanos = System.nanoTime();
    if (nowNanos - pulseNanos >= FREEZE_NANOS) {
      thawedNanos = nowNanos;
    }
    pulseNanos = nowNanos;
    interruptions();
    pulse.wakeIn(hosts.isEmpty() ? Long.MAX_VALUE : PULSE_NANOS);
  }
}
