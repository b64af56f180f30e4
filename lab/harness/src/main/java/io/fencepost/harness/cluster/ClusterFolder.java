package io.fencepost.harness.cluster;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.protocol.tls.Role;
import io.fencepost.protocol.tls.Tls;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The files of a local cluster. A data folder holds nothing but data, so that a script may wipe or
 * replace it.
 *
 * <pre>
 * cluster.json       the processes, for scripts and for later commands
 * NAME/              a node's or a store's data
 * config/NAME.args   its command line, as an argument file for java
 * config/NAME.json   a node's config file, or a given database's options
 * config/NAME.host   instead, the name of the store whose process serves this one too
 * config/NAME.secret a given database's password, which is nowhere else
 * config/given.txt   the real databases that were given, as NAME=URL
 * tls/ROLE/          in a secure cluster, the certificate and key of each role
 * logs/NAME.log      what it printed, over all its starts
 * </pre>
 */
record ClusterFolder(Path root) {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int TAIL_BYTES = 4_000;

  interface Change<T> {
    T apply(List<ClusterProcess> processes) throws IOException;
  }

  ClusterFolder {
    root = root.toAbsolutePath().normalize();
  }

  boolean holdsCluster() {
    return Files.exists(manifest());
  }

  Path config(String name) {
    return root.resolve("config").resolve(name + ".json");
  }

  Path arguments(String name) {
    return root.resolve("config").resolve(name + ".args");
  }

  void writeHost(String store, String host) throws IOException {
    Files.writeString(hostFile(store), host);
  }

  /** Empty if it has a process of its own. */
  Optional<String> hostOf(String store) {
    try {
      return Files.exists(hostFile(store))
          ? Optional.of(Files.readString(hostFile(store)))
          : Optional.empty();
    } catch (IOException e) {
      throw new ClusterException("cannot read " + hostFile(store), e);
    }
  }

  private Path hostFile(String store) {
    return root.resolve("config").resolve(store + ".host");
  }

  /** The only place from which the nodes take passwords. */
  Path passwords() {
    return root.resolve("config");
  }

  Path password(String name) {
    return passwords().resolve(name + ".secret");
  }

  Path tls(Role role) {
    return root.resolve("tls").resolve(role.toString());
  }

  boolean isSecure() {
    return Files.exists(tls(Role.OPERATOR));
  }

  /** All that this process calls from now on, it calls as this cluster's operator. */
  void actAsOperator() {
    Tls.setForProcess(isSecure() ? Optional.of(Tls.read(tls(Role.OPERATOR))) : Optional.empty());
  }

  Path givenDatabases() {
    return root.resolve("config").resolve("given.txt");
  }

  List<GivenDatabase> readGivenDatabases() {
    try {
      return Files.notExists(givenDatabases())
          ? List.of()
          : Files.readAllLines(givenDatabases()).stream().map(GivenDatabase::parse).toList();
    } catch (IOException e) {
      throw new ClusterException("cannot read " + givenDatabases(), e);
    }
  }

  Path log(String name) {
    return root.resolve("logs").resolve(hostOf(name).orElse(name) + ".log");
  }

  ClusterProcess newProcess(String name, String address, @Nullable String replicationAddress) {
    return new ClusterProcess(
        name, 0, 0, address, replicationAddress, root.resolve(name), log(name));
  }

  /** The nodes, then the stores. */
  List<ClusterProcess> read() {
    try {
      JsonNode cluster = JSON.readTree(manifest().toFile());
      List<ClusterProcess> processes = new ArrayList<>();
      cluster.path("nodes").forEach(node -> processes.add(parse(node)));
      cluster.path("databases").forEach(database -> processes.add(parse(database)));
      return processes;
    } catch (IOException e) {
      throw new ClusterException("cannot read " + manifest(), e);
    }
  }

  void write(List<ClusterProcess> processes) throws IOException {
    ObjectNode cluster = JSON.createObjectNode();
    ArrayNode nodes = cluster.putArray("nodes");
    ArrayNode databases = cluster.putArray("databases");
    for (ClusterProcess process : processes) {
      describe(process, (process.isNode() ? nodes : databases).addObject());
    }
    writeJson(manifest(), cluster);
  }

  ClusterProcess update(String name, UnaryOperator<ClusterProcess> change) {
    return change(
        processes -> {
          ClusterProcess before = find(processes, name);
          ClusterProcess after = change.apply(before);
          processes.set(processes.indexOf(before), after);
          return after;
        });
  }

  /** Changes the list, while other threads and other commands that would do the same wait. */
  <T> T change(Change<T> change) {
    // A file lock shuts out other processes only.
    synchronized (ClusterFolder.class) {
      try (FileChannel lock = FileChannel.open(root.resolve("config/lock"), CREATE, WRITE)) {
        lock.lock();
        List<ClusterProcess> processes = read();
        T result = change.apply(processes);
        write(processes);
        return result;
      } catch (IOException e) {
        throw new ClusterException("cannot update " + manifest(), e);
      }
    }
  }

  static ClusterProcess find(List<ClusterProcess> processes, String name) {
    for (ClusterProcess process : processes) {
      if (process.name().equals(name)) {
        return process;
      }
    }
    String names = processes.stream().map(ClusterProcess::name).collect(Collectors.joining(", "));
    throw new ClusterException("nothing in this cluster is named '" + name + "'; it has " + names);
  }

  static ObjectNode readJson(Path file) throws IOException {
    return (ObjectNode) JSON.readTree(file.toFile());
  }

  /** A reader sees the old file or the new, and never a part. */
  static void writeJson(Path file, Object value) throws IOException {
    Path draft = file.resolveSibling(file.getFileName() + ".new");
    Files.writeString(
        draft, JSON.writerWithDefaultPrettyPrinter().writeValueAsString(value) + "\n");
    Files.move(draft, file, ATOMIC_MOVE);
  }

  /** The end of a log, headed by its path, for an error message. */
  String logTail(String name) {
    try (RandomAccessFile file = new RandomAccessFile(log(name).toFile(), "r")) {
      long length = file.length();
      byte[] tail = new byte[(int) Math.min(length, TAIL_BYTES)];
      file.seek(length - tail.length);
      file.readFully(tail);
      String text = new String(tail, StandardCharsets.UTF_8);
      String wholeLines = length > tail.length ? text.substring(text.indexOf('\n') + 1) : text;
      return "\nThe end of " + log(name) + ":\n" + wholeLines.indent(2).stripTrailing();
    } catch (IOException e) {
      return "\nIts log cannot be read: " + e;
    }
  }

  private Path manifest() {
    return root.resolve("cluster.json");
  }

  private static void describe(ClusterProcess process, ObjectNode entry) {
    entry.put("name", process.name()).put("pid", process.pid());
    if (process.isNode()) {
      entry.put("url", process.url()).put("replication_address", process.replicationAddress());
    } else {
      entry.put("address", process.address());
    }
    entry.put("data", process.data().toString()).put("start_ticks", process.startTicks());
  }

  private ClusterProcess parse(JsonNode entry) {
    String address =
        entry.has("url")
            ? entry.path("url").asText().replaceFirst("^https?://", "")
            : entry.path("address").asText();
    return newProcess(
            entry.path("name").asText(), address, entry.path("replication_address").textValue())
        .startedAs(entry.path("pid").asLong(), entry.path("start_ticks").asLong());
  }
}
