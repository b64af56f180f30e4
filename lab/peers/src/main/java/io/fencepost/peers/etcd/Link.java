package io.fencepost.peers.etcd;

import com.google.common.net.HostAndPort;
import com.google.protobuf.ByteString;
import io.fencepost.peers.etcd.api.KVGrpc;
import io.fencepost.peers.etcd.api.LeaseGrantRequest;
import io.fencepost.peers.etcd.api.LeaseGrantResponse;
import io.fencepost.peers.etcd.api.LeaseGrpc;
import io.fencepost.peers.etcd.api.MaintenanceGrpc;
import io.fencepost.peers.etcd.api.RangeRequest;
import io.fencepost.peers.etcd.api.RangeResponse;
import io.fencepost.peers.etcd.api.StatusRequest;
import io.fencepost.peers.etcd.api.StatusResponse;
import io.fencepost.peers.etcd.api.TxnRequest;
import io.fencepost.peers.etcd.api.TxnResponse;
import io.fencepost.peers.etcd.api.WatchCancelRequest;
import io.fencepost.peers.etcd.api.WatchCreateRequest;
import io.fencepost.peers.etcd.api.WatchGrpc;
import io.fencepost.peers.etcd.api.WatchRequest;
import io.fencepost.peers.etcd.api.WatchResponse;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** One connection to a member, with its lease and its stream of watches. Any thread may use it. */
final class Link implements AutoCloseable {
  private static final Duration PROBE_LIMIT = Duration.ofSeconds(2);

  /** Outlasts any run, so that etcd is spared the renewals. */
  private static final Duration LEASE = Duration.ofDays(1);

  private record Watch(ByteString key, CompletableFuture<Void> gone) {}

  private final ManagedChannel channel;
  private final KVGrpc.KVStub store;
  private final LeaseGrantResponse lease;
  private final StreamObserver<WatchRequest> watchRequests;
  private final Map<Long, Watch> watches = new ConcurrentHashMap<>();
  private final AtomicLong lastWatchId = new AtomicLong();

  Link(HostAndPort member) {
    this.channel = open(member);
    this.store = KVGrpc.newStub(channel);
    this.lease =
        LeaseGrpc.newBlockingStub(channel)
            .leaseGrant(LeaseGrantRequest.newBuilder().setTtl(LEASE.toSeconds()).build());
    this.watchRequests =
        WatchGrpc.newStub(channel).watch(observer(this::watched, this::failWatches));
  }

  /** Names no leader if the member does not answer. */
  static StatusResponse status(HostAndPort member) {
    ManagedChannel channel = open(member);
    try {
      return MaintenanceGrpc.newBlockingStub(channel)
          .withDeadlineAfter(PROBE_LIMIT)
          .status(StatusRequest.getDefaultInstance());
    } catch (StatusRuntimeException notUpYet) {
      return StatusResponse.getDefaultInstance();
    } finally {
      channel.shutdownNow();
    }
  }

  LeaseGrantResponse lease() {
    return lease;
  }

  /** Linearizable. */
  CompletableFuture<RangeResponse> range(RangeRequest.Builder request) {
    CompletableFuture<RangeResponse> answer = new CompletableFuture<>();
    store.range(request.build(), observer(answer::complete, answer::completeExceptionally));
    return answer;
  }

  CompletableFuture<TxnResponse> transact(TxnRequest.Builder request) {
    CompletableFuture<TxnResponse> answer = new CompletableFuture<>();
    store.txn(request.build(), observer(answer::complete, answer::completeExceptionally));
    return answer;
  }

  /** Watches from now and then looks, since a watch from the past waits for a loop of 100 ms. */
  CompletableFuture<Void> deletionOf(ByteString key) {
    long id = lastWatchId.incrementAndGet();
    Watch watch = new Watch(key, new CompletableFuture<>());
    watches.put(id, watch);
    send(
        WatchRequest.newBuilder()
            .setCreateRequest(
                WatchCreateRequest.newBuilder()
                    .setKey(key)
                    .setWatchId(id)
                    .addFilters(WatchCreateRequest.FilterType.NOPUT)));
    return watch.gone();
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }

  private void watched(WatchResponse response) {
    long id = response.getWatchId();
    Watch watch = watches.get(id);
    if (response.getEventsCount() > 0) {
      finish(id);
    } else if (response.getCreated() && watch != null) {
      var unused =
          range(RangeRequest.newBuilder().setKey(watch.key()))
              .whenComplete(
                  (found, failure) -> {
                    if (failure != null) {
                      watch.gone().completeExceptionally(failure);
                    }
                    if (failure != null || found.getKvsCount() == 0) {
                      finish(id);
                    }
                  });
    }
  }

  private void finish(long id) {
    Watch watch = watches.remove(id);
    if (watch != null) {
      watch.gone().complete(null);
      send(
          WatchRequest.newBuilder()
              .setCancelRequest(WatchCancelRequest.newBuilder().setWatchId(id)));
    }
  }

  private void failWatches(Throwable failure) {
    watches.values().forEach(watch -> watch.gone().completeExceptionally(failure));
  }

  private synchronized void send(WatchRequest.Builder request) {
    watchRequests.onNext(request.build());
  }

  private static ManagedChannel open(HostAndPort member) {
    return Grpc.newChannelBuilderForAddress(
            member.getHost(), member.getPort(), InsecureChannelCredentials.create())
        .directExecutor()
        .disableRetry()
        .maxInboundMessageSize(Integer.MAX_VALUE)
        .build();
  }

  private static <T> StreamObserver<T> observer(
      Consumer<T> onAnswer, Consumer<Throwable> onFailure) {
    return new StreamObserver<>() {
      @Override
      public void onNext(T answer) {
        onAnswer.accept(answer);
      }

      @Override
      public void onError(Throwable failure) {
        onFailure.accept(failure);
      }

      @Override
      public void onCompleted() {}
    };
  }
}
