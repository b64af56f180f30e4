package io.fencepost.node.routing;

import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardLeader;

/** Tells a caller who is turned away where to go, also if this node has no replica of the shard. */
record Hinted(Caller caller, String entity, Directory directory) implements Caller {
  @Override
  public void answer(Response response) {
    Failure failure = response.getFailure();
    if (failure.getCode() == Code.NOT_LEADER) {
      ShardLeader hint = directory.view().newer(failure.getLeader(), KeyHash.of(entity));
      caller.answer(response.toBuilder().setFailure(failure.toBuilder().setLeader(hint)).build());
    } else {
      caller.answer(response);
    }
  }

  @Override
  public boolean isGone() {
    return caller.isGone();
  }

  @Override
  public String name() {
    return caller.name();
  }
}
