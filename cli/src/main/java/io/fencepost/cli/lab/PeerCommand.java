package io.fencepost.cli.lab;

import com.google.common.net.HostAndPort;
import io.fencepost.harness.peer.Peer;
import io.fencepost.harness.peer.PeerPlace;
import io.fencepost.harness.peer.PeerServer;
import io.fencepost.harness.peer.PeerServers;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;

@Command(
    name = "peer",
    description = "Runs the servers of another system, for 'bench --peer' on separate machines.",
    subcommands = PeerCommand.Serve.class)
final class PeerCommand {
  /** Throws unless they are the addresses of a peer's servers. */
  static List<HostAndPort> servers(List<String> addresses) {
    List<HostAndPort> servers = addresses.stream().map(HostAndPort::fromString).toList();
    if (servers.size() != Peer.SERVERS || !servers.stream().allMatch(HostAndPort::hasPort)) {
      throw new IllegalArgumentException(
          "a peer's --nodes are three of HOST:PORT, not " + addresses);
    }
    return servers;
  }

  @Command(
      name = "serve",
      description =
          "Runs one of a peer's three servers until it is stopped. It asks for no password.",
      footer = {
        "",
        "Example, on machines a, b and c, with --index 0, 1 and 2:",
        "  fencepost peer serve postgres --index 0 --nodes a:7400,b:7400,c:7400 --dir /var/tmp/peer"
      })
  static final class Serve implements Callable<Integer> {
    @Spec CommandSpec command;

    @Parameters(paramLabel = "PEER", description = "postgres, zookeeper or etcd.")
    String name;

    @Option(
        names = "--nodes",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description =
            "All three, in the same order everywhere. Each may use the next two ports too.")
    List<String> nodes;

    @Option(
        names = "--index",
        required = true,
        paramLabel = "I",
        description = "Which of them this is, from 0. PostgreSQL's primary is 0.")
    int index;

    @Option(
        names = "--dir",
        required = true,
        paramLabel = "D",
        description = "For its data and log.")
    Path folder;

    @Option(
        names = "--writes",
        paramLabel = "N",
        description = "About how many to expect, which sizes its memory and log. Default: 5000000.")
    long expectedWrites = 5_000_000;

    @Override
    public Integer call() throws IOException {
      if (index < 0 || index >= Peer.SERVERS) {
        throw new ParameterException(command.commandLine(), "--index takes 0, 1 or 2");
      }
      PeerPlace place =
          new PeerPlace(index, servers(nodes), Files.createDirectories(folder), expectedWrites);
      if (Files.exists(place.data())) {
        throw new IOException(
            place.data() + " is left from before; delete it, or name another --dir");
      }
      PeerServers servers = new PeerServers();
      Runtime.getRuntime().addShutdownHook(new Thread(servers::close, "stop-peer"));
      PeerServer server = servers.start(Peer.named(name), place);
      command
          .commandLine()
          .getOut()
          .printf("Started %s at %s. Its log is %s%n", name, place.self(), place.log());
      server.process().onExit().join();
      throw new IOException("the server has ended; see " + place.log());
    }
  }
}
