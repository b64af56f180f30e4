package io.fencepost.node.api;

import io.fencepost.node.kept.KeptFiles;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.KeptGrpc;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.StandingsReport;
import io.fencepost.protocol.StandingsRequest;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.CompletableFuture;

/** Gives another node the updates that this one keeps. */
final class KeptService extends KeptGrpc.KeptImplBase {
  private final Host host;

  KeptService(Host host) {
    this.host = host;
  }

  @Override
  public void listBlocks(ListBlocksRequest request, StreamObserver<BlockPage> observer) {
    AdminService.reply(observer, files().list(request));
  }

  @Override
  public void readBlocks(ReadBlocksRequest request, StreamObserver<BlockContents> observer) {
    AdminService.reply(observer, files().read(request));
  }

  @Override
  public void tellStandings(StandingsRequest request, StreamObserver<StandingsReport> observer) {
    AdminService.reply(observer, CompletableFuture.completedFuture(files().standings()));
  }

  private KeptFiles files() {
    return host.router()
        .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException)
        .shards()
        .keptFiles();
  }
}
