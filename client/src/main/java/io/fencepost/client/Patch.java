package io.fencepost.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.Part;

/**
 * An update that the leader carries out: JSON Patch operations (RFC 6902, plus {@code increment})
 * for each database named. All take effect, or none. Immutable.
 *
 * <pre>{@code
 * Patch.create().increment("billing", "/visits", 1).replace("records", "/ward", "\"B2\"")
 * }</pre>
 *
 * <p>Paths are JSON Pointers, where "" is the whole part. Values are JSON text.
 */
public final class Patch {
  private static final Patch EMPTY = new Patch(io.fencepost.protocol.Patch.getDefaultInstance());

  private final io.fencepost.protocol.Patch message;

  private Patch(io.fencepost.protocol.Patch message) {
    this.message = message;
  }

  /** A patch with no operations yet. */
  public static Patch create() {
    return EMPTY;
  }

  /** Adds operations that are written out as a JSON array. */
  public Patch operations(String database, String jsonArray) {
    return operations(database, ByteString.copyFromUtf8(jsonArray));
  }

  /** Takes a JSON array in UTF-8 without copying it. It must not change afterwards. */
  public Patch operations(String database, byte[] jsonArray) {
    return operations(database, UnsafeByteOperations.unsafeWrap(jsonArray));
  }

  private Patch operations(String database, ByteString jsonArray) {
    var next = message.toBuilder();
    for (int i = 0; i < message.getPartsCount(); i++) {
      Part part = message.getParts(i);
      if (part.getDatabase().equals(database)) {
        ByteString joined = join(database, part.getValue(), jsonArray);
        return new Patch(next.setParts(i, part.toBuilder().setValue(joined)).build());
      }
    }
    return new Patch(
        next.addParts(Part.newBuilder().setDatabase(database).setValue(jsonArray)).build());
  }

  /** Adds to a number, which counts from 0 if it is absent. */
  public Patch increment(String database, String path, long amount) {
    return operation(database, "increment", path, Long.toString(amount));
  }

  /** Sets an object's member, or inserts into an array; a path that ends in "/-" appends. */
  public Patch add(String database, String path, String json) {
    return operation(database, "add", path, json);
  }

  /** Sets a value that must already exist. */
  public Patch replace(String database, String path, String json) {
    return operation(database, "replace", path, json);
  }

  public Patch remove(String database, String path) {
    return operations(database, "[{\"op\":\"remove\",\"path\":" + quote(path) + "}]");
  }

  /** Refuses the patch with {@code PRECONDITION_FAILED} unless the value is this one. */
  public Patch test(String database, String path, String json) {
    return operation(database, "test", path, json);
  }

  /** Refuses the patch with {@code PRECONDITION_FAILED} unless this is the entity's version. */
  public Patch ifVersion(long version) {
    return new Patch(message.toBuilder().setIfVersion(version).build());
  }

  /**
   * Makes the patch take effect once, however often it is sent with this key, and by whichever
   * process. The library's own retries need no key.
   */
  public Patch idempotencyKey(String key) {
    return new Patch(message.toBuilder().setIdempotencyKey(key).build());
  }

  /** Asks for the changed parts in the answer. */
  public Patch returningParts() {
    return new Patch(message.toBuilder().setReturnParts(true).build());
  }

  io.fencepost.protocol.Patch message() {
    return message;
  }

  private Patch operation(String database, String name, String path, String json) {
    return operations(
        database,
        "[{\"op\":\"" + name + "\",\"path\":" + quote(path) + ",\"value\":" + json + "}]");
  }

  private static ByteString join(String database, ByteString first, ByteString second) {
    String earlier = elements(database, first);
    String later = elements(database, second);
    String comma = earlier.isBlank() || later.isBlank() ? "" : ",";
    return ByteString.copyFromUtf8("[" + earlier + comma + later + "]");
  }

  private static String elements(String database, ByteString jsonArray) {
    String text = jsonArray.toStringUtf8().strip();
    if (!text.startsWith("[") || !text.endsWith("]")) {
      throw new IllegalArgumentException(
          "The operations for " + database + " must be a JSON array.");
    }
    return text.substring(1, text.length() - 1);
  }

  private static String quote(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (int i = 0; i < text.length(); i++) {
      char c = text.charAt(i);
      if (c == '"' || c == '\\' || c < ' ') {
        json.append("\\u%04x".formatted((int) c));
      } else {
        json.append(c);
      }
    }
    return json.append('"').toString();
  }
}
