package io.fencepost.node.api;

import com.google.common.base.Throwables;
import io.fencepost.core.base.Failures;
import io.fencepost.protocol.TrailGrpc;
import io.fencepost.protocol.TrailPage;
import io.fencepost.protocol.TrailRequest;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.StreamObserver;

/** Reads the history database for an operator, who need not have its password. */
final class TrailService extends TrailGrpc.TrailImplBase {
  private final Host host;

  TrailService(Host host) {
    this.host = host;
  }

  @Override
  public void read(TrailRequest request, StreamObserver<TrailPage> observer) {
    AdminService.reply(
        observer,
        host.router()
            .orElseThrow(() -> unavailable(Host.NOT_A_MEMBER))
            .shards()
            .targetIfListed(request.getDatabase())
            .orElseThrow(() -> unavailable(Failures.OTHER_DESCRIPTION))
            .history(request.getEntity(), request.getAfterToken())
            .exceptionally(
                failure -> {
                  throw unavailable(String.valueOf(Throwables.getRootCause(failure).getMessage()));
                }));
  }

  private static StatusRuntimeException unavailable(String why) {
    return Status.UNAVAILABLE.withDescription(why).asRuntimeException();
  }
}
