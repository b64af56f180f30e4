package io.fencepost.targets.store;

import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.AppliedWrites;
import io.fencepost.protocol.HistoryRequest;
import io.fencepost.protocol.ScanRequest;
import io.fencepost.protocol.StoreGetRequest;
import io.fencepost.protocol.StoreGrpc;
import io.fencepost.protocol.StoreStats;
import io.fencepost.protocol.StoreStatsRequest;
import io.fencepost.protocol.StoredEntities;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.protocol.WriteBatch;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.Executor;

/** Runs on the network thread, and hands whatever touches the disk to another. */
final class StoreService extends StoreGrpc.StoreImplBase {
  private final StoreFiles files;
  private final Committer committer;
  private final Executor reader;

  StoreService(StoreFiles files, Committer committer, Executor reader) {
    this.files = files;
    this.committer = committer;
    this.reader = reader;
  }

  @Override
  public void apply(WriteBatch batch, StreamObserver<AnswerBatch> caller) {
    if (!committer.offer(batch, answers -> answer(caller, answers))) {
      fail(caller, Status.RESOURCE_EXHAUSTED, "Too many writes are waiting. Offer these later.");
    }
  }

  @Override
  public void get(StoreGetRequest request, StreamObserver<StoredEntity> caller) {
    String entity = request.getEntity();
    if (entity.isEmpty()) {
      fail(caller, Status.INVALID_ARGUMENT, "Name an entity.");
      return;
    }
    reader.execute(
        () -> {
          try {
            Row row = files.read(List.of(entity)).getOrDefault(entity, Row.NEVER_WRITTEN);
            answer(caller, row.describe(entity, /* withValue= */ true));
          } catch (IllegalStateException e) {
            fail(caller, Status.INTERNAL, String.valueOf(e.getMessage()));
          }
        });
  }

  @Override
  public void scan(ScanRequest request, StreamObserver<StoredEntities> caller) {
    new PageStream<StoredEntity, StoredEntities>(
            caller, reader, page -> StoredEntities.newBuilder().addAllEntities(page).build())
        .start(() -> files.scan(request.getWithValues()));
  }

  @Override
  public void history(HistoryRequest request, StreamObserver<AppliedWrites> caller) {
    if (files.historyMode() == HistoryMode.OFF) {
      fail(caller, Status.FAILED_PRECONDITION, "This store was started with --history off.");
      return;
    }
    new PageStream<AppliedWrite, AppliedWrites>(
            caller, reader, page -> AppliedWrites.newBuilder().addAllWrites(page).build())
        .start(() -> files.history(request.getFrom(), request.getWithValues()));
  }

  @Override
  public void stats(StoreStatsRequest request, StreamObserver<StoreStats> caller) {
    long nowMicros = ChronoUnit.MICROS.between(Instant.EPOCH, Instant.now());
    answer(
        caller,
        StoreStats.newBuilder().setApplied(files.applied()).setNowMicros(nowMicros).build());
  }

  private static <T> void answer(StreamObserver<T> caller, T answer) {
    caller.onNext(answer);
    caller.onCompleted();
  }

  private static void fail(StreamObserver<?> caller, Status status, String advice) {
    caller.onError(status.withDescription(advice).asException());
  }
}
