package io.fencepost.cli;

import com.google.common.net.HostAndPort;
import io.fencepost.node.MustStartAnew;
import io.fencepost.node.Node;
import io.fencepost.node.NodeConfig;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.cores.CoreSet;
import io.fencepost.node.cores.Pinning;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
    name = "node",
    description = {
      "Runs one coordinator node in the foreground.",
      "On SIGTERM it hands its shards to other nodes, and then stops.",
      "It also stops once it has been removed from its cluster."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  $ cat node-1.json",
      "  {\"name\": \"node-1\", \"data\": \"/var/lib/fencepost\",",
      "   \"address\": \"host-a:7400\", \"replication_address\": \"host-a:7401\",",
      "   \"peers\": [\"host-b:7400\", \"host-c:7400\"], \"tls\": \"/etc/fencepost/tls\"}",
      "  $ fencepost node --config node-1.json",
      "  $ fencepost node --address host-a:7400 --peers host-b:7400,host-c:7400 --data node --tls tls"
    })
final class NodeCommand implements Runnable {
  @ArgGroup(multiplicity = "1")
  private Source source;

  static final class Source {
    @Option(names = "--config", paramLabel = "FILE", description = "See docs/configuration.md.")
    private @Nullable Path file;

    @ArgGroup(exclusive = false)
    private @Nullable Brief brief;

    NodeConfig config() {
      return file != null ? NodeConfig.read(file) : Objects.requireNonNull(brief).config();
    }
  }

  /** All that a node on a fresh machine needs, in place of a file. */
  static final class Brief {
    @Option(
        names = "--address",
        required = true,
        paramLabel = "HOST:PORT",
        description =
            "Where others reach this node, and its name. Replication takes the next port.")
    private String address;

    @Option(
        names = "--peers",
        required = true,
        split = ",",
        paramLabel = "HOST:PORT",
        description =
            "The other nodes. This one may be among them. To join a cluster, one member will do.")
    private List<String> peers;

    @Option(names = "--data", required = true, paramLabel = "FOLDER")
    private Path data;

    @Option(names = "--listen", paramLabel = "HOST", description = "Default: the address's host.")
    private @Nullable String listenHost;

    @Option(names = "--tls", paramLabel = "FOLDER", description = "See docs/security.md.")
    private @Nullable Path tls;

    // NodeConfig says what --insecure, --tls, --zone, --reserved-cores and the other switches gain,
    // why they are off and when to turn them on, and names their journal entries.
    @Option(names = "--insecure", description = "Serves anybody, also beyond loopback.")
    private boolean insecure;

    @Option(
        names = "--zone",
        paramLabel = "NAME",
        description =
            "What may fail with this node. A shard's replicas are kept in different ones.")
    private @Nullable String zone;

    @Option(
        names = "--reserved-cores",
        paramLabel = "LIST",
        description = "Cores such as 0-4, which it keeps for the threads on an update's way.")
    private @Nullable String reservedCores;

    @Option(
        names = "--host-names",
        paramLabel = "NAME",
        split = ",",
        description = "Further names by which HTTP and gRPC callers know it, such as a proxy's.")
    private @Nullable List<String> hostNames;

    NodeConfig config() {
      HostAndPort api = HostAndPort.fromString(Charters.checkAddress("The address", address));
      Map<String, Object> keys =
          new HashMap<>(
              Map.of(
                  "name",
                  api.getHost() + "-" + api.getPort(),
                  "data",
                  data.toAbsolutePath().toString(),
                  "address",
                  address,
                  "replication_address",
                  HostAndPort.fromParts(api.getHost(), api.getPort() + 1).toString(),
                  "peers",
                  peers,
                  "listen",
                  listenHost != null ? listenHost : api.getHost()));
      keys.put("insecure", insecure);
      if (tls != null) {
        keys.put("tls", tls.toAbsolutePath().toString());
      }
      if (zone != null) {
        keys.put("zone", zone);
      }
      if (hostNames != null) {
        keys.put("host_names", hostNames);
      }
      if (reservedCores != null) {
        keys.put("reserved_cores", reservedCores);
      }
      return NodeConfig.of(keys);
    }
  }

  @Override
  public void run() {
    TempFolder.requireFitForLibraries();
    NodeConfig config = source.config();
    Optional<Pinning> pinning =
        Optional.of(config.reservedCores())
            .filter(cores -> !cores.isEmpty())
            .map(cores -> new Pinning(Pinning.OF_A_NODE, cores, CoreSet.allowed()));
    Node node = Node.start(config, source::config);
    pinning.ifPresent(Pinning::startLending);
    while (mustStartAnew(node)) {
      node.close();
      node = Node.start(config, source::config);
    }
  }

  /** Waits for its end. */
  private static boolean mustStartAnew(Node node) {
    Thread stop = new Thread(node::close, "stop");
    Runtime.getRuntime().addShutdownHook(stop);
    try {
      node.whenEnded().join();
      return false;
    } catch (CompletionException failed) {
      // A node that could not open its shards has nothing to hand over.
      Runtime.getRuntime().removeShutdownHook(stop);
      if (failed.getCause() instanceof MustStartAnew) {
        return true;
      }
      throw failed;
    }
  }
}
