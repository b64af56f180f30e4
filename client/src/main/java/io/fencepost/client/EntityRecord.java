package io.fencepost.client;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Part;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** What all databases hold for one entity, as of one version. Immutable. */
public final class EntityRecord {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  private final long version;
  private final List<Part> parts;

  EntityRecord(long version, List<Part> parts) {
    this.version = version;
    this.parts = parts;
  }

  static EntityRecord of(io.fencepost.protocol.EntityRecord record) {
    return new EntityRecord(record.getVersion(), record.getPartsList());
  }

  /** The token of the latest update, or 0 if the entity was never written. */
  public long version() {
    return version;
  }

  /** The database's part, as JSON text. */
  public Optional<String> part(String database) {
    return partBytes(database).map(ByteString::toStringUtf8);
  }

  /** The database's part, as JSON in UTF-8, not copied. */
  public Optional<ByteString> partBytes(String database) {
    for (Part part : parts) {
      if (part.getDatabase().equals(database) && !part.getValue().isEmpty()) {
        return Optional.of(part.getValue());
      }
    }
    return Optional.empty();
  }

  /** Every part as JSON text, by database. */
  public Map<String, String> parts() {
    Map<String, String> texts = new LinkedHashMap<>();
    for (Part part : parts) {
      if (!part.getValue().isEmpty()) {
        texts.put(part.getDatabase(), part.getValue().toStringUtf8());
      }
    }
    return Collections.unmodifiableMap(texts);
  }

  /** This record as it will be once the update with that token is saved. */
  EntityRecord after(long token, List<Part> update) {
    List<Part> next = new ArrayList<>(parts);
    for (Part changed : update) {
      next.removeIf(part -> part.getDatabase().equals(changed.getDatabase()));
      if (!deletes(changed.getValue())) {
        next.add(changed);
      }
    }
    return new EntityRecord(token, next);
  }

  private static boolean deletes(ByteString value) {
    int from = 0;
    int until = value.size();
    while (from < until && Character.isWhitespace(value.byteAt(from))) {
      from++;
    }
    while (from < until && Character.isWhitespace(value.byteAt(until - 1))) {
      until--;
    }
    return from == until
        || (until - from == JSON_NULL.size() && value.substring(from, until).equals(JSON_NULL));
  }

  /** Names the databases only, so that logging a record leaks no patient data. */
  @Override
  public String toString() {
    return "version " + version + " with parts " + parts.stream().map(Part::getDatabase).toList();
  }
}
