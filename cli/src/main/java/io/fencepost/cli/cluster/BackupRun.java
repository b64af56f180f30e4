package io.fencepost.cli.cluster;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;
import static java.util.Objects.requireNonNull;

import com.google.common.base.Stopwatch;
import com.google.common.base.Throwables;
import com.google.common.base.Ticker;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.calls.Endpoints;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.StatusSource;
import io.fencepost.node.backup.BackupWriter;
import io.fencepost.node.backup.Cover;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.charter.Histories;
import io.fencepost.node.status.ClusterStatus;
import io.fencepost.protocol.BackupGrpc;
import io.fencepost.protocol.BackupManifest;
import io.fencepost.protocol.BackupNote;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.FollowedBackup;
import io.fencepost.protocol.GiveBackRequest;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Identity;
import io.fencepost.protocol.LendShardRequest;
import io.fencepost.protocol.LentShard;
import io.fencepost.protocol.ReadLentFileRequest;
import io.fencepost.protocol.ShardCopy;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Takes backups of one cluster. Shards may split and change their leaders meanwhile, so it goes by
 * the keys that it has copied, and not by a list of shards.
 */
final class BackupRun implements AutoCloseable {
  private static final long PAUSE_MILLIS = 200;

  /** Each lends one shard at a time. */
  private static final int NODES_AT_ONCE = 6;

  private final StatusSource status;
  private final BackupWriter writer;
  private final Duration patience;
  private final Optional<String> followed;
  private final NodeLinks links = new NodeLinks();
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          NODES_AT_ONCE, new ThreadFactoryBuilder().setDaemon(true).build());

  /** What one backup has so far. */
  private static final class Taken {
    final long beganMillis = System.currentTimeMillis();
    final Stopwatch age = Stopwatch.createStarted();
    final Cover<ShardCopy> cover = new Cover<>();
    final AtomicLong databasesVersion = new AtomicLong();
    final BackupTrouble trouble = new BackupTrouble(Ticker.systemTicker());
  }

  /**
   * @param followed the folder's name for the nodes, if one backup is to follow another
   */
  BackupRun(
      Endpoints endpoints, BackupWriter writer, Duration patience, Optional<String> followed) {
    this.followed = followed;
    status = new StatusSource(endpoints);
    this.writer = writer;
    this.patience = patience;
  }

  /**
   * @throws IllegalStateException if a later try may do better
   */
  BackupManifest take() throws IOException, InterruptedException {
    ClusterStatus now = status.fetch();
    Charter first = newestCharter(now);
    writer.begin(first);
    Taken taken = new Taken();
    for (copyWhatIsMissing(now, taken); !taken.cover.isWhole(); copyWhatIsMissing(now, taken)) {
      taken.trouble.checkShorterThan(patience);
      Thread.sleep(PAUSE_MILLIS);
      now = status.tryFetch().orElse(now);
    }
    Charter last = newestCharter(now);
    Stopwatch sinceCopied = Stopwatch.createStarted();
    for (;
        last.getDatabasesVersion() < taken.databasesVersion.get();
        last = newestCharter(status.fetch())) {
      checkState(
          sinceCopied.elapsed().compareTo(patience) < 0,
          "No node that answers has the latest list of databases.");
      Thread.sleep(PAUSE_MILLIS);
    }
    if (!Charters.isSameFounding(first, last)
        || !last.getOverridesList().equals(first.getOverridesList())) {
      return take();
    }
    BackupManifest backup =
        writer.finish(
            taken.beganMillis,
            last,
            taken.cover.pieces((range, copy) -> copy.toBuilder().setRange(range).build()));
    long aloneMillis = followed.isPresent() && writer.holdsOnly(backup) ? taken.beganMillis : 0;
    answering(now).forEach(node -> note(node, taken, aloneMillis));
    return backup;
  }

  private Charter newestCharter(ClusterStatus now) {
    status.alsoAsk(now.nodes());
    Charter newest =
        answering(now)
            .flatMap(node -> links.identify(node.address()).stream())
            .map(Identity::getCharter)
            .filter(charter -> charter.getClusterId().equals(now.clusterId()))
            .max(Histories.AGE)
            .orElseThrow(
                () ->
                    new IllegalStateException(
                        "No member of the cluster that it began with answers."));
    links.expect(newest);
    return newest;
  }

  private void copyWhatIsMissing(ClusterStatus now, Taken taken)
      throws IOException, InterruptedException {
    List<Callable<Taken>> work = new ArrayList<>();
    answering(now).forEach(node -> work.add(() -> copyFrom(node, now, taken)));
    for (Future<Taken> done : threads.invokeAll(work)) {
      try {
        done.get();
      } catch (ExecutionException failed) {
        Throwable cause = requireNonNull(failed.getCause());
        Throwables.throwIfUnchecked(cause);
        throw (IOException) cause;
      }
    }
  }

  /** It stops at the first trouble, since the node may hang, or lead other shards by now. */
  private Taken copyFrom(ClusterStatus.Node node, ClusterStatus now, Taken taken)
      throws IOException {
    for (ClusterStatus.Shard shard : now.shards()) {
      if (!node.name().equals(shard.leader())
          || taken.cover.covers(shard.range().from(), shard.range().until())) {
        continue;
      }
      String trouble = "%s could not give shard %d: ".formatted(node.name(), shard.id());
      try {
        copy(node.address(), shard.id(), taken);
      } catch (StatusRuntimeException failed) {
        String why = trouble + NodeLinks.explain(failed);
        checkArgument(!NodeLinks.isRefusal(failed), "%s", why);
        taken.trouble.note(why);
        break;
      } catch (DamagedDataException | IllegalStateException wrong) {
        taken.trouble.note(trouble + wrong.getMessage());
        break;
      }
    }
    return taken;
  }

  private void copy(String node, int shard, Taken taken) throws IOException {
    LendShardRequest.Builder request = LendShardRequest.newBuilder().setShard(shard);
    newsOf(taken).ifPresent(request::setFollowed);
    LentShard lent = links.backup(node).lend(request.build());
    HashRange range = lent.getCopy().getRange();
    ReadLentFileRequest.Builder part = ReadLentFileRequest.newBuilder().setLoan(lent.getLoan());
    try {
      // Status may still list the range that the shard had before a split.
      if (!taken.cover.covers(range.getFrom(), range.getUntil())) {
        taken.cover.put(
            range,
            writer.add(
                lent.getCopy(),
                (name, offset) ->
                    links
                        .backup(node)
                        .read(part.setName(name).setOffset(offset).build())
                        .getData()));
        taken.databasesVersion.accumulateAndGet(lent.getDatabasesVersion(), Math::max);
        taken.trouble.shardCopied();
      }
    } catch (RuntimeException failed) {
      taken.trouble.copyBrokeOff();
      throw failed;
    } finally {
      tell(
          node,
          calls -> calls.giveBack(GiveBackRequest.newBuilder().setLoan(lent.getLoan()).build()));
    }
  }

  private void note(ClusterStatus.Node node, Taken taken, long aloneMillis) {
    BackupNote.Builder note = BackupNote.newBuilder().setAgeMs(taken.age.elapsed().toMillis());
    newsOf(taken).ifPresent(news -> note.setFollowed(news.setAloneMs(aloneMillis)));
    tell(node.address(), calls -> calls.note(note.build()));
  }

  private Optional<FollowedBackup.Builder> newsOf(Taken taken) {
    return followed.map(
        folder -> FollowedBackup.newBuilder().setFolder(folder).setBegunMs(taken.beganMillis));
  }

  private void tell(String node, Consumer<BackupGrpc.BackupBlockingStub> call) {
    try {
      call.accept(links.backup(node).withDeadlineAfter(2, TimeUnit.SECONDS));
    } catch (StatusRuntimeException silent) {
      // A loan ends by itself, and status takes the age from any node.
    }
  }

  private static Stream<ClusterStatus.Node> answering(ClusterStatus now) {
    return now.nodes().stream().filter(node -> !now.unanswered().contains(node.name()));
  }

  @Override
  public void close() {
    threads.shutdownNow();
    links.close();
  }
}
