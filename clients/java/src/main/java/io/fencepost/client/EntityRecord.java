package io.fencepost.client;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.wire.Records;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What all databases hold for one entity, as of one version. Immutable.
 *
 * <p>While a database that is being imported is away, its part may be {@linkplain #unknownParts
 * unknown}. Asking for that part, or for all parts, then throws.
 */
public final class EntityRecord {
  private static final ByteString JSON_NULL = ByteString.copyFromUtf8("null");

  /** Says which parts are unknown. Its own version and parts may be out of date. */
  private final io.fencepost.protocol.EntityRecord answer;

  private final long version;
  private final List<Part> parts;
  private final boolean preview;

  /**
   * Those that a patch's answer claims to hold beyond what it has changed. Null for any other
   * record, which claims to hold all parts.
   */
  private final @Nullable List<String> claimed;

  private EntityRecord(
      io.fencepost.protocol.EntityRecord answer, @Nullable List<String> claimed, boolean preview) {
    this.answer = answer;
    this.claimed = claimed;
    this.preview = preview;
    version = answer.getVersion();
    parts = answer.getPartsList();
  }

  private EntityRecord(EntityRecord before, long version, List<Part> parts) {
    this.version = version;
    this.parts = parts;
    answer = before.answer;
    claimed = before.claimed;
    preview = before.preview;
  }

  static EntityRecord of(io.fencepost.protocol.EntityRecord record) {
    return new EntityRecord(record, /* claimed= */ null, /* preview= */ false);
  }

  static EntityRecord of(Granted granted) {
    return new EntityRecord(granted.getRecord(), /* claimed= */ null, granted.getPreview());
  }

  static EntityRecord changedBy(Saved patch, @Nullable List<String> only) {
    return new EntityRecord(
        Records.in(patch), only == null ? List.of() : only, /* preview= */ false);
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

  /** Those of the {@link #unknownParts} that this client's certificate may not read. */
  public List<String> hiddenParts() {
    return answer.getHiddenPartsList();
  }

  /** The other {@link #unknownParts}, whose rows have yet to be imported. Nearly always empty. */
  public List<String> importingParts() {
    return unknownParts().size() == hiddenParts().size()
        ? List.of()
        : unknownParts().stream().filter(it -> !hiddenParts().contains(it)).toList();
  }

  /** The databases that may or may not have a part. */
  public List<String> unknownParts() {
    return answer.getUnknownPartsList();
  }

  /** The parts that the call {@linkplain Options#withOnly asked for}. Any other is unknown too. */
  public Optional<List<String>> only() {
    return answer.hasOnly() ? Optional.of(answer.getOnly().getDatabasesList()) : Optional.empty();
  }

  /**
   * The database's part, as JSON text.
   *
   * @throws UnknownPartException if it is one of the {@link #unknownParts}, or outside {@link
   *     #only}
   */
  public Optional<String> part(String database) {
    return partBytes(database).map(ByteString::toStringUtf8);
  }

  /** The database's part, as JSON in UTF-8, not copied. It throws as {@link #part} does. */
  public Optional<ByteString> partBytes(String database) {
    if (!wasAskedFor(database)) {
      throw UnknownPartException.notAskedFor(answer.getOnly().getDatabasesList());
    }
    if (hiddenParts().contains(database)) {
      throw UnknownPartException.hidden(List.of(database));
    }
    if (unknownParts().contains(database)) {
      throw UnknownPartException.importing(List.of(database));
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
   * @throws UnknownPartException if that would leave out any part that is unknown
   */
  public Map<String, String> parts() {
    if (claimed != null) {
      claimed.forEach(this::partBytes);
      return knownParts();
    }
    if (answer.hasOnly()) {
      throw UnknownPartException.notAskedFor(answer.getOnly().getDatabasesList());
    }
    if (!hiddenParts().isEmpty()) {
      throw UnknownPartException.hidden(hiddenParts());
    }
    if (!unknownParts().isEmpty()) {
      throw UnknownPartException.importing(unknownParts());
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
        && unknownParts().equals(other.unknownParts())
        && parts.size() == other.parts.size()
        && parts.containsAll(other.parts);
  }

  /** This record as it will be once the update with that token is saved. */
  EntityRecord after(long token, List<Part> update) {
    List<Part> next = new ArrayList<>(parts);
    for (Part changed : update) {
      next.removeIf(part -> part.getDatabase().equals(changed.getDatabase()));
      if (!deletes(changed.getValue()) && wasAskedFor(changed.getDatabase())) {
        next.add(changed);
      }
    }
    return new EntityRecord(this, token, next);
  }

  private boolean wasAskedFor(String database) {
    return !answer.hasOnly() || answer.getOnly().getDatabasesList().contains(database);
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
        + (unknownParts().isEmpty() ? "" : " and unknown parts " + unknownParts());
  }
}
