package io.fencepost.node.placement;

import io.fencepost.protocol.HeldRows;
import io.fencepost.protocol.ReadRowsRequest;
import io.fencepost.protocol.StoreGrpc;
import io.grpc.Server;
import io.grpc.netty.shaded.io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetSocketAddress;

/** An empty store that answers reads, as a reboot and an override need, and takes nothing. */
final class ReadOnlyStore extends StoreGrpc.StoreImplBase {
  static Server start(int port) throws IOException {
    return NettyServerBuilder.forAddress(new InetSocketAddress("127.0.0.1", port))
        .addService(new ReadOnlyStore())
        .build()
        .start();
  }

  @Override
  public void read(ReadRowsRequest request, StreamObserver<HeldRows> caller) {
    HeldRows.Builder rows = HeldRows.newBuilder();
    request.getEntitiesList().forEach(entity -> rows.addRowsBuilder().setEntity(entity));
    caller.onNext(rows.build());
    caller.onCompleted();
  }
}
