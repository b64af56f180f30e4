package io.fencepost.harness.sim;

import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.function.Consumer;

/**
 * One copy of a request, and how things stood when it reached a node.
 *
 * @param order its place among all arrivals
 * @param knownVersion the entity's highest version that any caller had been told of
 * @param knownToken the highest token of any entity that any caller had been told of
 */
record Exchange(
    Request request,
    Node node,
    int life,
    int reign,
    long order,
    long arrivedMicros,
    long logMillis,
    long knownVersion,
    long knownToken,
    Consumer<Response> onResponse) {

  String entity() {
    return request.getEntity();
  }

  boolean isWrite() {
    return request.hasCommit() || request.hasPatch();
  }
}
