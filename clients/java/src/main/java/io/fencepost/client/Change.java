package io.fencepost.client;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one update writes: a new part for each database named, and any events. Parts not named stay
 * as they are.
 *
 * <pre>{@code
 * Change.put("pharmacy", "{\"dose\": 5}").put("billing", "{\"due\": 12}").delete("lab")
 * Change.put("pharmacy", activeOrders).event("pharmacy", "order", order)
 * }</pre>
 *
 * <p>A record shows no event. So note each event in a part, as the order is among the active ones
 * above. Otherwise nothing tells whether to send it again after an {@link UnknownOutcomeException}.
 */
public sealed interface Change {
  /** Writes nothing, and frees the lock. */
  static Parts none() {
    return Parts.NONE;
  }

  static Parts put(String database, String json) {
    return none().put(database, json);
  }

  /** Takes JSON in UTF-8 without copying it. The array must not change afterwards. */
  static Parts put(String database, byte[] json) {
    return none().put(database, json);
  }

  static Parts put(String database, ByteString json) {
    return none().put(database, json);
  }

  static Parts delete(String database) {
    return none().delete(database);
  }

  /** See {@link Parts#event(String, String, String)}. */
  static Parts event(String database, String type, String json) {
    return none().event(database, type, json);
  }

  static Parts event(String database, String type, ByteString json) {
    return none().event(database, type, json);
  }

  /**
   * An immutable change that further ones can be built from. It is a type of its own only because
   * Java allows no class both a static and an instance {@code put}.
   */
  final class Parts implements Change {
    private static final Parts NONE = new Parts(List.of(), List.of());

    private final List<Part> parts;
    private final List<Event> events;

    private Parts(List<Part> parts, List<Event> events) {
      this.events = events;
      this.parts = parts;
    }

    /**
     * @throws RefusedException with {@code INVALID} if the text has half a surrogate pair
     */
    public Parts put(String database, String json) {
      if (!Texts.isUnicode(json)) {
        throw new RefusedException(
            Code.INVALID, "The part for " + database + " must be valid Unicode.");
      }
      return put(database, ByteString.copyFromUtf8(json));
    }

    /** Takes JSON in UTF-8 without copying it. The array must not change afterwards. */
    public Parts put(String database, byte[] json) {
      return put(database, UnsafeByteOperations.unsafeWrap(json));
    }

    public Parts put(String database, ByteString json) {
      if (json.isEmpty()) {
        throw new IllegalArgumentException(
            "The part for " + database + " is empty. Give JSON, or call delete.");
      }
      return with(database, json);
    }

    public Parts delete(String database) {
      return with(database, ByteString.EMPTY);
    }

    /**
     * Adds an event, such as an order or a charge. The database gets it exactly once, after this
     * change's part and earlier events, and in one transaction with them. It is not kept in the
     * record.
     *
     * @param type one that the database's options have a statement for
     * @throws RefusedException with {@code INVALID} if the text has half a surrogate pair
     */
    public Parts event(String database, String type, String json) {
      if (!Texts.isUnicode(json)) {
        throw new RefusedException(
            Code.INVALID, "An event for " + database + " must be valid Unicode.");
      }
      return event(database, type, ByteString.copyFromUtf8(json));
    }

    public Parts event(String database, String type, ByteString json) {
      List<Event> next = new ArrayList<>(events);
      next.add(Event.newBuilder().setDatabase(database).setType(type).setValue(json).build());
      return new Parts(parts, next);
    }

    private Parts with(String database, ByteString value) {
      List<Part> next = new ArrayList<>(parts.size() + 1);
      for (Part part : parts) {
        if (!part.getDatabase().equals(database)) {
          next.add(part);
        }
      }
      next.add(Part.newBuilder().setDatabase(database).setValue(value).build());
      return new Parts(next, events);
    }

    /** Null if it writes nothing. */
    static @Nullable Update of(Change change) {
      Parts whole = (Parts) change;
      return whole.parts.isEmpty() && whole.events.isEmpty()
          ? null
          : Update.newBuilder().addAllParts(whole.parts).addAllEvents(whole.events).build();
    }
  }
}
