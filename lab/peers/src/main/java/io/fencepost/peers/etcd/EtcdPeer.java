package io.fencepost.peers.etcd;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.harness.workload.Workload;
import io.fencepost.peers.SessionCallers;
import io.fencepost.peers.Startup;
import io.fencepost.peers.etcd.api.StatusResponse;
import io.fencepost.testbed.Programs;
import io.fencepost.testbed.ServerProcess;
import java.io.IOException;
import java.net.InetAddress;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** A cluster of three members. Clients talk to the leader alone. */
public final class EtcdPeer implements Peer {
  private static final int USUAL_CONCURRENCY = 512;

  @Override
  public String name() {
    return "etcd";
  }

  @Override
  public PeerServer serve(PeerPlace place) throws IOException {
    HostAndPort self = place.self();
    // It listens on addresses only, never on names.
    HostAndPort listening =
        HostAndPort.fromParts(
            InetAddress.getByName(self.getHost()).getHostAddress(), self.getPort());
    String members =
        IntStream.range(0, place.servers().size())
            .mapToObj(i -> "member" + i + "=" + memberUrl(place.servers().get(i)))
            .collect(Collectors.joining(","));
    return PeerServer.of(
        ServerProcess.start(
            List.of(
                "env",
                "GOGC=400",
                Programs.find("etcd", List.of(), "etcd-server").toString(),
                "--name=member" + place.index(),
                "--data-dir=" + place.data(),
                "--listen-client-urls=http://" + listening,
                "--advertise-client-urls=http://" + self,
                "--listen-peer-urls=" + memberUrl(listening),
                "--initial-advertise-peer-urls=" + memberUrl(self),
                "--initial-cluster=" + members,
                "--logger=zap",
                "--log-level=error",
                "--experimental-backend-bbolt-freelist-type=map",
                "--quota-backend-bytes=" + (8L << 30),
                "--max-request-bytes=" + (16 << 20)),
            place.log(),
            "KILL"));
  }

  @Override
  public PeerCallers connect(List<HostAndPort> servers, Workload workload, Admission admission) {
    HostAndPort leader = Startup.await("a leader among " + servers, () -> leader(servers));
    return new SessionCallers(
        new EtcdSession(leader, workload), admission.orConcurrency(USUAL_CONCURRENCY));
  }

  private static String memberUrl(HostAndPort server) {
    return "http://" + HostAndPort.fromParts(server.getHost(), server.getPort() + 1);
  }

  /** Empty until every member has one. */
  private static Optional<HostAndPort> leader(List<HostAndPort> servers) {
    Optional<HostAndPort> leader = Optional.empty();
    for (HostAndPort server : servers) {
      StatusResponse status = Link.status(server);
      if (status.getLeader() == 0) {
        return Optional.empty();
      }
      if (status.getLeader() == status.getHeader().getMemberId()) {
        leader = Optional.of(server);
      }
    }
    return leader;
  }
}
