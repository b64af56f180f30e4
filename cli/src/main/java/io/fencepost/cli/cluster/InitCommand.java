package io.fencepost.cli.cluster;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.cli.calls.QueueControls;
import io.fencepost.cli.database.FirstLook;
import io.fencepost.core.state.Formats;
import io.fencepost.harness.Words;
import io.fencepost.node.charter.Charters;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Identity;
import io.fencepost.targets.DatabaseSpec;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "init",
    description = {
      "Founds a cluster on nodes that belong to none.",
      "A database that holds rows or tokens, or cannot be reached, begins as importing.",
      "It waits for the nodes to be up. If it is cut short, run it again with the same arguments."
    },
    footerHeading = "%nExample:%n",
    footer = {
      "  fencepost init --nodes host-a:7400,host-b:7400,host-c:7400 \\",
      "    --databases records=host-d:7500,pharmacy=jdbc:postgresql://host-e/pharmacy \\",
      "    --options pharmacy=pharmacy.json"
    })
public final class InitCommand implements Callable<Integer> {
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
      // A URL may list several hosts.
      split = ",(?=[^,:/?]*(=|,|$))",
      splitSynopsisLabel = ",",
      paramLabel = "NAME=ADDRESS",
      description =
          "The first databases, each at a JDBC URL without a password, or at a stand-in store's host:port.")
  private List<String> databases = new ArrayList<>();

  @Mixin private RestoreOption restore;
  @Spec private CommandSpec command;

  @Option(
      names = "--options",
      paramLabel = "NAME=FILE",
      description = "One database's options as JSON: see docs/configuration.md.")
  private Map<String, Path> optionFiles = new LinkedHashMap<>();

  @Option(
      names = "--import",
      split = ",",
      paramLabel = "NAME",
      description = "These hold rows already. Adopt them with `fencepost import` afterwards.")
  private List<String> importing = new ArrayList<>();

  // It lets a cluster take updates for a new database that is not up yet. It is off because only an
  // operator can know what a silent database holds. Give it if you do. No gain was measured. See
  // journal/reading-statements.md.
  @Option(
      names = "--empty",
      split = ",",
      paramLabel = "NAME",
      description = "Vouches that these hold nothing. If they do, their parts pass for absent.")
  private List<String> empty = new ArrayList<>();

  @Option(names = "--shards", paramLabel = "N", description = "Default: about eight for each node.")
  private @Nullable Integer shards;

  // With five, two nodes may be lost at once, and a power cut from which one never returns needs no
  // operator. It is off because it takes five machines, and five copies of every update. Give it if
  // you have them. See journal/voters.md.
  @Option(
      names = "--replicas",
      paramLabel = "N",
      description =
          "Of each shard: 3, or 5 to outlast the loss of two nodes. Default: ${DEFAULT-VALUE}.")
  private int replicas = Charters.USUAL_REPLICAS;

  @Option(names = "--cluster-id", paramLabel = "ID", description = "Default: a random one.")
  private @Nullable String clusterId;

  @Option(
      names = "--wait-seconds",
      paramLabel = "N",
      defaultValue = "60",
      description = "How long to wait for each node. Default: ${DEFAULT-VALUE}.")
  private int waitSeconds;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    nodes.forEach(address -> Charters.checkDialable("The node", address));
    Charters.checkReplicaCount(replicas, nodes.size());
    requireOneSource();
    List<Database> described = restore.isGiven() ? List.of() : describedDatabases();
    try (NodeLinks links = new NodeLinks()) {
      List<Identity> identities = awaitAll(links, identity -> true, "does not answer. Start it");
      identities.forEach(NodeLinks::refuseEarlierRelease);
      Charter charter =
          restore.isGiven()
              ? restored(identities, links)
              : draft(
                  identities,
                  shards != null ? shards : usualShards(),
                  marked(described, identities, links));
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
          Words.count(present.getDatabasesCount(), "database"));
    }
    if (restore.isGiven()) {
      System.out.println(restore.whatComesNext());
    }
    return ExitCode.OK;
  }

  private void requireOneSource() {
    boolean describesMore =
        shards != null || optionFiles.size() + importing.size() + empty.size() > 0;
    if (restore.isGiven() && (describesMore || !databases.isEmpty())) {
      throw new ParameterException(
          command.commandLine(), "With --restore, the shards and the databases are the backup's.");
    } else if (!restore.isGiven() && databases.isEmpty()) {
      throw new ParameterException(
          command.commandLine(), "Missing required option: '--databases=NAME=ADDRESS'");
    }
  }

  private Charter restored(List<Identity> identities, NodeLinks links)
      throws IOException, InterruptedException, ExecutionException {
    Map<String, String> addresses = new HashMap<>();
    for (int i = 0; i < nodes.size(); i++) {
      addresses.put(identities.get(i).getMember().getName(), nodes.get(i));
    }
    return restore.prepare(
        links,
        addresses,
        earliestCharter(identities),
        (count, listed) -> draft(identities, count, listed));
  }

  private List<Database> describedDatabases() throws IOException {
    List<Database> described = new ArrayList<>();
    for (String spec : databases) {
      Database.Builder database = DatabaseSpec.parse(spec).toBuilder();
      Path options = optionFiles.get(database.getName());
      if (options != null) {
        database.setJdbc(DatabaseSpec.options(options));
      }
      database.setId(described.size() + 1).setImporting(importing.contains(database.getName()));
      described.add(database.build());
    }
    described.forEach(DatabaseSpec::checkedAsNew);
    Charters.checkDatabases(described);
    described.forEach(database -> refuseNamesakes(database, described));
    List<String> names = described.stream().map(Database::getName).toList();
    optionFiles.keySet().forEach(name -> QueueControls.indexOf(name, names));
    importing.forEach(name -> QueueControls.indexOf(name, names));
    empty.forEach(name -> QueueControls.indexOf(name, names));
    if (!Collections.disjoint(importing, empty)) {
      throw new IllegalArgumentException("Give a database either --import or --empty.");
    }
    return described;
  }

  /** A founding that was cut short keeps what it found, since the nodes may have written since. */
  private List<Database> marked(
      List<Database> described, List<Identity> identities, NodeLinks links)
      throws InterruptedException, ExecutionException {
    Optional<Charter> earlier = earliestCharter(identities);
    if (earlier.isPresent()) {
      return described.stream()
          .map(
              database -> {
                Database marked = database.toBuilder().setImporting(true).build();
                return earlier.get().getDatabasesList().stream()
                    .filter(it -> it.toBuilder().clearTokensAbove().build().equals(marked))
                    .findAny()
                    .orElse(database);
              })
          .toList();
    }
    return new FirstLook(links, nodes.get(0), empty).marked(described);
  }

  private static Optional<Charter> earliestCharter(List<Identity> identities) {
    return identities.stream()
        .filter(Identity::hasCharter)
        .map(Identity::getCharter)
        .min(Comparator.comparingLong(Charter::getVersion));
  }

  private static int formatOf(List<Identity> identities) {
    return identities.stream().mapToInt(Identity::getFormat).min().orElseThrow();
  }

  /** No server is asked here, and two addresses may lead to one table. */
  private static void refuseNamesakes(Database database, List<Database> all) {
    DatabaseSpec.checkOwnsItsRows(database, all);
    List<Database> namesakes = DatabaseSpec.namesakesOf(database, all);
    if (!namesakes.isEmpty()) {
      throw new IllegalArgumentException(
          "%s and %s are mapped to tables of one name, which may be one table. Found the cluster with one, and give the other to `fencepost database add`, which asks their servers."
              .formatted(database.getName(), namesakes.get(0).getName()));
    }
  }

  /** Takes after a founding that was cut short, so that the charter comes out the same. */
  private Charter draft(List<Identity> identities, int shardCount, List<Database> described) {
    Optional<Charter> earlier = earliestCharter(identities);
    Optional<String> earlierId = earlier.map(Charter::getClusterId);
    long drawn = new SecureRandom().nextLong(1, Long.MAX_VALUE);
    return Charters.draft(
            clusterId != null ? clusterId : earlierId.orElse(UUID.randomUUID().toString()),
            identities.stream().map(Identity::getMember).toList(),
            shardCount,
            replicas,
            described)
        .toBuilder()
        .setFormat(
            earlier.map(Charter::getFormat).orElse(Math.min(formatOf(identities), Formats.NEWEST)))
        .setFoundingId(earlier.map(Charter::getFoundingId).orElse(drawn))
        .build();
  }

  private int usualShards() {
    return Charters.shardsToSpreadOver(nodes.size());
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
        links.requireNameAccepted(address);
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
