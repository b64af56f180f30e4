package io.fencepost.node.transport;

import io.fencepost.raft.NodeId;
import java.security.GeneralSecurityException;
import javax.net.ssl.SSLException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Tells the operator why a peer cannot be reached: once for each outage, and not for each try. */
final class Outages {
  private static final Logger LOG = LoggerFactory.getLogger(Outages.class);

  private final NodeId peer;
  private boolean wasReached;
  private boolean toldOfLoss;
  private boolean toldOfRefusal;

  Outages(NodeId peer) {
    this.peer = peer;
  }

  void reached(String address) {
    if (toldOfLoss || toldOfRefusal) {
      LOG.info("The replication connection to {} is back", address);
    }
    wasReached = true;
    toldOfLoss = false;
    toldOfRefusal = false;
  }

  /** That a peer has yet to start is no news. */
  void failed(String address, Throwable why) {
    boolean byTls = why instanceof SSLException || why instanceof GeneralSecurityException;
    if (byTls && !toldOfRefusal) {
      toldOfRefusal = true;
      LOG.warn("TLS with the replica at {} failed: {}", address, why.getMessage());
    } else if (why instanceof IllegalArgumentException && !toldOfRefusal) {
      toldOfRefusal = true;
      LOG.warn("Cannot replicate with {} at {}: {}", peer, address, why.getMessage());
    } else if (wasReached && !toldOfLoss) {
      toldOfLoss = true;
      LOG.warn("Lost the replication connection to {}, and will keep trying", address);
    }
  }
}
