package io.fencepost.node.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.backup.FollowedBackups;
import io.fencepost.node.erasure.Erasures;
import io.fencepost.protocol.ErasureGrpc;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.SweepReport;
import io.fencepost.protocol.SweepRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;

/** What {@code fencepost erase} asks of this node. */
final class ErasureService extends ErasureGrpc.ErasureImplBase {
  private final Host host;

  ErasureService(Host host) {
    this.host = host;
  }

  @Override
  public void sweep(SweepRequest request, StreamObserver<SweepReport> observer) {
    if (request.getVersionsCount() == 0 || request.getVersionsCount() > Limits.MAX_ERASED) {
      throw Status.INVALID_ARGUMENT
          .withDescription("Name from 1 to %d entities.".formatted(Limits.MAX_ERASED))
          .asRuntimeException();
    }
    Erasures erasures =
        host.router()
            .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException)
            .shards()
            .erasures();
    AdminService.reply(
        observer,
        CompletableFuture.supplyAsync(
            () -> sweep(request, erasures),
            ServiceRequestContext.current().blockingTaskExecutor()));
  }

  private SweepReport sweep(SweepRequest request, Erasures erasures) {
    FollowedBackups followed = host.backups().followed();
    try {
      followed.forget(request.getForgottenBackupsList());
      SweepReport report = erasures.sweep(request.getVersionsMap());
      return report.toBuilder().addAllBackups(followed.all()).build();
    } catch (IOException | InterruptedException failed) {
      throw Status.UNAVAILABLE.withDescription(failed.toString()).asRuntimeException();
    }
  }
}
