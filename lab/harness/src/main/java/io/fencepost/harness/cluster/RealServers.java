package io.fencepost.harness.cluster;

import io.fencepost.testbed.DatabaseServer;
import io.fencepost.testbed.ServerFolder;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** The PostgreSQL and MariaDB servers that a local cluster runs in place of stand-in stores. */
final class RealServers {
  private static final Set<DatabaseServer> OF_THIS_JVM = ConcurrentHashMap.newKeySet();

  private final Map<String, DatabaseServer> servers = new ConcurrentHashMap<>();

  static void killAllBeforeExit() {
    OF_THIS_JVM.forEach(DatabaseServer::close);
  }

  void install(ClusterSpec spec, List<ClusterProcess> processes) {
    processes.parallelStream()
        .forEach(
            process -> {
              DatabaseServer.Kind kind = spec.realServers().get(process.name());
              if (kind != null) {
                servers.put(process.name(), install(kind, spec, process));
              }
            });
    OF_THIS_JVM.addAll(servers.values());
  }

  Optional<DatabaseServer> named(String name) {
    return Optional.ofNullable(servers.get(name));
  }

  /** Such a server may be many processes, so a signal to the first would not do. */
  void kill(List<ClusterProcess> processes) {
    processes.forEach(process -> named(process.name()).ifPresent(DatabaseServer::kill));
  }

  List<ClusterProcess> othersAmong(List<ClusterProcess> processes) {
    return processes.stream().filter(process -> !servers.containsKey(process.name())).toList();
  }

  void forget() {
    OF_THIS_JVM.removeAll(servers.values());
  }

  private static DatabaseServer install(
      DatabaseServer.Kind kind, ClusterSpec spec, ClusterProcess process) {
    int port = PortBlock.socketAddress(process.address()).getPort();
    return DatabaseServer.install(
        kind,
        new ServerFolder(process.data(), process.log()),
        new InetSocketAddress(spec.storeHost(), port),
        spec.serverMemoryMegabytes());
  }
}
