package io.fencepost.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.collect.Iterables;
import com.google.common.net.HostAndPort;
import io.fencepost.core.base.Settings;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.cores.CoreSet;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.TypedJson;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.AllowedHosts;
import io.fencepost.targets.ConnectionPolicy;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * What one node is told in its own file. All that nodes must agree on is in the charter instead.
 *
 * @param peers the API addresses of other nodes, where a node without a charter finds one
 * @param listenHost the interface that both ports are bound to
 * @param insecure whether they may be open to anybody beyond loopback. That needs no certificates,
 *     and saves what TLS costs: about a tenth of the processor time, and 1.1 ms of the median wait
 *     at the peak. It is off because anybody could then read every record and remove every node.
 *     Turn it on only where nothing untrusted can reach the ports. See
 *     journal/bugs/X7-no-port-asks-who-is-there.md
 * @param hostNames those that a request over HTTP or gRPC may be addressed to
 * @param clusterId if present, the only cluster that this node may belong to. The node then refuses
 *     a folder or charter of another id, which gains safety and nothing that was measured. It is
 *     off because only the operator knows the id. Set it on every node that is to last. See
 *     journal/bugs/G7-two-foundings-one-id.md
 * @param reservedCores those kept for the threads on an update's way, or none. In one pair of runs
 *     at the peak, on one virtual machine of 32 cores, p99 was 7.0 ms with them and 49.5 without,
 *     though the first also had more compiler threads. In turns within a run it was 5.8 to 7.2 ms
 *     against 9.8 to 13.6. Separate machines were not measured. It is off because a node cannot
 *     know which cores others use. Turn it on with eight cores or more, if other programs can be
 *     kept off four of them. See journal/pinning.md
 * @param accessLog the file that gets a line for each read and write. It is off because an update
 *     then costs two lines, of some 400 bytes in all, and nobody but the operator can say where
 *     they may go. Turn it on where reads must be accounted for. See journal/callers.md
 * @param healthAddress where it tells anybody whether it lives and is ready. It is off because it
 *     is one more open port, and gains nothing that was measured. Turn it on for probes that can
 *     show no certificate. See journal/listing.md
 */
public record NodeConfig(
    Member member,
    Path data,
    List<String> peers,
    String listenHost,
    boolean insecure,
    List<String> hostNames,
    Optional<String> clusterId,
    ConnectionPolicy policy,
    CoreSet reservedCores,
    Optional<Path> accessLog,
    Optional<String> healthAddress,
    Settings settings) {

  private static final List<String> KEYS =
      List.of(
          "name",
          "data",
          "address",
          "replication_address",
          "peers",
          "zone",
          "listen",
          "tls",
          "insecure",
          "host_names",
          "cluster_id",
          "password_folder",
          "password_variables",
          "allowed_hosts",
          "reserved_cores",
          "access_log",
          "health_address",
          "settings");

  /**
   * A client repeats a call for up to an hour, and a repeat whose key has lost its receipt would
   * run again. A lower value is raised rather than refused, since earlier versions took it.
   */
  private static final Map<String, Long> FLOORS =
      Map.of("idempotency_key_millis", Duration.ofHours(2).toMillis());

  /** A relative folder is taken to be beside the file. */
  public static NodeConfig read(Path file) {
    try {
      return of(TypedJson.read(Files.readAllBytes(file), "It"), file.toAbsolutePath());
    } catch (IOException unreadable) {
      throw new StartException(
          "Cannot read the config file %s. Check its path and permissions.".formatted(file),
          unreadable);
    } catch (IllegalArgumentException wrong) {
      throw new StartException(file + ": " + wrong.getMessage(), wrong);
    }
  }

  /** Takes the keys and values that a file would have. */
  public static NodeConfig of(Map<String, Object> keys) {
    return of(new JsonMapper().valueToTree(keys), Path.of("config").toAbsolutePath());
  }

  private static NodeConfig of(JsonNode json, Path file) {
    ConfigObject config = new ConfigObject(json, "The file", KEYS);
    Member member =
        Member.newBuilder()
            .setName(Charters.checkName("The name", config.text("name")))
            .setAddress(Charters.checkAddress("The address", config.text("address")))
            .setReplicationAddress(
                Charters.checkReplicationAddress(
                    "The replication_address", config.text("replication_address")))
            .setZone(
                config
                    // With zones, a shard's replicas do not share a rack or a room, so it outlasts
                    // the loss of one. No gain was measured. It is off because only the operator
                    // knows what fails together. Set it on every node if some share more than
                    // others do. See journal/placement.md.
                    .optionalText("zone")
                    .map(it -> Charters.checkName("The zone", it))
                    .orElse(""))
            .build();
    if (member.getAddress().equals(member.getReplicationAddress())) {
      throw new IllegalArgumentException("Give address and replication_address different ports.");
    }
    ConnectionPolicy policy = policy(config, file);
    List<String> peers =
        config.texts("peers").stream()
            .map(peer -> Charters.checkAddress("The peer", peer))
            .filter(peer -> !peer.equals(member.getAddress()))
            .toList();
    for (String address : Iterables.concat(List.of(member.getAddress()), peers)) {
      if (!policy.hosts().allows(address)) {
        throw new IllegalArgumentException(
            "Add %s to allowed_hosts, which must cover the nodes too.".formatted(address));
      }
    }
    String listenHost = config.optionalText("listen").orElse(hostOf(member.getAddress()));
    return new NodeConfig(
        member,
        file.resolveSibling(config.text("data")).normalize(),
        peers,
        listenHost,
        config.flag("insecure"),
        hostNames(config, member, listenHost, peers),
        config.optionalText("cluster_id").map(id -> Charters.checkName("The cluster_id", id)),
        policy,
        config.optionalText("reserved_cores").map(CoreSet::parse).orElse(CoreSet.NONE),
        config.optionalText("access_log").map(it -> file.resolveSibling(it).normalize()),
        config.optionalText("health_address").map(NodeConfig::checkedHealthAddress),
        config.overriding("settings", Settings.DEFAULTS, FLOORS));
  }

  /** A peer's name may be this node's too, since all files may have the same list. */
  private static List<String> hostNames(
      ConfigObject config, Member member, String listenHost, List<String> peers) {
    List<String> names = new ArrayList<>(List.of(hostOf(member.getAddress()), listenHost));
    peers.forEach(peer -> names.add(hostOf(peer)));
    for (String name : config.optionalTexts("host_names").orElse(List.of())) {
      if (!name.matches("[\\w.-]+")) {
        throw new IllegalArgumentException(
            "Write each of host_names in full and without a port, such as fencepost.example.");
      }
      names.add(name);
    }
    return List.copyOf(names);
  }

  private static String checkedHealthAddress(String address) {
    if (!address.matches(".+:\\d{1,5}")
        || HostAndPort.fromString(address).getPortOrDefault(0) == 0) {
      throw new IllegalArgumentException(
          "Write health_address as HOST:PORT, such as 0.0.0.0:7402.");
    }
    return address;
  }

  private static String hostOf(String address) {
    return HostAndPort.fromString(address).getHost();
  }

  private static ConnectionPolicy policy(ConfigObject config, Path file) {
    // password_folder and password_variables let the node log in to databases with a password. They
    // are off because a database's description comes over the network, and could name any secret.
    // Set one when a database needs a password or a key. allowed_hosts keeps such a description
    // from sending the node to any other host. It is off because no default could be right, so set
    // it once the hosts are known. No gain was measured for any of them. See
    // journal/connection-policy.md.
    Optional<Path> passwords =
        config.optionalText("password_folder").map(it -> file.resolveSibling(it).normalize());
    // With tls, every caller must show a certificate, and traffic is encrypted. That gains safety,
    // which has no figure: at the peak it costs about a tenth more processor time, and the median
    // wait goes from 3.1 to 4.2 ms. It is off because it needs the operator's certificates. Turn it
    // on for every node that listens beyond loopback. See
    // journal/bugs/X7-no-port-asks-who-is-there.md.
    Optional<Path> tls = config.optionalText("tls").map(it -> file.resolveSibling(it).normalize());
    if (tls.isPresent() && config.flag("insecure")) {
      throw new IllegalArgumentException("Give either \"tls\" or \"insecure\", not both.");
    }
    if (tls.isPresent() && passwords.filter(tls.get()::startsWith).isPresent()) {
      throw new IllegalArgumentException(
          "Keep \"tls\" outside the password_folder, or the node's key could be sent as a password.");
    }
    return new ConnectionPolicy(
        passwords,
        Set.copyOf(config.optionalTexts("password_variables").orElse(List.of())),
        config.optionalTexts("allowed_hosts").map(AllowedHosts::of).orElse(AllowedHosts.ANY),
        tls.map(Tls::read));
  }
}
