package io.fencepost.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import org.jspecify.annotations.Nullable;

/**
 * An update that the leader carries out: JSON Patch operations (RFC 6902, plus {@code increment})
 * for each database named. All take effect, or none. Immutable.
 *
 * <pre>{@code
 * Patch.create().increment("billing", "/visits", 1).replace("records", "/ward", "\"B2\"")
 * }</pre>
 *
 * <p>Paths are JSON Pointers, where "" is the whole part. Values are JSON text. A patch with text
 * that is not exactly one value is refused as {@code INVALID}.
 */
public final class Patch {
  private static final Patch EMPTY =
      new Patch(io.fencepost.protocol.Patch.getDefaultInstance(), null);

  private final io.fencepost.protocol.Patch message;

  /** Why it will be refused without being sent. */
  private final @Nullable String flaw;

  private Patch(io.fencepost.protocol.Patch message, @Nullable String flaw) {
    this.message = message;
    this.flaw = flaw;
  }

  /** A patch with no operations yet. */
  public static Patch create() {
    return EMPTY;
  }

  /** Adds operations that are written out as a JSON array. */
  public Patch operations(String database, String jsonArray) {
    return Texts.isUnicode(jsonArray)
        ? operations(database, ByteString.copyFromUtf8(jsonArray))
        : flawed("The operations for " + database + " must be valid Unicode.");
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
        if (!canBeJoined(part.getValue()) || !canBeJoined(jsonArray)) {
          return flawed("The operations for " + database + " must be a JSON array, in UTF-8.");
        }
        ByteString joined = join(database, part.getValue(), jsonArray);
        return with(next.setParts(i, part.toBuilder().setValue(joined)));
      }
    }
    return with(next.addParts(Part.newBuilder().setDatabase(database).setValue(jsonArray)));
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

  /**
   * Refuses the patch with {@code PRECONDITION_FAILED} unless the value is this one. A part that is
   * only tested is not written.
   */
  public Patch test(String database, String path, String json) {
    return operation(database, "test", path, json);
  }

  /**
   * Adds an event, as {@link Change.Parts#event(String, String, String)} does. It is saved only if
   * the whole patch is.
   */
  public Patch event(String database, String type, String json) {
    Event.Builder event = Event.newBuilder().setDatabase(database).setType(type);
    return Texts.isUnicode(json)
        ? with(message.toBuilder().addEvents(event.setValue(ByteString.copyFromUtf8(json))))
        : flawed("An event for " + database + " must be valid Unicode.");
  }

  /** Refuses the patch with {@code PRECONDITION_FAILED} unless this is the entity's version. */
  public Patch ifVersion(long version) {
    return with(message.toBuilder().setIfVersion(version));
  }

  /**
   * Makes the patch take effect once, however often it is sent with this key, and by whichever
   * process. The library's own retries need no key. A call that cannot learn what became of the key
   * ends as unknown, even if it sent nothing.
   */
  public Patch idempotencyKey(String key) {
    return Texts.isUnicode(key)
        ? with(message.toBuilder().setIdempotencyKey(key))
        : flawed("The idempotency key must be valid Unicode.");
  }

  /**
   * Asks for the changed parts in the answer. That saves a read, which was not measured. It is off
   * because the receipt must then hold them too. Turn it on if you need a result, such as an
   * increment's. See journal/receipts.md.
   */
  public Patch returningParts() {
    return with(message.toBuilder().setReturnParts(true));
  }

  io.fencepost.protocol.Patch message() {
    return message;
  }

  @Nullable String flaw() {
    return flaw;
  }

  private Patch with(io.fencepost.protocol.Patch.Builder next) {
    return new Patch(next.build(), flaw);
  }

  private Patch flawed(String why) {
    return new Patch(message, why);
  }

  private static boolean canBeJoined(ByteString jsonArray) {
    return jsonArray.isValidUtf8() && Texts.staysInItsPlace(jsonArray);
  }

  private Patch operation(String database, String name, String path, String json) {
    if (!Texts.staysInItsPlace(ByteString.copyFromUtf8(json))) {
      return flawed("A value for " + database + " must be exactly one JSON value.");
    }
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
