package io.fencepost.node.erasure;

import com.google.common.base.Throwables;
import com.google.common.collect.Maps;
import io.fencepost.core.state.Remnants;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.erasure.SweptNode.Replica;
import io.fencepost.protocol.SweepReport;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The entities that commands are erasing, which all share one {@link Sweep}. It keeps them in
 * memory only, so a node that restarts begins anew. Any thread but a loop may call it.
 */
public final class Erasures implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Erasures.class);

  /** A sweep holds old files, and its command may have died. */
  private static final Duration LONGEST_IDLE = Duration.ofMinutes(1);

  private static final long REPLICA_SECONDS = 3;

  private final SweptNode node;
  private final ValueFiles files;
  private final Lock lock = new ReentrantLock();
  private final Map<String, Long> deletedAt = new HashMap<>();
  private final Map<String, Long> askedNanos = new HashMap<>();
  private @Nullable Sweep sweep;
  private boolean closed;

  /**
   * @param shards the folder of the node's shards
   */
  public Erasures(SweptNode node, Path shards) {
    this.node = node;
    files = new ValueFiles(shards);
    abandon();
  }

  /**
   * Takes one step.
   *
   * @param versions for each entity, the version at which it has no parts
   */
  public SweepReport sweep(Map<String, Long> versions) throws InterruptedException {
    if (!lock.tryLock(REPLICA_SECONDS, TimeUnit.SECONDS)) {
      return waitingFor("it is still looking at its files");
    }
    try {
      if (closed || node.hasFailedDisk()) {
        return waitingFor("it is stopping, or its disk has failed");
      }
      versions.forEach(this::want);
      return step(versions);
    } catch (IOException | UncheckedIOException | CompletionException failed) {
      Throwable cause = Throwables.getRootCause(failed);
      if (cause instanceof TimeoutException) {
        return waitingFor("a replica is busy");
      }
      abandon();
      return waitingFor("it begins anew after " + cause);
    } finally {
      versions.keySet().forEach(entity -> askedNanos.put(entity, System.nanoTime()));
      lock.unlock();
      CompletableFuture.delayedExecutor(LONGEST_IDLE.toSeconds() + 1, TimeUnit.SECONDS)
          .execute(this::forgetIdleOnes);
    }
  }

  @Override
  public void close() {
    lock.lock();
    try {
      closed = true;
      abandon();
    } finally {
      lock.unlock();
    }
  }

  private void want(String entity, long version) {
    if (version > deletedAt.getOrDefault(entity, -1L)) {
      deletedAt.put(entity, version);
      abandon();
    }
  }

  private SweepReport step(Map<String, Long> asked) throws IOException {
    List<String> lagging =
        node.replicas().stream()
            .filter(replica -> !replica.keepsUp())
            .map(it -> "shard %d has no leader, or is catching up".formatted(it.shard()))
            .toList();
    if (!lagging.isEmpty()) {
      if (sweep != null) {
        sweep.deleteFreedFiles();
      }
      return SweepReport.newBuilder().addAllWaits(lagging).build();
    }
    Map<Replica, Remnants> remnants = look();
    SweepReport.Builder report = SweepReport.newBuilder();
    for (Remnants each : remnants.values()) {
      each.standing()
          .versions()
          .forEach(
              (entity, version) -> {
                if (version > asked.getOrDefault(entity, Long.MAX_VALUE)) {
                  report.addRewritten(entity);
                }
              });
    }
    if (sweep == null || !sweep.holdsFor(standingsOf(remnants))) {
      abandon();
      sweep = new Sweep(node, files, standingsOf(remnants));
    }
    List<String> waits = sweep.step(remnants);
    if (waits.isEmpty() && !sweep.holdsFor(standingsOf(look()))) {
      return waitingFor("it begins anew, since a replica has changed");
    }
    return report.setAttempt(sweep.id).addAllWaits(waits.stream().distinct().toList()).build();
  }

  private Map<Replica, Remnants> look() {
    Map<String, Long> wanted = Map.copyOf(deletedAt);
    Map<Replica, CompletableFuture<Remnants>> asked =
        Maps.toMap(
            node.replicas(),
            it -> it.remnants(wanted).orTimeout(REPLICA_SECONDS, TimeUnit.SECONDS));
    return Map.copyOf(Maps.transformValues(asked, CompletableFuture::join));
  }

  private static Map<Replica, Remnants.Standing> standingsOf(Map<Replica, Remnants> remnants) {
    return Map.copyOf(Maps.transformValues(remnants, Remnants::standing));
  }

  /** A call that holds the lock asks for this again when it ends. */
  private void forgetIdleOnes() {
    if (lock.tryLock()) {
      try {
        askedNanos.values().removeIf(nanos -> System.nanoTime() - nanos > LONGEST_IDLE.toNanos());
        if (!closed && deletedAt.keySet().retainAll(askedNanos.keySet())) {
          if (deletedAt.isEmpty()) {
            abandon();
          } else if (sweep != null) {
            sweep.keepTo(deletedAt.keySet());
          }
        }
      } finally {
        lock.unlock();
      }
    }
  }

  private void abandon() {
    sweep = null;
    try {
      DurableFiles.deleteTree(files.links());
    } catch (IOException e) {
      LOG.warn("Could not delete {}, which is no longer needed: {}", files.links(), e.toString());
    }
  }

  private static SweepReport waitingFor(String what) {
    return SweepReport.newBuilder().addWaits(what).build();
  }
}
