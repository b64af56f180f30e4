package io.fencepost.targets.store;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.FenceState;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.HistoryRequest;
import io.fencepost.protocol.KeysRequest;
import io.fencepost.protocol.KeysResponse;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.MarkRequest;
import io.fencepost.protocol.PageRequest;
import io.fencepost.protocol.ReadRowsRequest;
import io.fencepost.protocol.ScanRequest;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.ShardMarks;
import io.fencepost.protocol.StampRequest;
import io.fencepost.protocol.StoreGetRequest;
import io.fencepost.protocol.StoreGrpc;
import io.fencepost.protocol.StoreStats;
import io.fencepost.protocol.StoreStatsRequest;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import io.fencepost.protocol.tls.GrpcTls;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.Findings;
import io.fencepost.targets.NotStamped;
import io.fencepost.targets.StampedTarget;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.StatusException;
import io.grpc.netty.shaded.io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.shaded.io.netty.channel.ChannelOption;
import io.grpc.netty.shaded.io.netty.channel.EventLoop;
import io.grpc.netty.shaded.io.netty.channel.EventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.nio.NioEventLoopGroup;
import io.grpc.netty.shaded.io.netty.channel.socket.nio.NioSocketChannel;
import io.grpc.netty.shaded.io.netty.util.concurrent.DefaultThreadFactory;
import io.grpc.stub.BlockingClientCall;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeoutException;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * The way to a stand-in store. Marks and probes each have a connection of their own, so that no
 * delivery holds them up. Any thread may call it. Futures complete on a network thread that other
 * stores share, so what follows them must not block.
 *
 * <p>The methods that return no future block, and throw {@link io.grpc.StatusRuntimeException} if
 * the store cannot be reached.
 */
public final class StoreClient implements StampedTarget {
  private static final int DEADLINE_SECONDS = 5;
  private static final int STREAM_STALL_SECONDS = 30;

  /** TCP resends a lost first packet after one second, and that one deserves its answer too. */
  private static final int CONNECT_TIMEOUT_MILLIS = 2_000;

  private static final int RECONNECT_MILLIS = 100;

  private static final EventLoopGroup LOOPS =
      new NioEventLoopGroup(2, new DefaultThreadFactory("store-client", /* daemon= */ true));

  private final EventLoop loop = LOOPS.next();
  private final String address;
  private final Optional<FenceStamp> stamp;
  private final int deadlineSeconds;
  private final ManagedChannel channel;
  private final ManagedChannel forMarks;
  private final ManagedChannel forProbes;
  private volatile long passedPause;

  /** Connects to {@code host:port} on first use. The store need not be up yet. */
  public StoreClient(String address) {
    this(address, Optional.empty(), Tls.ofProcess());
  }

  /** For a caller that does not try again, and so would rather wait longer for an answer. */
  public StoreClient(String address, int deadlineSeconds) {
    this(address, Optional.empty(), Tls.ofProcess(), deadlineSeconds);
  }

  StoreClient(String address, Optional<FenceStamp> stamp, Optional<Tls> tls) {
    this(address, stamp, tls, DEADLINE_SECONDS);
  }

  private StoreClient(
      String address, Optional<FenceStamp> stamp, Optional<Tls> tls, int deadlineSeconds) {
    this.deadlineSeconds = deadlineSeconds;
    this.stamp = stamp;
    this.address = address;
    HostAndPort store = StoreAddress.parse(address);
    channel = open(store, tls);
    forMarks = open(store, tls);
    forProbes = open(store, tls);
  }

  private ManagedChannel open(HostAndPort store, Optional<Tls> tls) {
    ManagedChannel made =
        NettyChannelBuilder.forAddress(store.getHost(), store.getPort(), GrpcTls.ofCaller(tls))
            .eventLoopGroup(loop)
            .channelType(NioSocketChannel.class)
            .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
            .proxyDetector(ignored -> null)
            .directExecutor()
            .disableRetry()
            .flowControlWindow(Limits.MAX_MESSAGE_BYTES)
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .build();
    watch(made);
    return made;
  }

  /** The writes together must fit in {@link Limits#MAX_MESSAGE_BYTES}. */
  @Override
  public CompletableFuture<List<Answer>> apply(List<Write> writes) {
    WriteBatch.Builder batch = WriteBatch.newBuilder().addAllWrites(writes);
    stamp.ifPresent(batch::setStamp);
    if (stamp.isPresent() && StampedTarget.hasUpdates(writes)) {
      batch.setPause(passedPause);
    }
    if (writes.stream().anyMatch(Write::hasSeen)) {
      return answersOfNewerMethod(
          call((store, answer) -> store.applyIfSeen(batch.build(), answer)),
          "cannot check a repair against its row. Upgrade it first.");
    }
    if (writes.stream().anyMatch(write -> write.getEventsCount() > 0)) {
      return applyWithEvents(batch.build());
    }
    return this.<AnswerBatch>call(
            writes.isEmpty() ? forProbes : channel,
            (store, answer) -> store.apply(batch.build(), answer))
        .thenApply(AnswerBatch::getAnswersList);
  }

  /** A store that lacks the method counts as down, so its queue waits until it is upgraded. */
  private CompletableFuture<List<Answer>> applyWithEvents(WriteBatch batch) {
    return answersOfNewerMethod(
        call((store, answer) -> store.applyWithEvents(batch, answer)),
        "takes no events. Its updates are kept until you upgrade it.");
  }

  private CompletableFuture<List<Answer>> answersOfNewerMethod(
      CompletableFuture<AnswerBatch> call, String ifLacking) {
    return call.thenApply(AnswerBatch::getAnswersList)
        .exceptionallyCompose(
            failure ->
                CompletableFuture.failedFuture(
                    isUnimplemented(failure)
                        ? Status.UNIMPLEMENTED
                            .withDescription("The store at %s %s".formatted(address, ifLacking))
                            .asRuntimeException()
                        : failure));
  }

  @Override
  public CompletableFuture<List<HeldRow>> read(List<String> entities, boolean withValues) {
    ReadRowsRequest.Builder request =
        ReadRowsRequest.newBuilder().addAllEntities(entities).setWithValues(withValues);
    stamp.ifPresent(request::setStamp);
    return this.<HeldRows>call((store, answer) -> store.read(request.build(), answer))
        .thenApply(HeldRows::getRowsList);
  }

  @Override
  public CompletableFuture<List<HeldRow>> page(String after, int mostRows, boolean withValues) {
    PageRequest.Builder request =
        PageRequest.newBuilder().setAfter(after).setMostRows(mostRows).setWithValues(withValues);
    stamp.ifPresent(request::setStamp);
    return this.<HeldRows>call((store, answer) -> store.page(request.build(), answer))
        .thenApply(HeldRows::getRowsList);
  }

  @Override
  public CompletableFuture<List<Boolean>> mayHaveHad(List<AskedKey> keys) {
    KeysRequest.Builder request = KeysRequest.newBuilder().addAllKeys(keys);
    stamp.ifPresent(request::setStamp);
    return this.<KeysResponse>call((store, answer) -> store.mayHaveHad(request.build(), answer))
        .thenApply(KeysResponse::getMayHaveHadList)
        .exceptionallyCompose(
            failure ->
                isUnimplemented(failure)
                    ? StampedTarget.super.mayHaveHad(keys)
                    : CompletableFuture.failedFuture(failure));
  }

  /** A store of an older version checks no stamp, and so is as good as this target's own. */
  @Override
  public CompletableFuture<FenceState> fenceState() {
    return this.<FenceState>call(
            (store, answer) -> store.stamp(StampRequest.getDefaultInstance(), answer))
        .exceptionallyCompose(
            failure ->
                isUnimplemented(failure)
                    ? CompletableFuture.completedFuture(
                        FenceState.newBuilder().setStamp(stamp.orElseThrow()).build())
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public CompletableFuture<?> stamp(FenceState seen) {
    StampRequest request =
        StampRequest.newBuilder().setWanted(stamp.orElseThrow()).setSeen(seen).build();
    return this.<FenceState>call((store, answer) -> store.stamp(request, answer));
  }

  @Override
  public CompletableFuture<?> markPause() {
    long pause = ThreadLocalRandom.current().nextLong(1, Long.MAX_VALUE);
    StampRequest request =
        StampRequest.newBuilder().setWanted(stamp.orElseThrow()).setPause(pause).build();
    return this.<FenceState>call((store, answer) -> store.stamp(request, answer));
  }

  @Override
  public CompletableFuture<List<ShardMark>> readMarks() {
    return mark(MarkRequest.getDefaultInstance());
  }

  @Override
  public CompletableFuture<List<ShardMark>> changeMarks(List<MarkChange> changes) {
    return mark(
        MarkRequest.newBuilder()
            .addAllChanges(changes)
            .setStamp(stamp.orElseThrow())
            .setPause(passedPause)
            .build());
  }

  /** A store of an older version keeps no marks, as if it were restored after each. */
  private CompletableFuture<List<ShardMark>> mark(MarkRequest request) {
    return this.<ShardMarks>call(forMarks, (store, answer) -> store.mark(request, answer))
        .thenApply(ShardMarks::getMarksList)
        .exceptionallyCompose(
            failure ->
                isUnimplemented(failure)
                    ? CompletableFuture.completedFuture(
                        request.getChangesList().stream().map(MarkChange::getNext).toList())
                    : CompletableFuture.failedFuture(failure));
  }

  @Override
  public void passPause(long pause) {
    passedPause = pause;
  }

  @Override
  public boolean isTable() {
    return false;
  }

  /** A store has no rights, mapping or settings that could be wrong. */
  @Override
  public CompletableFuture<List<Finding>> check() {
    Finding answers = Findings.good("connection", "The store at " + address + " answers.");
    Finding old =
        Findings.warning(
            "events", "The store takes no events, and would be down from its first. Upgrade it.");
    return applyWithEvents(WriteBatch.getDefaultInstance())
        .handle(
            (none, failure) ->
                failure != null && isUnimplemented(failure)
                    ? List.of(answers, old)
                    : List.of(answers))
        .thenCombine(apply(List.of()), (findings, none) -> findings)
        .exceptionally(
            failure ->
                List.of(
                    Findings.problem(
                        "connection",
                        "The store at "
                            + address
                            + " does not answer. Start it, or correct its address.")));
  }

  private static boolean isUnimplemented(Throwable failure) {
    return Status.Code.UNIMPLEMENTED == Status.fromThrowable(failure).getCode();
  }

  /** An entity that was never written has token 0. */
  public StoredEntity get(String entity) {
    return blockingStub().get(StoreGetRequest.newBuilder().setEntity(entity).build());
  }

  public StoreStats stats() {
    return blockingStub().stats(StoreStatsRequest.getDefaultInstance());
  }

  /** Visits every entity as of one moment, in key order. */
  public void scan(boolean withValues, Consumer<StoredEntity> visitor) {
    ScanRequest request = ScanRequest.newBuilder().setWithValues(withValues).build();
    readAll(
        StoreGrpc.newBlockingV2Stub(channel).scan(request),
        page -> page.getEntitiesList().forEach(visitor));
  }

  /** Visits every write applied so far but the first {@code from}, in the order applied. */
  public void history(long from, boolean withValues, Consumer<AppliedWrite> visitor) {
    HistoryRequest request =
        HistoryRequest.newBuilder().setFrom(from).setWithValues(withValues).build();
    readAll(
        StoreGrpc.newBlockingV2Stub(channel).history(request),
        page -> page.getWritesList().forEach(visitor));
  }

  /** Fails the calls in flight. */
  @Override
  public void close() {
    channels().forEach(ManagedChannel::shutdownNow);
  }

  private List<ManagedChannel> channels() {
    return List.of(channel, forMarks, forProbes);
  }

  private <T> CompletableFuture<T> call(BiConsumer<StoreGrpc.StoreStub, StreamObserver<T>> method) {
    return call(channel, method);
  }

  private <T> CompletableFuture<T> call(
      ManagedChannel way, BiConsumer<StoreGrpc.StoreStub, StreamObserver<T>> method) {
    CompletableFuture<T> answers = new CompletableFuture<>();
    StreamObserver<T> observer =
        new StreamObserver<>() {
          @Override
          public void onNext(T answer) {
            forgetFailures();
            answers.complete(answer);
          }

          @Override
          public void onError(Throwable failure) {
            if (Status.fromThrowable(failure).getCode() == Status.Code.DEADLINE_EXCEEDED) {
              // After a partition, TCP's own backoff can keep the old connection silent for long.
              way.enterIdle();
            }
            boolean isAnothers =
                Status.fromThrowable(failure).getCode() == Status.Code.FAILED_PRECONDITION;
            answers.completeExceptionally(isAnothers ? new NotStamped() : failure);
          }

          @Override
          public void onCompleted() {
            if (!answers.isDone()) {
              onError(Status.INTERNAL.withDescription("The store gave no answer").asException());
            }
          }
        };
    // Starting a call serialises it, which is too slow for the caller's thread.
    loop.execute(
        () ->
            method.accept(
                StoreGrpc.newStub(way).withDeadlineAfter(deadlineSeconds, SECONDS), observer));
    return answers;
  }

  /** The store has answered, so no call may fail at once for an earlier try at connecting. */
  private void forgetFailures() {
    for (ManagedChannel way : channels()) {
      if (way.getState(/* requestConnection= */ false) == ConnectivityState.TRANSIENT_FAILURE) {
        way.enterIdle();
      }
    }
  }

  /** gRPC would back off for up to two minutes, while the returned store's backlog grows. */
  private void watch(ManagedChannel way) {
    ConnectivityState state = way.getState(/* requestConnection= */ false);
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      loop.schedule(() -> reconnect(way), RECONNECT_MILLIS, MILLISECONDS);
    } else if (state != ConnectivityState.SHUTDOWN) {
      way.notifyWhenStateChanged(state, () -> watch(way));
    }
  }

  private void reconnect(ManagedChannel way) {
    way.resetConnectBackoff();
    watch(way);
  }

  private StoreGrpc.StoreBlockingStub blockingStub() {
    return StoreGrpc.newBlockingStub(channel).withDeadlineAfter(deadlineSeconds, SECONDS);
  }

  private static <T> void readAll(BlockingClientCall<?, T> call, Consumer<T> visitor) {
    try {
      T page;
      while ((page = call.read(STREAM_STALL_SECONDS, SECONDS)) != null) {
        visitor.accept(page);
      }
    } catch (StatusException e) {
      throw e.getStatus().asRuntimeException();
    } catch (TimeoutException e) {
      throw Status.DEADLINE_EXCEEDED
          .withDescription("The store sent nothing for " + STREAM_STALL_SECONDS + " s")
          .asRuntimeException();
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw Status.CANCELLED.withCause(e).asRuntimeException();
    } finally {
      call.cancel("The reader has finished", null);
    }
  }
}
