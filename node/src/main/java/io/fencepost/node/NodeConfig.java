package io.fencepost.node;

import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.common.net.HostAndPort;
import io.fencepost.core.Settings;
import io.fencepost.protocol.Member;
import java.io.CharConversionException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What one node is told in its own file. All that nodes must agree on is in the charter instead.
 *
 * @param peers the API addresses of other nodes, where a node without a charter finds one
 * @param listenHost the interface that both ports are bound to
 * @param clusterId if present, the only cluster that this node may belong to
 */
public record NodeConfig(
    Member member,
    Path data,
    List<String> peers,
    String listenHost,
    Optional<String> clusterId,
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
          "cluster_id",
          "settings");

  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .build();

  /** A relative data folder is taken to be beside the file. */
  public static NodeConfig read(Path file) {
    try {
      return of(JSON.readTree(Files.readAllBytes(file)), file.toAbsolutePath());
    } catch (JsonProcessingException malformed) {
      JsonLocation at = malformed.getLocation();
      throw new StartException(
          "%s is not valid JSON%s: %s"
              .formatted(
                  file,
                  at == null ? "" : " at line " + at.getLineNr(),
                  malformed.getOriginalMessage().replaceFirst("(?s) \\(start marker.*", "")),
          malformed);
    } catch (CharConversionException malformed) {
      throw new StartException(file + " is not valid JSON. Save it as UTF-8.", malformed);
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
    return of(JSON.valueToTree(keys), Path.of("config").toAbsolutePath());
  }

  private static NodeConfig of(JsonNode json, Path file) {
    ConfigObject config = new ConfigObject(json, "The file", KEYS);
    Member member =
        Member.newBuilder()
            .setName(Charters.checkName("The name", config.text("name")))
            .setAddress(Charters.checkAddress("The address", config.text("address")))
            .setReplicationAddress(
                Charters.checkAddress(
                    "The replication_address", config.text("replication_address")))
            .setZone(
                config
                    .optionalText("zone")
                    .map(it -> Charters.checkName("The zone", it))
                    .orElse(""))
            .build();
    if (member.getAddress().equals(member.getReplicationAddress())) {
      throw new IllegalArgumentException("Give address and replication_address different ports.");
    }
    return new NodeConfig(
        member,
        file.resolveSibling(config.text("data")).normalize(),
        config.texts("peers").stream()
            .map(peer -> Charters.checkAddress("The peer", peer))
            .filter(peer -> !peer.equals(member.getAddress()))
            .toList(),
        config.optionalText("listen").orElse(HostAndPort.fromString(member.getAddress()).getHost()),
        config.optionalText("cluster_id").map(id -> Charters.checkName("The cluster_id", id)),
        config.overriding("settings", Settings.DEFAULTS));
  }
}
