package io.fencepost.cli;

import io.fencepost.harness.Words;
import io.fencepost.node.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Identity;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Option;

@Command(
    name = "init",
    description = {
      "Founds a cluster on nodes that belong to none.",
      "It waits for the nodes to be up. If it is cut short, run it again with the same arguments."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  fencepost init --nodes host-a:7400,host-b:7400,host-c:7400 \\",
      "    --databases records=host-d:7500,pharmacy=host-e:7500"
    })
final class InitCommand implements Callable<Integer> {
  private static final long POLL_MILLIS = 50;

  @Option(
      names = "--nodes",
      required = true,
      split = ",",
      paramLabel = "HOST:PORT",
      description = "Every node of the new cluster.")
  private List<String> nodes;

  @Option(
      names = "--databases",
      required = true,
      split = ",",
      paramLabel = "NAME=HOST:PORT",
      description = "Every database that updates may name.")
  private List<String> databases;

  @Option(names = "--shards", paramLabel = "N", description = "Default: one for each node.")
  private @Nullable Integer shards;

  @Option(names = "--cluster-id", paramLabel = "ID", description = "Default: a random one.")
  private @Nullable String clusterId;

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      defaultValue = "60",
      description = "How long to wait for each node. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds;

  @Override
  public Integer call() throws InterruptedException {
    nodes.forEach(address -> Charters.checkAddress("The node", address));
    Map<String, String> databaseAddresses = databaseAddresses();
    try (NodeLinks links = new NodeLinks()) {
      List<Identity> identities = awaitAll(links, identity -> true, "does not answer. Start it");
      Charter charter = draft(identities, databaseAddresses);
      refuseOtherClusters(identities, charter);
      // In a founded cluster, a node without the charter has lost its disk and is no founder.
      boolean alreadyFounded = identities.stream().anyMatch(Identity::getFounded);
      if (!alreadyFounded) {
        nodes.forEach(address -> found(links, address, charter));
      }
      Charter present =
          awaitAll(
                  links,
                  identity ->
                      identity.getFounded() && Charters.stemsFrom(identity.getCharter(), charter),
                  "has not joined. See its log, and check that it reaches its peers")
              .get(0)
              .getCharter();
      System.out.printf(
          "%s cluster %s: %s, %s, %s.%n",
          alreadyFounded ? "Already founded" : "Founded",
          charter.getClusterId(),
          Words.count(present.getMembersCount(), "node"),
          Words.count(present.getShardsCount(), "shard"),
          Words.count(charter.getDatabasesCount(), "database"));
    }
    return ExitCode.OK;
  }

  private Map<String, String> databaseAddresses() {
    Map<String, String> addresses = new LinkedHashMap<>();
    for (String database : databases) {
      String[] pair = database.split("=", 2);
      if (pair.length < 2) {
        throw new IllegalArgumentException(
            "Write the database '%s' as NAME=HOST:PORT.".formatted(database));
      }
      String name = Charters.checkName("The database name", pair[0]);
      if (addresses.put(name, pair[1]) != null) {
        throw new IllegalArgumentException("Two databases are called %s.".formatted(name));
      }
    }
    return addresses;
  }

  /** Takes over the id of a founding that was cut short, so that the charter comes out the same. */
  private Charter draft(List<Identity> identities, Map<String, String> databaseAddresses) {
    Optional<String> earlierId =
        identities.stream()
            .filter(Identity::hasCharter)
            .map(it -> it.getCharter().getClusterId())
            .findFirst();
    return Charters.draft(
        clusterId != null ? clusterId : earlierId.orElse(UUID.randomUUID().toString()),
        identities.stream().map(Identity::getMember).toList(),
        shards != null ? shards : nodes.size(),
        databaseAddresses);
  }

  private static void refuseOtherClusters(List<Identity> identities, Charter charter) {
    for (Identity identity : identities) {
      if (identity.hasCharter() && !Charters.stemsFrom(identity.getCharter(), charter)) {
        throw new IllegalStateException(
            "%s already belongs to cluster %s, which was founded with other arguments. Nothing was changed. Repeat those, or start the nodes on empty data folders."
                .formatted(identity.getMember().getName(), identity.getCharter().getClusterId()));
      }
    }
  }

  private static void found(NodeLinks links, String address, Charter charter) {
    try {
      links.admin(address).found(charter);
    } catch (StatusRuntimeException failed) {
      throw new IllegalStateException(
          "%s did not take the charter: %s".formatted(address, NodeLinks.explain(failed)), failed);
    }
  }

  private List<Identity> awaitAll(NodeLinks links, Predicate<Identity> ready, String complaint)
      throws InterruptedException {
    List<Identity> identities = new ArrayList<>();
    for (String address : nodes) {
      long deadlineNanos = System.nanoTime() + Duration.ofSeconds(waitSeconds).toNanos();
      Optional<Identity> identity = links.identify(address).filter(ready);
      while (identity.isEmpty()) {
        if (System.nanoTime() - deadlineNanos > 0) {
          throw new IllegalStateException(
              "%s %s, then run init again.".formatted(address, complaint));
        }
        Thread.sleep(POLL_MILLIS);
        identity = links.identify(address).filter(ready);
      }
      identities.add(identity.get());
    }
    return identities;
  }
}
