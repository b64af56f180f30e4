package io.fencepost.node.http;

import io.fencepost.protocol.Await;
import io.fencepost.protocol.Request;
import java.util.Optional;

/**
 * What one HTTP request asks for.
 *
 * @param onceSaved what a commit or patch then waits for. It lacks its version
 * @param deletion if present, the request is the lock with which that begins
 */
public record EntityCall(Request request, Optional<Await> onceSaved, Optional<Deletion> deletion) {
  static EntityCall of(Request.Builder request) {
    return new EntityCall(request.build(), Optional.empty(), Optional.empty());
  }
}
