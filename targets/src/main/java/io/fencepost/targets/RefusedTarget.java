package io.fencepost.targets;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import java.net.ConnectException;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** A database that the {@link ConnectionPolicy} forbids. Every call fails with the reason. */
record RefusedTarget(String reason) implements Target {
  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    return refuse();
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    return refuse();
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    return refuse();
  }

  @Override
  public CompletableFuture<Boolean> hasRowWithoutKey() {
    return refuse();
  }

  @Override
  public CompletableFuture<List<String>> ownKeys(String after, int most) {
    return refuse();
  }

  @Override
  public CompletableFuture<List<Finding>> check() {
    return CompletableFuture.completedFuture(List.of(Findings.problem("connection", reason)));
  }

  @Override
  public CompletableFuture<?> markPause() {
    return refuse();
  }

  @Override
  public CompletableFuture<List<ShardMark>> marks() {
    return refuse();
  }

  @Override
  public CompletableFuture<List<ShardMark>> mark(MarkChange change, boolean beforeDelivery) {
    return refuse();
  }

  @Override
  public void close() {}

  private <T> CompletableFuture<T> refuse() {
    return CompletableFuture.failedFuture(new ConnectException(reason));
  }
}
