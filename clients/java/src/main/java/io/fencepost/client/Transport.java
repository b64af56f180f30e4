package io.fencepost.client;

import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.DescribeRequest;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import org.jspecify.annotations.Nullable;

/** The network, as the client's logic sees it. */
interface Transport {
  /** Why a stream broke, if no error said so. */
  String SILENT = "it has gone silent";

  /**
   * Makes one attempt to connect. The listener is called on the loop, never from within a call.
   *
   * @param beyond another member, to which the node at that address is to pass the connection on
   */
  Stream open(String address, @Nullable String beyond, Listener listener);

  /** One connection. It breaks if the node owes an answer and gives no sign of life. */
  interface Stream {
    void send(Request request);

    /** Asks for the node's map. */
    void describe(DescribeRequest request);

    /** The listener hears nothing more. */
    void close();
  }

  interface Listener {
    /** How many times longer than usual the stream may be silent before its first answer. */
    int patience();

    /** Also unasked, when the cluster's members have changed. */
    void described(ClusterMap map);

    void received(Response response);

    void broken(String reason);
  }
}
