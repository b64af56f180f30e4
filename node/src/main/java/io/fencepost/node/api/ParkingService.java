package io.fencepost.node.api;

import io.fencepost.protocol.ListParkedRequest;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.ParkingGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** Lists parked and given-up updates with the database's own words, which status leaves out. */
final class ParkingService extends ParkingGrpc.ParkingImplBase {
  private static final Status NOT_LEADER =
      Status.UNAVAILABLE.withDescription("This node does not lead that shard.");

  private final Host host;

  ParkingService(Host host) {
    this.host = host;
  }

  @Override
  public void listParked(ListParkedRequest request, StreamObserver<ParkedPage> observer) {
    AdminService.reply(
        observer,
        host.router()
            .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException)
            .shards()
            .listParked(request)
            .thenApply(page -> page.orElseThrow(NOT_LEADER::asRuntimeException)));
  }
}
