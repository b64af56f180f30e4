package io.fencepost.targets.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Lists;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.AppliedWrites;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.HistoryRequest;
import io.fencepost.protocol.KeysRequest;
import io.fencepost.protocol.KeysResponse;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.MarkRequest;
import io.fencepost.protocol.PageRequest;
import io.fencepost.protocol.ReadRowsRequest;
import io.fencepost.protocol.ScanRequest;
import io.fencepost.protocol.ShardMarks;
import io.fencepost.protocol.StampRequest;
import io.fencepost.protocol.StoreGetRequest;
import io.fencepost.protocol.StoreGrpc;
import io.fencepost.protocol.StoreStats;
import io.fencepost.protocol.StoreStatsRequest;
import io.fencepost.protocol.StoredEntities;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.protocol.WriteBatch;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/** Runs on the network thread, and hands whatever touches the disk to another. */
final class StoreService extends StoreGrpc.StoreImplBase {
  private static final int PAGE_BYTES = 2 << 20;
  private static final int ROWS_AT_ONCE = 16;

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
    BooleanSupplier isGone = ((ServerCallStreamObserver<AnswerBatch>) caller)::isCancelled;
    if (!committer.offer(batch, isGone, answers -> answer(caller, answers), () -> refuse(caller))) {
      fail(caller, Status.RESOURCE_EXHAUSTED, "Too many writes are waiting. Offer these later.");
    }
  }

  @Override
  public void applyWithEvents(WriteBatch batch, StreamObserver<AnswerBatch> caller) {
    apply(batch, caller);
  }

  @Override
  public void applyIfSeen(WriteBatch batch, StreamObserver<AnswerBatch> caller) {
    apply(batch, caller);
  }

  @Override
  public void get(StoreGetRequest request, StreamObserver<StoredEntity> caller) {
    String entity = request.getEntity();
    if (entity.isEmpty()) {
      fail(caller, Status.INVALID_ARGUMENT, "Name an entity.");
      return;
    }
    answerFromDisk(
        caller,
        () ->
            files
                .read(List.of(entity))
                .getOrDefault(entity, Row.NEVER_WRITTEN)
                .describe(entity, /* withValue= */ true));
  }

  @Override
  public void read(ReadRowsRequest request, StreamObserver<HeldRows> caller) {
    if (request.hasStamp() && refuses(request.getStamp(), caller)) {
      return;
    }
    List<String> entities = request.getEntitiesList();
    if (entities.contains("")) {
      fail(caller, Status.INVALID_ARGUMENT, "An entity's key cannot be empty.");
      return;
    }
    answerFromDisk(
        caller,
        () -> {
          HeldRows.Builder rows = HeldRows.newBuilder();
          long bytes = 0;
          for (List<String> some : Lists.partition(entities, ROWS_AT_ONCE)) {
            Map<String, Row> found = files.read(some);
            for (String entity : some) {
              HeldRow row =
                  found
                      .getOrDefault(entity, Row.NEVER_WRITTEN)
                      .held(entity, request.getWithValues());
              bytes += row.getSerializedSize();
              rows.addRows(
                  files.dataTokens().addedTo(row).toBuilder()
                      .addAllLost(files.losses().of(entity)));
            }
            if (bytes > Limits.MAX_MESSAGE_BYTES) {
              throw new IllegalStateException("The rows are too large to be read together.");
            }
          }
          return rows.build();
        });
  }

  @Override
  public void mayHaveHad(KeysRequest request, StreamObserver<KeysResponse> caller) {
    if (request.hasStamp() && refuses(request.getStamp(), caller)) {
      return;
    }
    answerFromDisk(caller, () -> files.keys().mayHaveHad(request.getKeysList()));
  }

  @Override
  public void page(PageRequest request, StreamObserver<HeldRows> caller) {
    if (request.hasStamp() && refuses(request.getStamp(), caller)) {
      return;
    }
    answerFromDisk(
        caller,
        () -> {
          HeldRows.Builder page = HeldRows.newBuilder();
          try (Cursor<HeldRow> rows =
              files.rowsAfter(request.getAfter(), request.getWithValues())) {
            long bytes = 0;
            while (page.getRowsCount() < request.getMostRows()
                && bytes < PAGE_BYTES
                && rows.hasNext()) {
              HeldRow row = requireNonNull(rows.next());
              bytes += row.getSerializedSize();
              page.addRows(row);
            }
          }
          return page.build();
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

  @Override
  public void stamp(StampRequest request, StreamObserver<FenceState> caller) {
    Supplier<FenceState> stamping = () -> files.stamp(request);
    answerFromDisk(
        caller, request.hasWanted() ? () -> committer.betweenGroups(stamping) : stamping);
  }

  @Override
  public void mark(MarkRequest request, StreamObserver<ShardMarks> caller) {
    committer.mark(request, marks -> answer(caller, marks), () -> refuse(caller));
  }

  private boolean refuses(FenceStamp stamp, StreamObserver<?> caller) {
    boolean refuses = !files.bears(stamp);
    if (refuses) {
      refuse(caller);
    }
    return refuses;
  }

  private static void refuse(StreamObserver<?> caller) {
    fail(caller, Status.FAILED_PRECONDITION, "The store does not bear that stamp.");
  }

  private <T> void answerFromDisk(StreamObserver<T> caller, Supplier<T> read) {
    reader.execute(
        () -> {
          try {
            answer(caller, read.get());
          } catch (IllegalStateException e) {
            fail(caller, Status.INTERNAL, String.valueOf(e.getMessage()));
          }
        });
  }

  private static <T> void answer(StreamObserver<T> caller, T answer) {
    caller.onNext(answer);
    caller.onCompleted();
  }

  private static void fail(StreamObserver<?> caller, Status status, String advice) {
    caller.onError(status.withDescription(advice).asException());
  }
}
