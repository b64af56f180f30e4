package io.fencepost.harness.peer;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.workload.Workload;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;

/**
 * Another system that could do Fencepost's job, for the benchmark to compare with. The {@code
 * peers} module has them, so that their libraries stay off a node's class path.
 */
public interface Peer {
  int SERVERS = 3;

  /**
   * How operations are let through to the servers.
   *
   * @param concurrency the most to have there at once, or 0 for what suits the peer
   * @param patience the longest that one waits its turn, unless its own timeout is shorter
   */
  record Admission(int concurrency, Duration patience) {
    public Admission orConcurrency(int usual) {
      return concurrency == 0 ? new Admission(usual, patience) : this;
    }
  }

  static Peer named(String name) {
    List<Peer> peers =
        ServiceLoader.load(Peer.class).stream().map(ServiceLoader.Provider::get).toList();
    if (peers.isEmpty()) {
      throw new IllegalStateException("no peer is on the class path; run this through ./fencepost");
    }
    List<String> names = peers.stream().map(Peer::name).toList();
    if (!names.contains(name)) {
      throw new IllegalArgumentException("there is no peer " + name + "; choose from " + names);
    }
    return peers.get(names.indexOf(name));
  }

  String name();

  /** Starts a new server. It may wait for those of a lower index to have started. */
  PeerServer serve(PeerPlace place) throws IOException;

  /** Waits until the servers are all up, and prepares them for a run that starts from no data. */
  PeerCallers connect(List<HostAndPort> servers, Workload workload, Admission admission);
}
