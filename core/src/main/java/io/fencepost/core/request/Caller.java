package io.fencepost.core.request;

import io.fencepost.protocol.Response;

/** Whoever sent a request: one stream, or one single call. A shard calls it on its own thread. */
public interface Caller {
  /** Must neither block nor throw. */
  void answer(Response response);

  /** Whether answers can no longer reach it. A waiter that has gone is dropped, not granted. */
  boolean isGone();

  /** Names it in status, for instance by its address. */
  String name();
}
