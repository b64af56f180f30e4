package io.fencepost.harness.cluster;

import io.fencepost.testbed.DatabaseServer;
import java.net.URL;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/**
 * What a local cluster is made of.
 *
 * @param shards 0 leaves the number to {@code fencepost init}
 * @param databases those that the cluster starts
 * @param realServers which of those are not stand-in stores
 * @param ownTables which of those servers do not use the ready-made table
 * @param sharedStores the stand-ins that need no process of their own
 * @param givenDatabases those that run already
 * @param basePort 0 picks a free block of ports
 * @param nodeOptions further options for each node's JVM
 * @param reservedCores the {@code reserved_cores} of the first nodes, one for each
 * @param settings the {@code settings} of each node's config file
 * @param environment further environment variables for the named process, asked for at each start
 * @param detached whether the processes outlive the JVM that started them
 * @param storeHost the interface that the stores listen on
 * @param secure whether the nodes and stores demand certificates, of a CA that is made for them
 * @param drillOn a backup or nodes' folders, if the cluster is to be a drill
 */
public record ClusterSpec(
    int nodes,
    int shards,
    int replicas,
    List<String> databases,
    Map<String, DatabaseServer.Kind> realServers,
    Map<String, OwnTables> ownTables,
    int serverMemoryMegabytes,
    SharedStores sharedStores,
    List<GivenDatabase> givenDatabases,
    int basePort,
    History history,
    int nodeHeapMegabytes,
    List<String> nodeOptions,
    List<String> reservedCores,
    Map<String, Object> settings,
    Function<String, Map<String, String>> environment,
    boolean detached,
    String storeHost,
    boolean secure,
    List<Path> drillOn) {

  public static final int USUAL_REPLICAS = 3;
  public static final List<String> DEFAULT_DATABASES =
      List.of("records", "pharmacy", "billing", "scheduling", "lab");

  private static final String NODE_RANGE =
      "a local cluster has 1 to " + PortBlock.MOST_NODES + " nodes";
  private static final Pattern DATABASE_NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9_-]*");

  /** Names that the cluster's folder has another use for. */
  private static final Pattern RESERVED_NAME = Pattern.compile("config|logs|init|node-\\d+");

  /**
   * @param create is given the server's URL, before the cluster is founded
   * @param options as {@code init} takes them
   */
  public record OwnTables(Consumer<String> create, URL options) {
    /** For the ready-made table. */
    public static OwnTables none(URL options) {
      return new OwnTables(url -> {}, options);
    }
  }

  /**
   * Stores that run in one process, where they share compiled code. To stop one stops them all.
   *
   * @param folder for their data, if that is not to be in the cluster's
   */
  public record SharedStores(Predicate<String> includes, Optional<Path> folder) {}

  /** What the stand-in stores remember of each write. */
  public enum History {
    OFF,
    BRIEF,
    FULL
  }

  public ClusterSpec {
    require(nodes >= 0 && nodes <= PortBlock.MOST_NODES, NODE_RANGE);
    require(shards >= 0, "the number of shards cannot be negative");
    List<String> names = new ArrayList<>(databases);
    givenDatabases.forEach(given -> names.add(given.name()));
    require(
        (!names.isEmpty() || !drillOn.isEmpty()) && names.size() <= PortBlock.MOST_DATABASES,
        "a local cluster has 1 to " + PortBlock.MOST_DATABASES + " databases");
    require(
        basePort >= 0 && basePort <= PortBlock.HIGHEST_BASE,
        "the first port must be from 1 to " + PortBlock.HIGHEST_BASE + ", or 0 for any");
    require(!detached || realServers.isEmpty(), "a real server ends with the JVM that started it");
    require(!secure || !names.contains("tls"), "a secure cluster needs the name tls itself");
    checkNames(names);
    realServers = Map.copyOf(realServers);
    ownTables = Map.copyOf(ownTables);
    givenDatabases = List.copyOf(givenDatabases);
    databases = List.copyOf(databases);
    nodeOptions = List.copyOf(nodeOptions);
    reservedCores = List.copyOf(reservedCores);
    settings = Map.copyOf(settings);
  }

  /** Three nodes and the five default databases, on free ports, with full history. */
  public static Builder builder() {
    return new Builder();
  }

  private static void checkNames(List<String> names) {
    Set<String> seen = new HashSet<>();
    for (String name : names) {
      require(
          DATABASE_NAME.matcher(name).matches(),
          "database '" + name + "': use only letters, digits, '-' and '_' in a name");
      require(
          !RESERVED_NAME.matcher(name).matches(),
          "database '" + name + "': the cluster needs that name itself; choose another");
      require(seen.add(name), "database '" + name + "' is named twice");
    }
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  public static final class Builder {
    private int nodes = 3;
    private int shards;
    private int replicas = USUAL_REPLICAS;
    private List<String> databases = DEFAULT_DATABASES;
    private final Map<String, DatabaseServer.Kind> realServers = new LinkedHashMap<>();
    private final Map<String, OwnTables> ownTables = new LinkedHashMap<>();
    private int serverMemoryMegabytes = 64;
    private List<GivenDatabase> givenDatabases = List.of();
    private SharedStores sharedStores = new SharedStores(name -> false, Optional.empty());
    private int basePort;
    private History history = History.FULL;
    private int nodeHeapMegabytes = 2048;
    private final List<String> nodeOptions = new ArrayList<>();
    private final Map<String, Object> settings = new LinkedHashMap<>();
    private Function<String, Map<String, String>> environment = name -> Map.of();
    private List<String> reservedCores = List.of();
    private boolean detached;
    private boolean secure;
    private List<Path> drillOn = List.of();
    private String storeHost = "127.0.0.1";

    private Builder() {}

    public Builder nodes(int nodes) {
      require(nodes >= 1, NODE_RANGE);
      this.nodes = nodes;
      return this;
    }

    /** Only stores, for nodes that run elsewhere. */
    public Builder storesAlone(String listenHost) {
      nodes = 0;
      storeHost = listenHost;
      return this;
    }

    public Builder replicas(int replicas) {
      this.replicas = replicas;
      return this;
    }

    public Builder shards(int shards) {
      this.shards = shards;
      return this;
    }

    /** Each is a name, or {@code name=jdbc:...} for a real database that runs already. */
    public Builder databases(List<String> databases) {
      this.databases = databases.stream().filter(it -> !isGiven(it)).toList();
      givenDatabases =
          databases.stream().filter(Builder::isGiven).map(GivenDatabase::parse).toList();
      return this;
    }

    public Builder databases(String... databases) {
      return databases(List.of(databases));
    }

    /** Has a private server of that kind take the place of the named database's store. */
    public Builder realServer(String name, DatabaseServer.Kind kind) {
      realServers.put(name, kind);
      return this;
    }

    public Builder ownTables(String name, OwnTables tables) {
      ownTables.put(name, tables);
      return this;
    }

    public Builder serverMemoryMegabytes(int megabytesEach) {
      serverMemoryMegabytes = megabytesEach;
      return this;
    }

    public Builder sharedStores(SharedStores sharedStores) {
      this.sharedStores = sharedStores;
      return this;
    }

    public Builder basePort(int basePort) {
      this.basePort = basePort;
      return this;
    }

    public Builder history(History history) {
      this.history = history;
      return this;
    }

    public Builder nodeHeapMegabytes(int nodeHeapMegabytes) {
      this.nodeHeapMegabytes = nodeHeapMegabytes;
      return this;
    }

    public Builder addNodeOptions(List<String> options) {
      nodeOptions.addAll(options);
      return this;
    }

    public Builder reservedCores(List<String> forEachNode) {
      reservedCores = forEachNode;
      return this;
    }

    public Builder setting(String name, Object value) {
      settings.put(name, value);
      return this;
    }

    public Builder environment(Function<String, Map<String, String>> environment) {
      this.environment = environment;
      return this;
    }

    public Builder detached() {
      detached = true;
      return this;
    }

    public Builder secure(boolean secure) {
      this.secure = secure;
      return this;
    }

    public Builder drillOn(List<Path> sources) {
      drillOn = List.copyOf(sources);
      return databases(List.of());
    }

    public ClusterSpec build() {
      return new ClusterSpec(
          nodes,
          shards,
          replicas,
          databases,
          realServers,
          ownTables,
          serverMemoryMegabytes,
          sharedStores,
          givenDatabases,
          basePort,
          history,
          nodeHeapMegabytes,
          nodeOptions,
          reservedCores,
          settings,
          environment,
          detached,
          storeHost,
          secure,
          drillOn);
    }

    /** Whatever might be a URL, since only a name may be quoted in an error. */
    private static boolean isGiven(String database) {
      return database.contains("=") || database.contains(":");
    }
  }
}
