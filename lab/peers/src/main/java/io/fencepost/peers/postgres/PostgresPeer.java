package io.fencepost.peers.postgres;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import io.fencepost.peers.SessionCallers;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;

/** A primary and two standbys, one of which has synced each commit before its lock is let go. */
public final class PostgresPeer implements Peer {
  static final int MOST_CONNECTIONS = 512;

  private static final int CONNECTIONS_ON_ONE_MACHINE = 128;

  /** Each is busy for longer when its round trips cross a network. */
  private static final int CONNECTIONS_ACROSS_MACHINES = 256;

  @Override
  public String name() {
    return "postgres";
  }

  @Override
  public PeerServer serve(PeerPlace place) throws IOException {
    return new PostgresSetup(place).start();
  }

  @Override
  public PeerCallers connect(List<HostAndPort> servers, Workload workload, Admission asked) {
    if (asked.concurrency() > MOST_CONNECTIONS) {
      throw new IllegalArgumentException(
          "postgres takes a concurrency of at most " + MOST_CONNECTIONS);
    }
    boolean isOneMachine = servers.stream().map(HostAndPort::getHost).distinct().count() == 1;
    int usual = isOneMachine ? CONNECTIONS_ON_ONE_MACHINE : CONNECTIONS_ACROSS_MACHINES;
    Admission admission = asked.orConcurrency(usual);
    try {
      Schema.reset(servers);
      var session =
          new PostgresSession(servers.get(0), new Draws(workload), admission.concurrency());
      return new SessionCallers(session, admission, () -> Schema.checkpoint(servers));
    } catch (SQLException e) {
      throw new IllegalStateException("cannot prepare PostgreSQL: " + e.getMessage(), e);
    }
  }
}
