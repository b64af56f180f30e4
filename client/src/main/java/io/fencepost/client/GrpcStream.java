package io.fencepost.client;

import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.CoordinatorGrpc;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.TimeUnit;

/**
 * An Exchange stream on a gRPC channel of its own. The channel ends with the stream, so gRPC's
 * reconnection backoff, which grows to two minutes, never comes into play.
 */
final class GrpcStream implements Transport.Stream {
  private static final long DESCRIBE_TIMEOUT_SECONDS = 5;
  private static final long FLUSH_NANOS = TimeUnit.MILLISECONDS.toNanos(200);
  private static final int WINDOW_BYTES = 4 << 20;
  private static final int RESPONSES_PER_CREDIT = 1 << 20;

  private final Loop loop;
  private final Transport.Listener listener;
  private final ManagedChannel channel;
  private final ClientCall<Request, Response> exchange;
  private int responsesSinceCredit;
  private boolean describing;
  private boolean closed;

  GrpcStream(NettyLoop loop, String address, Transport.Listener listener) {
    this.loop = loop;
    this.listener = listener;
    // gRPC must send no copy of its own accord: outcomes are decided by counting copies.
    channel =
        loop.channelTo(address)
            .usePlaintext()
            .disableRetry()
            .disableServiceConfigLookUp()
            .flowControlWindow(WINDOW_BYTES)
            .maxInboundMessageSize(Limits.MAX_MESSAGE_BYTES)
            .build();
    exchange = channel.newCall(CoordinatorGrpc.getExchangeMethod(), CallOptions.DEFAULT);
    exchange.start(new Responses(), new Metadata());
    exchange.request(2 * RESPONSES_PER_CREDIT);
  }

  @Override
  public void send(Request request) {
    exchange.sendMessage(request);
  }

  @Override
  public void describe() {
    if (describing) {
      return;
    }
    describing = true;
    ClientCall<DescribeRequest, ClusterMap> call =
        channel.newCall(
            CoordinatorGrpc.getDescribeMethod(),
            CallOptions.DEFAULT.withDeadlineAfter(DESCRIBE_TIMEOUT_SECONDS, TimeUnit.SECONDS));
    call.start(new Description(), new Metadata());
    call.request(1);
    call.sendMessage(DescribeRequest.getDefaultInstance());
    call.halfClose();
  }

  @Override
  public void close() {
    closed = true;
    // A release that was sent just now should still leave.
    exchange.halfClose();
    channel.shutdown();
    loop.schedule(FLUSH_NANOS, channel::shutdownNow);
  }

  private void receive(Response response) {
    if (closed) {
      return;
    }
    if (++responsesSinceCredit == RESPONSES_PER_CREDIT) {
      responsesSinceCredit = 0;
      exchange.request(RESPONSES_PER_CREDIT);
    }
    listener.received(response);
  }

  private void described(ClusterMap map) {
    describing = false;
    if (!closed) {
      listener.described(map);
    }
  }

  private void broken(Status status) {
    if (!closed) {
      Throwable cause = status.getCause();
      String why = cause != null ? cause.getMessage() : status.getDescription();
      listener.broken(status.getCode() + (why == null ? "" : ", " + why));
    }
  }

  private final class Responses extends ClientCall.Listener<Response> {
    @Override
    public void onMessage(Response response) {
      // While a channel is still connecting, gRPC may call from a thread of its own.
      if (loop.isCurrentThread()) {
        receive(response);
      } else {
        loop.execute(() -> receive(response));
      }
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      loop.execute(() -> broken(status));
    }
  }

  private final class Description extends ClientCall.Listener<ClusterMap> {
    @Override
    public void onMessage(ClusterMap map) {
      loop.execute(() -> described(map));
    }

    @Override
    public void onClose(Status status, Metadata trailers) {
      if (!status.isOk()) {
        loop.execute(() -> broken(status));
      }
    }
  }
}
