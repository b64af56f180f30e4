package io.fencepost.node.api;

import io.fencepost.core.port.OtherShards;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeGrpc;
import io.fencepost.protocol.MergeReply;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;

/** Passes another node's courier on to the shard whose updates it wants to merge with its own. */
final class MergeService extends MergeGrpc.MergeImplBase {
  private final Host host;

  MergeService(Host host) {
    this.host = host;
  }

  @Override
  public void call(MergeCall call, StreamObserver<MergeReply> observer) {
    AdminService.reply(
        observer,
        host.router()
            .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException)
            .shards()
            .merge(call)
            .completeOnTimeout(
                MergeReply.getDefaultInstance(), OtherShards.CALL_MILLIS, TimeUnit.MILLISECONDS));
  }
}
