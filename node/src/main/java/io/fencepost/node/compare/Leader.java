package io.fencepost.node.compare;

import io.fencepost.core.Shard;
import io.fencepost.core.base.Failures;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.Repair;
import io.fencepost.core.compare.Unanswerable;
import io.fencepost.core.state.Rewinds;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.PreviewRewindRequest;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.RewindPreview;
import io.fencepost.targets.Target;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A replica that is taken for its shard's leader for one call, and its way to the databases. */
public final class Leader {
  /** What it takes for lost may be queued again by now. */
  private static final Failure OVERTAKEN = Failures.busy("A rewind has overtaken this repair.");

  private final Shard shard;
  private final Executor shardThread;
  private final Function<Database, Target> targets;

  /** As they were at the first question. Only the shard's thread uses it. */
  private @Nullable List<Rewind> rewindsSeen;

  public Leader(Shard shard, Executor shardThread, Function<Database, Target> targets) {
    this.shard = shard;
    this.shardThread = shardThread;
    this.targets = targets;
  }

  /** The answer comes on the shard's thread, so whatever follows must move to another. */
  <T> CompletableFuture<T> ask(Function<Expectations, CompletableFuture<T>> question) {
    return CompletableFuture.supplyAsync(
            () -> {
              rewindsSeen = rewindsSeen == null ? shard.rewinds() : rewindsSeen;
              return question.apply(shard.expectations().orElseThrow(Unanswerable::notLeader));
            },
            shardThread)
        .thenCompose(answer -> answer);
  }

  /** It too completes on the shard's thread. */
  public CompletableFuture<KeysPage> listKeys(ListKeysRequest request) {
    return CompletableFuture.supplyAsync(() -> shard.listKeys(request), shardThread)
        .thenCompose(page -> page);
  }

  CompletableFuture<RewindPreview> previewRewind(PreviewRewindRequest request) {
    return CompletableFuture.supplyAsync(
        () -> shard.previewRewind(request).orElseThrow(Unanswerable::notLeader), shardThread);
  }

  /** It too completes on the shard's thread. If it fails, the control may still be logged. */
  CompletableFuture<Void> log(QueueControl.Builder control) {
    CompletableFuture<Optional<Failure>> outcome = new CompletableFuture<>();
    shardThread.execute(
        () -> {
          if (Rewinds.clashWith(control.build())
              && !shard.rewinds().equals(rewindsSeen == null ? shard.rewinds() : rewindsSeen)) {
            outcome.complete(Optional.of(OVERTAKEN));
          } else {
            shard.control(control.build(), outcome::complete);
          }
        });
    return outcome.thenAccept(
        failure -> {
          if (failure.isPresent()) {
            throw new Unanswerable(failure.get().getDetail());
          }
        });
  }

  Repair traced(Repair repair) {
    return repair.traced(shard.keyTraces());
  }

  Target target(Database database) {
    return targets.apply(database);
  }
}
