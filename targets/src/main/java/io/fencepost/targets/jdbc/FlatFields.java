package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.concurrent.Semaphore;

/**
 * Takes fields from a value, with each array or object as its text. A tree takes some 25 times its
 * bytes, so none is kept while a database is waited for, and a node builds only a few at once.
 */
final class FlatFields {
  private static final int MAX_BYTES_IN_TREES = 2 << 20;

  /** So small a value never waits for the large ones of other databases. */
  private static final int SMALL_BYTES = 32 << 10;

  private static final Semaphore ROOM = new Semaphore(MAX_BYTES_IN_TREES, /* fair= */ true);

  private FlatFields() {}

  static List<JsonNode> of(ByteString value, List<JsonPointer> fields) throws RejectedValue {
    if (fields.isEmpty()) {
      return List.of();
    }
    if (value.size() <= SMALL_BYTES) {
      return take(value, fields);
    }
    int bytes = Math.min(value.size(), MAX_BYTES_IN_TREES);
    ROOM.acquireUninterruptibly(bytes);
    try {
      return take(value, fields);
    } finally {
      ROOM.release(bytes);
    }
  }

  private static List<JsonNode> take(ByteString value, List<JsonPointer> fields)
      throws RejectedValue {
    return Fields.split(value, fields).stream()
        .map(field -> field.isContainerNode() ? TextNode.valueOf(Fields.text(field)) : field)
        .toList();
  }
}
