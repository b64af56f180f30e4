package io.fencepost.client;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Saved;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What all databases hold for one entity, as of one version. Immutable.
 *
 * <p>While a database that is being imported is away, its part may be {@linkplain #unknownParts
 * unknown}. Asking for that part, or for all parts, then throws.
 */
public final class EntityRecord {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  private final long version;
  private final List<Part> parts;
  private final boolean preview;

  private final List<String> unknownParts;

  /** False for a patch's answer, which never claims to hold more than the changed parts. */
  private final boolean isWhole;

  private EntityRecord(
      long version, List<Part> parts, List<String> unknownParts, boolean isWhole, boolean preview) {
    this.preview = preview;
    this.version = version;
    this.parts = parts;
    this.unknownParts = unknownParts;
    this.isWhole = isWhole;
  }

  static EntityRecord of(io.fencepost.protocol.EntityRecord record) {
    return new EntityRecord(
        record.getVersion(),
        record.getPartsList(),
        record.getUnknownPartsList(),
        /* isWhole= */ true,
        /* preview= */ false);
  }

  static EntityRecord of(Granted granted) {
    EntityRecord record = of(granted.getRecord());
    return new EntityRecord(
        record.version,
        record.parts,
        record.unknownParts,
        /* isWhole= */ true,
        granted.getPreview());
  }

  static EntityRecord changedBy(Saved patch) {
    return new EntityRecord(
        patch.getVersion(),
        patch.getPartsList(),
        patch.getUnknownPartsList(),
        /* isWhole= */ false,
        /* preview= */ false);
  }

  /**
   * Whether an update's function is running ahead of its turn. The record may then be stale, or
   * hold updates that are never saved, in which case the function runs again and this run is
   * forgotten.
   */
  public boolean isPreview() {
    return preview;
  }

  /**
   * The token of the latest update, or 0 if the entity was never written. With {@link
   * #unknownParts}, it may have a row all the same.
   */
  public long version() {
    return version;
  }

  /** The databases that may or may not have a part. Nearly always empty. */
  public List<String> unknownParts() {
    return unknownParts;
  }

  /**
   * The database's part, as JSON text.
   *
   * @throws UnknownPartException if it is one of the {@link #unknownParts}
   */
  public Optional<String> part(String database) {
    return partBytes(database).map(ByteString::toStringUtf8);
  }

  /** The database's part, as JSON in UTF-8, not copied. It throws as {@link #part} does. */
  public Optional<ByteString> partBytes(String database) {
    if (unknownParts.contains(database)) {
      throw new UnknownPartException(List.of(database));
    }
    for (Part part : parts) {
      if (part.getDatabase().equals(database) && !part.getValue().isEmpty()) {
        return Optional.of(part.getValue());
      }
    }
    return Optional.empty();
  }

  /**
   * Every part as JSON text, by database. In a patch's answer, those that it changed.
   *
   * @throws UnknownPartException if that would leave out any {@link #unknownParts}
   */
  public Map<String, String> parts() {
    if (isWhole && !unknownParts.isEmpty()) {
      throw new UnknownPartException(unknownParts);
    }
    return knownParts();
  }

  /** As {@link #parts}, for code that has allowed for {@link #unknownParts}. */
  public Map<String, String> knownParts() {
    Map<String, String> texts = new LinkedHashMap<>();
    for (Part part : parts) {
      if (!part.getValue().isEmpty()) {
        texts.put(part.getDatabase(), part.getValue().toStringUtf8());
      }
    }
    return Collections.unmodifiableMap(texts);
  }

  /** The version alone does not tell: it stays the same when a database is removed. */
  boolean isSameAs(EntityRecord other) {
    return version == other.version
        && unknownParts.equals(other.unknownParts)
        && parts.size() == other.parts.size()
        && parts.containsAll(other.parts);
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
    return new EntityRecord(token, next, unknownParts, isWhole, preview);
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
    return "version "
        + version
        + " with parts "
        + parts.stream().map(Part::getDatabase).toList()
        + (unknownParts.isEmpty() ? "" : " and unknown parts " + unknownParts);
  }
}
