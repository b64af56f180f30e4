package io.fencepost.node.engine;

import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.node.base.Fatal;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.health.FailureLatch;
import io.fencepost.node.salvage.Seals;
import io.fencepost.node.salvage.SetAside;
import io.fencepost.node.salvage.StoppedLog;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.protocol.SealRequest;
import io.fencepost.protocol.SealResponse;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * This node's part in an override. It has the one thread on which replicas are sealed, copied and
 * succeeded, so that only one shard at a time is in memory twice. Any thread may call it.
 */
final class Sealer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sealer.class);
  private static final long LOOK_AGAIN_SECONDS = 1;

  private final Services node;
  private final Hosts hosts;
  private final Successions successions;
  private final Seals seals;
  private final SetAside setAside;
  private final ScheduledThreadPoolExecutor thread =
      new ScheduledThreadPoolExecutor(
          1,
          new ThreadFactoryBuilder().setNameFormat("engine-histories").setDaemon(true).build(),
          new ThreadPoolExecutor.DiscardPolicy());

  /** The copies that an override has seen, and has therefore used or found a better one than. */
  private final Set<CopySource> surveyed = new HashSet<>();

  /** Or two overrides that run at once would each make the other begin again, for ever. */
  private final Set<Long> overtaken = new HashSet<>();

  private SealRequest latest = SealRequest.getDefaultInstance();
  private Future<SealResponse> answer = new CompletableFuture<>();

  Sealer(Services node, Hosts hosts, Successions successions, SetAside setAside) {
    this.node = node;
    this.hosts = hosts;
    this.successions = successions;
    seals = node.seals();
    this.setAside = setAside;
    thread.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
  }

  synchronized SealResponse seal(SealRequest request) {
    Charter charter = node.charter().get();
    checkState(!node.health().latch().isTripped(), "Its disk has failed");
    checkState(
        charter.getOverridesList().equals(request.getOverridesList()),
        "It knows of other overrides");
    if (request.getNext() == 0) {
      return SealResponse.getDefaultInstance();
    } else if (!request.equals(latest)) {
      checkState(request.getGroupsCount() <= 2 * Charters.MAX_SHARDS, "Those are too many groups");
      checkState(!overtaken.contains(request.getNext()), "Another override has begun meanwhile");
      if (latest.getNext() != request.getNext()) {
        overtaken.add(latest.getNext());
      }
      latest = request;
      answer = thread.submit(() -> sealAndCopy(charter, request));
    }
    try {
      return answer.isDone()
          ? requireNonNull(Futures.getDone(answer))
          : SealResponse.getDefaultInstance();
    } catch (ExecutionException failed) {
      LOG.error("Could not copy the replicas for an override", failed.getCause());
      throw new IllegalStateException("It could not copy its replicas, as its log says", failed);
    }
  }

  void reviewSoon() {
    thread.execute(() -> orFail(successions::review));
  }

  /** It finishes the shards that it is at. */
  @Override
  public void close() {
    thread.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(thread);
  }

  private SealResponse sealAndCopy(Charter charter, SealRequest request) throws IOException {
    seals.add(charter, request.getGroupsList());
    request.getGroupsList().forEach(node.disk()::noteSeal);
    successions.expect(request.getNext());
    successions.review();
    List<SalvagedCopy> copies = new ArrayList<>();
    boolean wasTidy = surveyed.isEmpty();
    for (int group : request.getGroupsList()) {
      if (group == Charters.PLACEMENT_GROUP) {
        successions.salvage(group, StoppedLog::lastCharter).ifPresent(copies::add);
      } else {
        successions.salvage(group, this::copy).ifPresent(surveyed::add);
      }
    }
    if (wasTidy) {
      tidyUp();
    }
    copies.addAll(setAside.list());
    SealResponse.Builder response = SealResponse.newBuilder().setReady(true);
    copies.forEach(copy -> response.addCopies(copy.toBuilder().setHolder(node.self().name())));
    return response.build();
  }

  private CopySource copy(StoppedLog log) {
    successions.setAside(log);
    return log.source();
  }

  /**
   * Until a majority has each new history's origin, another override may need the lesser copies.
   */
  private void tidyUp() throws IOException {
    if (surveyed.isEmpty()) {
      return;
    } else if (!hasGoneOn()) {
      thread.schedule(() -> orFail(this::tidyUp), LOOK_AGAIN_SECONDS, TimeUnit.SECONDS);
      return;
    }
    for (CopySource source : surveyed) {
      if (!Charters.hasForgotten(node.charter().get(), source.getGroup())) {
        setAside.discard(source);
      }
    }
    surveyed.clear();
  }

  private boolean hasGoneOn() {
    Charter charter = node.charter().get();
    return !seals.hold(charter, Charters.PLACEMENT_GROUP)
        && charter.getShutOutCount() == 0
        && charter.getOriginsList().stream()
            .map(origin -> hosts.get(origin.getGroup()))
            .filter(Objects::nonNull)
            .allMatch(
                host ->
                    !host.isStopped()
                        && (host.isTombstone()
                            || host.status().commitIndex() > Starts.ORIGIN.index()));
  }

  private void orFail(ReplicaFiles.Work work) {
    FailureLatch latch = node.health().latch();
    try {
      if (!latch.isTripped()) {
        work.run();
        seals.tidyUp(node.charter().get());
      }
    } catch (IOException | RuntimeException | Error thrown) {
      String what = "Could not replace a replica";
      if (!latch.isTripped() && !latch.absorbs(what, thrown)) {
        throw Fatal.stop(what, thrown);
      }
    }
  }
}
