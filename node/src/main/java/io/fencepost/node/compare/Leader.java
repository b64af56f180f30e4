package io.fencepost.node.compare;

import io.fencepost.core.Shard;
import io.fencepost.core.compare.Expectations;
import io.fencepost.core.compare.Repair;
import io.fencepost.core.compare.Unanswerable;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.QueueControl;
import io.fencepost.targets.Target;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;

/** A replica that is taken for its shard's leader, and its way to the databases. */
public final class Leader {
  private final Shard shard;
  private final Executor shardThread;
  private final Function<Database, Target> targets;

  public Leader(Shard shard, Executor shardThread, Function<Database, Target> targets) {
    this.shard = shard;
    this.shardThread = shardThread;
    this.targets = targets;
  }

  /** The answer comes on the shard's thread, so whatever follows must move to another. */
  <T> CompletableFuture<T> ask(Function<Expectations, CompletableFuture<T>> question) {
    return CompletableFuture.supplyAsync(
            () -> question.apply(shard.expectations().orElseThrow(Unanswerable::notLeader)),
            shardThread)
        .thenCompose(answer -> answer);
  }

  /** It too completes on the shard's thread. If it fails, the control may still be logged. */
  CompletableFuture<Void> log(QueueControl.Builder control) {
    CompletableFuture<Optional<Failure>> outcome = new CompletableFuture<>();
    shardThread.execute(() -> shard.control(control.build(), outcome::complete));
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
