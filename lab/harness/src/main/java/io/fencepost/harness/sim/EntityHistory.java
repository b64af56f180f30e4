package io.fencepost.harness.sim;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Part;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Every version that one entity has had in the log, and what callers have learnt of it. */
final class EntityHistory {
  private final Map<Long, Map<String, ByteString>> partsByVersion = new HashMap<>();
  private Map<String, ByteString> parts = Map.of();
  private long version;

  long knownVersion;
  long highestGranted;

  EntityHistory() {
    partsByVersion.put(0L, parts);
  }

  long version() {
    return version;
  }

  ByteString part(String database) {
    return parts.getOrDefault(database, ByteString.EMPTY);
  }

  void update(long token, Map<String, ByteString> changes) {
    parts = new HashMap<>(parts);
    parts.putAll(changes);
    parts.values().removeIf(ByteString::isEmpty);
    version = token;
    partsByVersion.put(token, parts);
  }

  boolean hasHad(long version) {
    return partsByVersion.containsKey(version);
  }

  boolean hasLackedSince(long version, String database) {
    return partsByVersion.entrySet().stream()
        .anyMatch(it -> it.getKey() > version && !it.getValue().containsKey(database));
  }

  boolean hasHad(EntityRecord record) {
    return byDatabase(record.getPartsList()).equals(partsByVersion.get(record.getVersion()));
  }

  static Map<String, ByteString> byDatabase(List<Part> parts) {
    Map<String, ByteString> values = new HashMap<>();
    parts.forEach(part -> values.put(part.getDatabase(), part.getValue()));
    return values;
  }
}
