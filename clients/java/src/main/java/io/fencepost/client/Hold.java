package io.fencepost.client;

import java.util.List;

/** Where calls wait until a node, or the way to it, has room for them. A call is in one at most. */
interface Hold {
  void remove(RetryingRequest call);

  List<RetryingRequest> held();
}
