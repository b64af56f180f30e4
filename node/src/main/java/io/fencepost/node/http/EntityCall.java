package io.fencepost.node.http;

import io.fencepost.protocol.Await;
import io.fencepost.protocol.Request;
import java.util.Optional;

/**
 * What one HTTP request asks for.
 *
 * @param onceSaved what a commit or patch then waits for. It lacks its version
 */
public record EntityCall(Request request, Optional<Await> onceSaved) {
  static EntityCall of(Request.Builder request) {
    return new EntityCall(request.build(), Optional.empty());
  }
}
