package io.fencepost.harness.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import io.fencepost.protocol.tls.Role;
import io.fencepost.testbed.Authority;
import io.fencepost.testbed.DatabaseServer;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Writes the files of a new cluster: everything that a later start needs to know. */
final class ClusterSetup {
  /** The command that founds the cluster. Its argument file exists until it has succeeded. */
  static final String INIT = "init";

  /** Any other command. */
  static final String COMMAND = "command";

  private static final String MAIN_CLASS = "io.fencepost.cli.Main";
  private static final List<String> COMMON_OPTIONS =
      List.of(
          "--enable-native-access=ALL-UNNAMED",
          "-Dsun.misc.unsafe.memory.access=allow",
          // A pause can stall on the memory-mapped statistics file while the disk is busy.
          "-XX:-UsePerfData",
          "-XX:+ExitOnOutOfMemoryError");
  private static final int FEWEST_STORES_TO_OPTIMIZE = 6;
  private static final List<String> INIT_OPTIONS =
      List.of("-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1");

  /** Only the optimizing compiler uses the processor's own SHA-256. */
  static final List<String> BACKUP_OPTIONS = List.of("-XX:+UseSerialGC");

  private final ClusterFolder folder;
  private final ClusterSpec spec;
  private final String clusterId = "local-" + UUID.randomUUID().toString().substring(0, 8);
  private final List<ClusterProcess> nodes = new ArrayList<>();
  private final List<ClusterProcess> stores = new ArrayList<>();

  ClusterSetup(ClusterFolder folder, ClusterSpec spec, PortBlock ports) {
    this.folder = folder;
    this.spec = spec;
    for (int i = 0; i < spec.nodes(); i++) {
      nodes.add(
          folder.newProcess(
              NodeSetup.nameOf(i),
              PortBlock.nodeAddress(ports.base(), i),
              PortBlock.replicationAddress(ports.base(), i)));
    }
    for (int i = 0; i < spec.databases().size(); i++) {
      stores.add(folder.newProcess(spec.databases().get(i), ports.storeAddress(i), null));
    }
  }

  void write() {
    List<ClusterProcess> all = new ArrayList<>(nodes);
    all.addAll(stores);
    for (ClusterProcess process : all) {
      Probes.requireFreePorts(process);
      if (Files.exists(process.data())) {
        throw new ClusterException(
            process.data() + " exists but belongs to no cluster here; choose another folder");
      }
    }
    if (folder.isSecure()) {
      throw new ClusterException(
          folder.root() + " holds the certificates of another cluster; choose another folder");
    }
    try {
      Files.createDirectories(folder.config(INIT).getParent());
      Files.createDirectories(folder.log(INIT).getParent());
      if (spec.secure()) {
        Authority authority = new Authority();
        authority.issue(folder.tls(Role.NODE), Role.NODE.toString());
        for (Role role : List.of(Role.APPLICATION, Role.OPERATOR)) {
          authority.issueForCalling(folder.tls(role), role.toString());
        }
      }
      folder.actAsOperator();
      for (ClusterProcess node : nodes) {
        writeNode(node);
      }
      writeStores();
      Files.write(
          folder.givenDatabases(),
          spec.givenDatabases().stream().map(GivenDatabase::toString).toList());
      if (!nodes.isEmpty()) {
        writeInit();
      }
      folder.write(all);
    } catch (IOException e) {
      throw new ClusterException("cannot set up a cluster in " + folder.root(), e);
    }
  }

  private void writeNode(ClusterProcess node) throws IOException {
    Map<String, Object> config = new LinkedHashMap<>();
    config.put("name", node.name());
    config.put("data", node.data().toString());
    config.put("address", node.address());
    config.put("replication_address", Objects.requireNonNull(node.replicationAddress()));
    config.put(
        "peers",
        nodes.stream().filter(peer -> !peer.equals(node)).map(ClusterProcess::address).toList());
    config.put("cluster_id", clusterId);
    config.put("password_folder", folder.passwords().toString());
    if (spec.secure()) {
      config.put("tls", folder.tls(Role.NODE).toString());
    }
    if (nodes.indexOf(node) < spec.reservedCores().size()) {
      config.put("reserved_cores", spec.reservedCores().get(nodes.indexOf(node)));
    }
    config.put("settings", spec.settings());
    ClusterFolder.writeJson(folder.config(node.name()), config);

    List<String> options = new ArrayList<>();
    options.add("-Xmx" + spec.nodeHeapMegabytes() + "m");
    options.addAll(steadyOptions());
    // The launcher names the archive that `fencepost prepare` has made of its jars.
    Optional.ofNullable(System.getenv("FENCEPOST_CLASSES"))
        .ifPresent(archive -> options.add("-XX:SharedArchiveFile=" + archive));
    if (spec.nodeOptions().stream().anyMatch(option -> option.matches("-XX:\\+Use\\w+GC"))) {
      options.add("-XX:-UseG1GC");
    }
    options.addAll(spec.nodeOptions());
    writeArguments(node.name(), options, List.of("node", "--config=" + folder.config(node.name())));
  }

  private static List<String> steadyOptions() throws IOException {
    return Resources.readLines(Resources.getResource(ClusterSetup.class, "steady.args"), UTF_8)
        .stream()
        .filter(line -> line.startsWith("-"))
        .toList();
  }

  private void writeStores() throws IOException {
    List<ClusterProcess> shared = new ArrayList<>();
    for (ClusterProcess store : stores) {
      if (spec.realServers().containsKey(store.name())) {
        continue;
      }
      if (spec.sharedStores().includes().test(store.name())) {
        shared.add(store);
      } else {
        writeStore(store, store.data(), List.of());
      }
    }
    if (shared.isEmpty()) {
      return;
    }
    Path parent = spec.sharedStores().folder().orElse(folder.root()).toAbsolutePath();
    ClusterProcess host = shared.remove(0);
    List<String> guests = new ArrayList<>();
    for (ClusterProcess guest : shared) {
      guests.add("--also=" + listenAddress(guest) + "=" + parent.resolve(guest.name()));
      folder.writeHost(guest.name(), host.name());
    }
    writeStore(host, parent.resolve(host.name()), guests);
  }

  private String listenAddress(ClusterProcess store) {
    return spec.storeHost() + ":" + PortBlock.socketAddress(store.address()).getPort();
  }

  /**
   * One quiet store never earns the optimizing compiler's work back. See journal/stand-in-store.md.
   */
  private static List<String> storeOptions(int stores) {
    return stores < FEWEST_STORES_TO_OPTIMIZE
        ? List.of(
            "-Xms96m",
            "-Xmn64m",
            "-Xmx" + 256 * stores + "m",
            "-XX:+UseSerialGC",
            "-XX:TieredStopAtLevel=1")
        : List.of(
            "-Xms768m",
            "-Xmn512m",
            "-Xmx" + 256 * stores + "m",
            "-XX:+UseParallelGC",
            "-XX:ParallelGCThreads=4",
            "-XX:MaxInlineLevel=9",
            "-XX:FreqInlineSize=70",
            "-XX:InlineSmallCode=500");
  }

  private void writeStore(ClusterProcess store, Path data, List<String> guests) throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                "store",
                "serve",
                "--data=" + data,
                "--address=" + listenAddress(store),
                "--history=" + spec.history().name().toLowerCase(Locale.ROOT)));
    command.addAll(guests);
    if (spec.secure()) {
      command.add("--tls=" + folder.tls(Role.NODE));
    } else if (!spec.storeHost().equals(PortBlock.HOST)) {
      // Only a benchmark on several machines, whose data is made up.
      command.add("--insecure");
    }
    writeArguments(store.name(), storeOptions(1 + guests.size()), command);
  }

  private void writeInit() throws IOException {
    List<String> command = new ArrayList<>(List.of(INIT, "--cluster-id=" + clusterId));
    command.add(
        nodes.stream()
            .map(ClusterProcess::address)
            .collect(Collectors.joining(",", "--nodes=", "")));
    if (!spec.drillOn().isEmpty()) {
      command.add("--drill");
      spec.drillOn().forEach(source -> command.add("--restore=" + source.toAbsolutePath()));
      writeArguments(INIT, BACKUP_OPTIONS, command);
      return;
    }
    command.add(
        Stream.concat(
                stores.stream().map(store -> store.name() + "=" + addressOf(store)),
                spec.givenDatabases().stream().map(GivenDatabase::toString))
            .collect(Collectors.joining(",", "--databases=", "")));
    for (Map.Entry<String, ClusterSpec.OwnTables> own : spec.ownTables().entrySet()) {
      Files.write(folder.config(own.getKey()), Resources.toByteArray(own.getValue().options()));
      command.add("--options=" + own.getKey() + "=" + folder.config(own.getKey()));
    }
    for (GivenDatabase given : spec.givenDatabases()) {
      command.addAll(given.savePassword(folder));
    }
    if (spec.replicas() != ClusterSpec.USUAL_REPLICAS) {
      command.add("--replicas=" + spec.replicas());
    }
    if (spec.shards() > 0) {
      command.add("--shards=" + spec.shards());
    }
    writeArguments(INIT, INIT_OPTIONS, command);
  }

  private String addressOf(ClusterProcess store) {
    DatabaseServer.Kind kind = spec.realServers().get(store.name());
    return kind == null ? store.address() : kind.url(store.address());
  }

  static void writeCommand(ClusterFolder folder, List<String> command) throws IOException {
    writeArguments(folder, COMMAND, INIT_OPTIONS, command);
  }

  private void writeArguments(String name, List<String> options, List<String> command)
      throws IOException {
    writeArguments(folder, name, options, command);
  }

  static void writeArguments(
      ClusterFolder folder, String name, List<String> options, List<String> command)
      throws IOException {
    List<String> arguments = new ArrayList<>(COMMON_OPTIONS);
    arguments.addAll(options);
    arguments.add(MAIN_CLASS);
    arguments.addAll(command);
    Files.write(folder.arguments(name), arguments.stream().map(ClusterSetup::quote).toList());
  }

  private static String quote(String argument) {
    return '"' + argument.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
  }
}
