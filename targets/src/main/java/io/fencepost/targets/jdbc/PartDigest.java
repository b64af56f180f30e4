package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow.Since;
import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Base64;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/**
 * Hashes of a part that a department's own statement was given, as text. They tell whether a row
 * {@linkplain OwnReads#matches matches} that part once the part itself is gone. The first is of the
 * whole, and one follows for each top-level field that is not null.
 *
 * <p>It is stored in the databases, so neither the hashes nor the encoding may ever change.
 */
final class PartDigest {
  static final String DELETED = "deleted";
  static final String UNKNOWN = "unknown";

  private static final int MAX_FIELDS = 1_000;
  private static final long OBJECT_BIT = 1;

  /** The bits of a field's hash that come from its name alone. */
  private static final long NAME_BITS = 0xFFFFFFL;

  private PartDigest() {}

  static String of(ByteString part) {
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
  static Since since(String digest, ByteString held) {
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

  private static boolean matches(ByteBuffer hashes, JsonNode row) {
    long whole = hashes.getLong();
    if (!row.isObject() || row.isEmpty() || (whole & OBJECT_BIT) == 0) {
      return whole == hashOfWhole(row);
    }
    Set<Long> known = new HashSet<>();
    while (hashes.hasRemaining()) {
      long field = hashes.getLong();
      known.add(field);
      known.add(field & NAME_BITS);
    }
    return row.propertyStream()
        .allMatch(
            it ->
                it.getValue().isNull()
                    ? !known.contains(hashOfField(it) & NAME_BITS)
                    : known.contains(hashOfField(it)));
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
