package io.fencepost.node.api;

import com.linecorp.armeria.server.ServiceRequestContext;
import io.fencepost.node.placement.AccessChanges;
import io.fencepost.node.placement.Placement;
import io.fencepost.protocol.AccessChange;
import io.fencepost.protocol.DescribePlacementRequest;
import io.fencepost.protocol.PlacementChange;
import io.fencepost.protocol.PlacementGrpc;
import io.fencepost.protocol.PlacementView;
import io.fencepost.protocol.Sender;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;

/** Operators' wishes about nodes, shards, databases and rights. */
final class PlacementService extends PlacementGrpc.PlacementImplBase {
  private final Host host;
  private final Guests guests;

  PlacementService(Host host, Guests guests) {
    this.guests = guests;
    this.host = host;
  }

  @Override
  public void change(PlacementChange change, StreamObserver<PlacementView> observer) {
    AdminService.reply(observer, placement().change(change.hasAccess() ? signed(change) : change));
  }

  @Override
  public void describe(DescribePlacementRequest request, StreamObserver<PlacementView> observer) {
    AdminService.reply(observer, placement().describe(request));
  }

  /** Placement must know who asks, so that it leaves that operator's own rights alone. */
  private PlacementChange signed(PlacementChange change) {
    AccessChange.Builder wish = change.getAccess().toBuilder();
    if (AccessChanges.limits(wish.getKind())
        && guests.isNameOfNode(wish.getName())
        && !wish.getSharedWithNode()) {
      throw Status.FAILED_PRECONDITION
          .withDescription(
              "A node's certificate has that name, and a node keeps every right. If its key is lost, change the CA. If an application or operator has the same name, add --shared-with-node.")
          .asRuntimeException();
    }
    Sender sender = Senders.of(ServiceRequestContext.current());
    if (sender == null) {
      wish.clearSender();
    } else if (!Senders.isNode(sender) || !wish.hasSender()) {
      wish.setSender(sender);
    }
    return change.toBuilder().setAccess(wish).build();
  }

  private Placement placement() {
    return host.placement()
        .orElseThrow(Status.UNAVAILABLE.withDescription(Host.NOT_A_MEMBER)::asRuntimeException);
  }
}
