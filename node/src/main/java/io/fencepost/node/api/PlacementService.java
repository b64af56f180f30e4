package io.fencepost.node.api;

import io.fencepost.node.placement.Placement;
import io.fencepost.protocol.DescribePlacementRequest;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementGrpc;
import io.fencepost.protocol.PlacementView;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** Operators' wishes about nodes and shards. */
final class PlacementService extends PlacementGrpc.PlacementImplBase {
  private final Host host;

  PlacementService(Host host) {
    this.host = host;
  }

  @Override
  public void change(PlacementChange change, StreamObserver<PlacementView> observer) {
    AdminService.reply(observer, placement().change(change));
  }

  @Override
  public void describe(DescribePlacementRequest request, StreamObserver<PlacementView> observer) {
    AdminService.reply(observer, placement().describe(request));
  }

  private Placement placement() {
    return host.placement()
        .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException);
  }
}
