package io.fencepost.targets.jdbc.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow.Since;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Hashes of a part that a department's own statement was given, as text. They tell whether a row
 * {@linkplain OwnReads#matches matches} that part once the part itself is gone. The first is of the
 * whole, and one follows for each top-level field that is not null.
 *
 * <p>It is stored in the databases, so neither the hashes nor the encoding may ever change.
 */
public final class PartDigest {
  public static final String DELETED = "deleted";
  public static final String UNKNOWN = "unknown";

  private static final int MAX_FIELDS = 1_000;
  private static final long OBJECT_BIT = 1;

  /** The bits of a field's hash that come from its name alone. */
  private static final long NAME_BITS = 0xFFFFFFL;

  private PartDigest() {}

  public static String of(ByteString part) {
    if (part.isEmpty()) {
      return DELETED;
    }
    try {
      JsonNode tree = Fields.parse(part.toStringUtf8());
      long[] fields =
          tree.propertyStream()
              .filter(it -> !it.getValue().isNull())
              .mapToLong(PartDigest::hashOfField)
              .toArray();
      ByteBuffer bytes = ByteBuffer.allocate(Long.BYTES * (1 + fields.length));
      bytes.asLongBuffer().put(hashOfWhole(tree)).put(fields);
      return fields.length > MAX_FIELDS
          ? UNKNOWN
          : Base64.getEncoder().encodeToString(bytes.array());
    } catch (RejectedValue unreadable) {
      return UNKNOWN;
    }
  }

  /** How a value that {@code read} has given stands to the part of that digest. */
  public static Since since(String digest, ByteString held) {
    if (digest.equals(UNKNOWN)) {
      return Since.UNRECORDED;
    } else if (digest.equals(DELETED) || held.isEmpty()) {
      return digest.equals(DELETED) && held.isEmpty() ? Since.UNCHANGED : Since.CHANGED;
    }
    try {
      ByteBuffer hashes = ByteBuffer.wrap(Base64.getDecoder().decode(digest));
      return matches(hashes, Fields.parse(held.toStringUtf8())) ? Since.UNCHANGED : Since.CHANGED;
    } catch (RejectedValue unreadable) {
      return Since.CHANGED;
    } catch (IllegalArgumentException | BufferUnderflowException garbled) {
      return Since.UNRECORDED;
    }
  }

  /** Whether the value is that very part, with nothing left out. */
  public static boolean isOf(String digest, JsonNode value) {
    try {
      return ByteBuffer.wrap(Base64.getDecoder().decode(digest)).getLong() == hashOfWhole(value);
    } catch (IllegalArgumentException | BufferUnderflowException ofNoValue) {
      return false;
    }
  }

  /** Whether a value is as one of those parts, or each of its fields is as in one of them. */
  public static boolean explain(List<String> digests, ByteString held) {
    if (digests.stream().anyMatch(it -> since(it, held) == Since.UNCHANGED)) {
      return true;
    }
    List<Set<Long>> objects = digests.stream().flatMap(it -> fieldsIn(it).stream()).toList();
    return objectIn(held)
        .filter(row -> !row.isEmpty())
        .filter(
            row ->
                row.propertyStream()
                    .allMatch(field -> objects.stream().anyMatch(known -> isAsIn(known, field))))
        .isPresent();
  }

  /** Whether a part is sure to have those fields as the earlier one had. A deleted one had none. */
  public static boolean agreeIn(List<JsonPointer> fields, String earlier, ByteString part) {
    Set<Long> had = earlier.equals(DELETED) ? Set.of() : fieldsIn(earlier).orElse(null);
    JsonNode now = objectIn(part).orElse(null);
    return had != null
        && now != null
        && fields.stream()
            .map(JsonPointer::getMatchingProperty)
            .allMatch(
                name ->
                    name != null
                        && isAsIn(
                            had,
                            Map.entry(
                                name, now.has(name) ? now.get(name) : NullNode.getInstance())));
  }

  /** The fields of a part that the earlier value had, and that what is held now lacks. */
  public static List<String> broughtBack(ByteString part, String earlier, ByteString held) {
    Set<Long> had = fieldsIn(earlier).orElseGet(Set::of);
    Set<String> present = Set.copyOf(namesIn(held));
    return objectIn(part).stream()
        .flatMap(JsonNode::propertyStream)
        .filter(it -> !it.getValue().isNull())
        .map(Map.Entry::getKey)
        .filter(name -> had.contains(hashOfText(name) & NAME_BITS) && !present.contains(name))
        .toList();
  }

  public static List<String> namesIn(ByteString value) {
    return objectIn(value).stream()
        .flatMap(JsonNode::propertyStream)
        .map(Map.Entry::getKey)
        .toList();
  }

  private static Optional<JsonNode> objectIn(ByteString held) {
    try {
      return Optional.of(Fields.parse(held.toStringUtf8())).filter(JsonNode::isObject);
    } catch (RejectedValue unreadable) {
      return Optional.empty();
    }
  }

  /** Empty unless the digest is an object's. */
  private static Optional<Set<Long>> fieldsIn(String digest) {
    try {
      ByteBuffer hashes = ByteBuffer.wrap(Base64.getDecoder().decode(digest));
      return (hashes.getLong() & OBJECT_BIT) == 0
          ? Optional.empty()
          : Optional.of(fieldsIn(hashes));
    } catch (IllegalArgumentException | BufferUnderflowException ofNoValue) {
      return Optional.empty();
    }
  }

  /** The hash of each field, and of its name. */
  private static Set<Long> fieldsIn(ByteBuffer hashes) {
    Set<Long> known = new HashSet<>();
    while (hashes.hasRemaining()) {
      long field = hashes.getLong();
      known.add(field);
      known.add(field & NAME_BITS);
    }
    return known;
  }

  private static boolean matches(ByteBuffer hashes, JsonNode row) {
    long whole = hashes.getLong();
    if (!row.isObject() || row.isEmpty() || (whole & OBJECT_BIT) == 0) {
      return whole == hashOfWhole(row);
    }
    Set<Long> known = fieldsIn(hashes);
    return row.propertyStream().allMatch(field -> isAsIn(known, field));
  }

  private static boolean isAsIn(Set<Long> known, Map.Entry<String, JsonNode> field) {
    return field.getValue().isNull()
        ? !known.contains(hashOfField(field) & NAME_BITS)
        : known.contains(hashOfField(field));
  }

  private static long hashOfWhole(JsonNode value) {
    return value.isObject() ? hashOf(value) | OBJECT_BIT : hashOf(value) & ~OBJECT_BIT;
  }

  private static long hashOfField(Map.Entry<String, JsonNode> field) {
    return (hashOf(field.getValue()) & ~NAME_BITS) | (hashOfText(field.getKey()) & NAME_BITS);
  }

  /** Neither the order of names nor the spelling of numbers counts. */
  private static long hashOf(JsonNode value) {
    long hash = 0;
    if (value.isObject()) {
      for (Map.Entry<String, JsonNode> field : value.properties()) {
        hash += hashOfText(hashOf(field.getValue()) + ":" + field.getKey());
      }
      return hashOfText("{" + hash);
    } else if (value.isArray()) {
      for (JsonNode element : value) {
        hash = hashOfText(hash + "," + hashOf(element));
      }
      return hashOfText("[" + hash);
    }
    return hashOfText(
        value.isNumber() ? value.decimalValue().stripTrailingZeros().toString() : value.toString());
  }

  private static long hashOfText(String text) {
    return Hashing.farmHashFingerprint64().hashString(text, UTF_8).asLong();
  }
}
