package io.fencepost.node.api;

import io.fencepost.node.compare.Leader;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.ListingGrpc;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;

/** A leader's side of {@link EntityList}. */
final class ListingService extends ListingGrpc.ListingImplBase {
  /** A scan takes one of the threads that also read backlogs. */
  private static final int MOST_SCANS = 2;

  private static final long LONGEST_SECONDS = 5;
  private static final Status NOT_LEADER =
      Status.UNAVAILABLE.withDescription("This node does not serve those keys.");

  private final Host host;
  private final Semaphore scans = new Semaphore(MOST_SCANS);

  ListingService(Host host) {
    this.host = host;
  }

  @Override
  public void page(ListKeysRequest request, StreamObserver<KeysPage> observer) {
    Leader leader =
        host.router()
            .flatMap(router -> router.shards().leaderOf(request.getFrom().getHash()))
            .orElseThrow(NOT_LEADER::asRuntimeException);
    if (!scans.tryAcquire()) {
      throw Status.RESOURCE_EXHAUSTED.asRuntimeException();
    }
    AdminService.reply(
        observer,
        leader
            .listKeys(request)
            .orTimeout(LONGEST_SECONDS, TimeUnit.SECONDS)
            .handle(
                (page, failure) -> {
                  scans.release();
                  if (failure != null) {
                    throw NOT_LEADER.asRuntimeException();
                  }
                  return page;
                }));
  }
}
