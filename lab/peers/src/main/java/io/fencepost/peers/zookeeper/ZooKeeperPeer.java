package io.fencepost.peers.zookeeper;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.peer.PeerCallers;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.harness.workload.Workload;
import io.fencepost.peers.SessionCallers;
import io.fencepost.peers.Startup;
import io.fencepost.testbed.ServerProcess;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import org.apache.zookeeper.server.quorum.QuorumPeerMain;

/** An ensemble of three, run from this JVM's own class path. Clients talk to the leader alone. */
public final class ZooKeeperPeer implements Peer {
  private static final int USUAL_CONCURRENCY = 1_024;
  private static final int PROBE_MILLIS = 2_000;

  /** No snapshot falls within a run. Doing without worker pools saves handing over threads. */
  private static final String SETTINGS =
      """
      forceSync=yes
      tickTime=2000
      initLimit=30
      syncLimit=15
      admin.enableServer=false
      skipACL=yes
      digest.enabled=false
      snapCount=200000000
      snapSizeLimitInKb=-1
      globalOutstandingLimit=20000
      nio.numWorkerThreads=0
      commitProcessor.numWorkerThreads=0
      commitProcessor.maxCommitBatchSize=100
      commitProcessor.maxReadBatchSize=100
      """;

  @Override
  public String name() {
    return "zookeeper";
  }

  @Override
  public PeerServer serve(PeerPlace place) throws IOException {
    Files.createDirectory(place.data());
    Files.writeString(place.data().resolve("myid"), place.index() + 1 + "\n");
    Path settings = Files.writeString(place.data().resolve("zoo.cfg"), settings(place));
    return PeerServer.of(
        ServerProcess.start(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xms" + place.memoryMegabytes() + "m",
                "-Xmx" + place.memoryMegabytes() + "m",
                "-XX:+UseZGC",
                "-XX:+AlwaysPreTouch",
                "-XX:+UseTransparentHugePages",
                "-XX:+PerfDisableSharedMem",
                "-XX:+ExitOnOutOfMemoryError",
                "-Djute.maxbuffer=" + (16 << 20),
                "-Dorg.slf4j.simpleLogger.defaultLogLevel=warn",
                "-cp",
                System.getProperty("java.class.path"),
                QuorumPeerMain.class.getName(),
                settings.toString()),
            place.log(),
            "KILL"));
  }

  @Override
  public PeerCallers connect(List<HostAndPort> servers, Workload workload, Admission admission) {
    HostAndPort leader = Startup.await("a leader among " + servers, () -> leader(servers));
    return new SessionCallers(
        new ZooKeeperSession(leader, workload), admission.orConcurrency(USUAL_CONCURRENCY));
  }

  private static String settings(PeerPlace place) {
    StringBuilder text = new StringBuilder(SETTINGS);
    text.append("dataDir=%s%n".formatted(place.data()));
    text.append("clientPortAddress=%s%n".formatted(place.self().getHost()));
    text.append("clientPort=%d%n".formatted(place.self().getPort()));
    for (int i = 0; i < place.servers().size(); i++) {
      HostAndPort server = place.servers().get(i);
      text.append(
          "server.%d=%s:%d:%d%n"
              .formatted(i + 1, server.getHost(), server.getPort() + 1, server.getPort() + 2));
    }
    return text.toString();
  }

  /** Empty until the others follow it. */
  private static Optional<HostAndPort> leader(List<HostAndPort> servers) {
    List<String> states = servers.stream().map(ZooKeeperPeer::state).toList();
    if (!states.stream().allMatch(state -> state.contains("Mode: "))) {
      return Optional.empty();
    }
    return servers.stream()
        .filter(server -> states.get(servers.indexOf(server)).contains("Mode: leader"))
        .findFirst();
  }

  private static String state(HostAndPort server) {
    try (Socket socket = new Socket()) {
      socket.connect(new InetSocketAddress(server.getHost(), server.getPort()), PROBE_MILLIS);
      socket.setSoTimeout(PROBE_MILLIS);
      socket.getOutputStream().write("srvr".getBytes(US_ASCII));
      return new String(socket.getInputStream().readAllBytes(), US_ASCII);
    } catch (IOException notUpYet) {
      return "";
    }
  }
}
