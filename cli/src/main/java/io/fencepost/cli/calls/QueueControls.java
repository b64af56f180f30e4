package io.fencepost.cli.calls;

import static java.util.Objects.requireNonNull;

import com.google.common.base.Throwables;
import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.ControlRequest;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.QueueControl;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Function;

/** Takes an operator's wish for one database's apply queue to every shard. */
public final class QueueControls {
  /** It begins anew whenever some shard answers. */
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private static final int SHARDS_AT_ONCE = 64;
  private static final long PAUSE_MILLIS = 200;

  private QueueControls() {}

  public static int indexOf(String name, List<String> names) {
    if (!names.contains(name)) {
      throw new IllegalArgumentException(
          "There is no database '%s'. The databases are: %s."
              .formatted(name, String.join(", ", names)));
    }
    return names.indexOf(name);
  }

  /**
   * Each shard logs the wish by itself, and a child that is split off later inherits it. One that
   * was split off meanwhile shows in the next status, so a range counts once a leader has reported
   * it after it was told.
   */
  public static void send(
      Endpoints endpoints, String name, Function<ClusterStatus.Shard, QueueControl.Builder> wish)
      throws InterruptedException {
    send(new StatusSource(endpoints), name, wish);
  }

  public static void send(
      StatusSource source, String name, Function<ClusterStatus.Shard, QueueControl.Builder> wish)
      throws InterruptedException {
    send(source, name, wish, PATIENCE);
  }

  /** A leader answers once its batches are back, which may take the database's whole time-out. */
  public static void pause(Endpoints endpoints, String name) throws InterruptedException {
    send(
        new StatusSource(endpoints),
        name,
        shard -> QueueControl.newBuilder().setPaused(true),
        PATIENCE.multipliedBy(3));
  }

  private static void send(
      StatusSource source,
      String name,
      Function<ClusterStatus.Shard, QueueControl.Builder> wish,
      Duration patience)
      throws InterruptedException {
    ClusterStatus status = source.fetch();
    indexOf(name, status.databases().stream().map(ClusterStatus.Database::name).toList());
    Set<ClusterStatus.Range> told = new HashSet<>();
    RangeSet<Long> reached = TreeRangeSet.create();
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    ExecutorService callers = Executors.newFixedThreadPool(SHARDS_AT_ONCE);
    try (NodeLinks links = new NodeLinks()) {
      while (true) {
        ClusterStatus known = status;
        Map<ClusterStatus.Range, Future<Boolean>> calls = new HashMap<>();
        for (ClusterStatus.Shard shard : known.shards()) {
          if (!told.contains(shard.range())) {
            QueueControl control = wish.apply(shard).setDatabase(name).build();
            calls.put(
                shard.range(), callers.submit(() -> tellLeader(links, known, shard, control)));
          }
        }
        if (told.addAll(answered(calls))) {
          deadlineNanos = System.nanoTime() + patience.toNanos();
        }
        Optional<ClusterStatus> later = source.tryFetch();
        later.stream()
            .flatMap(it -> it.shards().stream())
            .filter(shard -> shard.leader() != null && told.contains(shard.range()))
            .forEach(it -> reached.add(Range.closedOpen(it.range().from(), it.range().until())));
        if (reached.encloses(Range.closedOpen(0L, KeyHash.SPACE))) {
          return;
        }
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "Some shards have no leader, or none that answered within %d s, and may not have taken this up. See `fencepost status`, and run the command again."
                  .formatted(patience.toSeconds()));
        }
        status = later.orElse(status);
        Thread.sleep(PAUSE_MILLIS);
      }
    } finally {
      callers.shutdownNow();
    }
  }

  private static Set<ClusterStatus.Range> answered(Map<ClusterStatus.Range, Future<Boolean>> calls)
      throws InterruptedException {
    Set<ClusterStatus.Range> ranges = new HashSet<>();
    for (Map.Entry<ClusterStatus.Range, Future<Boolean>> call : calls.entrySet()) {
      try {
        if (call.getValue().get()) {
          ranges.add(call.getKey());
        }
      } catch (ExecutionException refused) {
        Throwables.throwIfUnchecked(requireNonNull(refused.getCause()));
        throw new IllegalStateException(refused);
      }
    }
    return ranges;
  }

  private static boolean tellLeader(
      NodeLinks links, ClusterStatus status, ClusterStatus.Shard shard, QueueControl control) {
    links.expect(status);
    ControlRequest request =
        ControlRequest.newBuilder().setShard(shard.id()).setControl(control).build();
    return status.nodes().stream()
        .filter(node -> node.name().equals(shard.leader()))
        .anyMatch(leader -> tell(links, leader.address(), request));
  }

  private static boolean tell(NodeLinks links, String address, ControlRequest request) {
    try {
      links.control(address, request);
      return true;
    } catch (StatusRuntimeException failed) {
      if (NodeLinks.isRefusal(failed)) {
        throw new IllegalArgumentException(NodeLinks.explain(failed), failed);
      }
      return false;
    }
  }
}
