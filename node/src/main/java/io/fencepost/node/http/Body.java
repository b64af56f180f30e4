package io.fencepost.node.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.google.common.base.Ascii;
import com.google.common.base.Utf8;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.JsonParsers;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartNames;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A request's body, read strictly: whole numbers, a flag, databases' names, parts and events. A
 * value is never turned into a tree, so its numbers and strings keep the very bytes that the client
 * sent.
 */
final class Body {
  // Off by default. Request.allow_unknown_parts in api.proto says what it gains, why it is off and
  // when to turn it on. See journal/unknown-parts.md.
  static final String ALLOW_UNKNOWN_PARTS = "allow_unknown_parts";

  static final String ONLY = "only";

  private static final int MAX_PARTS = 1024;
  private static final int MAX_QUOTED_NAME = 64;
  private static final int FIELDS_OF_AN_EVENT = 3;
  private static final String EVENTS_RULE =
      "\"events\" must be an array of objects, each with just the strings \"database\" and \"type\", and a \"value\".";
  private static final JsonParsers JSON =
      new JsonParsers(
          JsonFactory.builder()
              .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
              .disable(JsonFactory.Feature.CHARSET_DETECTION)
              .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
              .build());

  private static final byte[] BYTE_ORDER_MARK = "\uFEFF".getBytes(StandardCharsets.UTF_8);

  private final Map<String, Long> numbers = new HashMap<>();
  private final List<Part> parts = new ArrayList<>();

  private final List<Event> events = new ArrayList<>();
  private final Set<String> waitedFor = new LinkedHashSet<>();
  private boolean allowsUnknownParts;
  private @Nullable PartNames only;

  private Body() {}

  /** No bytes at all count as an empty object. */
  static Body parse(byte[] bytes, String... fields) {
    if (!Utf8.isWellFormed(bytes)) {
      throw Problem.invalid("The body is not UTF-8. Send JSON in UTF-8.");
    }
    if (Arrays.equals(Arrays.copyOf(bytes, BYTE_ORDER_MARK.length), BYTE_ORDER_MARK)) {
      throw Problem.invalid("The body begins with a byte order mark. Send UTF-8 without one.");
    }
    Body body = new Body();
    try (JsonParser parser = JSON.of(bytes)) {
      try {
        body.readObject(parser, bytes, List.of(fields));
      } catch (IOException malformed) {
        // The parser's own message may quote a value.
        JsonLocation at = parser.currentLocation();
        throw Problem.invalid(
            "The body is not valid JSON, or repeats a name, near line %d, column %d. Correct it there."
                .formatted(at.getLineNr(), at.getColumnNr()));
      }
    } catch (IOException unreadable) {
      throw Problem.invalid("The body is not JSON. Send a JSON object.");
    }
    return body;
  }

  OptionalLong number(String field, long least, long most) {
    Long number = numbers.get(field);
    if (number != null && (number < least || number > most)) {
      throw Problem.invalid("\"%s\" must be from %d to %d.".formatted(field, least, most));
    }
    return number == null ? OptionalLong.empty() : OptionalLong.of(number);
  }

  boolean allowsUnknownParts() {
    return allowsUnknownParts;
  }

  /** A part that is {@code null} has an empty value. */
  List<Part> parts() {
    if (parts.isEmpty() && events.isEmpty()) {
      throw Problem.invalid(
          "\"parts\" must name at least one database, unless there are \"events\".");
    }
    return parts;
  }

  Set<String> waitedFor() {
    return waitedFor;
  }

  Optional<PartNames> only() {
    return Optional.ofNullable(only);
  }

  List<Event> events() {
    return events;
  }

  private void readObject(JsonParser parser, byte[] bytes, List<String> fields) throws IOException {
    JsonToken first = parser.nextToken();
    if (first == null) {
      return;
    }
    if (first != JsonToken.START_OBJECT) {
      throw Problem.invalid("The body must be a JSON object.");
    }
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String field = parser.currentName();
      if (!fields.contains(field)) {
        throw Problem.invalid(
            "Unknown field \"%s\". The fields here are: %s."
                .formatted(
                    Ascii.truncate(field, MAX_QUOTED_NAME, "..."), String.join(", ", fields)));
      }
      parser.nextToken();
      if (field.equals("parts")) {
        readParts(parser, bytes);
      } else if (field.equals("wait_for")) {
        waitedFor.addAll(readNames(parser, field, /* least= */ 1));
      } else if (field.equals(ONLY)) {
        only =
            PartNames.newBuilder()
                .addAllDatabases(readNames(parser, field, /* least= */ 0))
                .build();
      } else if (field.equals("events")) {
        readEvents(parser, bytes);
      } else if (field.equals(ALLOW_UNKNOWN_PARTS)) {
        allowsUnknownParts = readFlag(parser, field);
      } else {
        numbers.put(field, readNumber(parser, field));
      }
    }
    if (parser.nextToken() != null) {
      throw Problem.invalid("Something follows the JSON object. Send just one.");
    }
  }

  private static boolean readFlag(JsonParser parser, String field) throws IOException {
    if (!parser.currentToken().isBoolean()) {
      throw Problem.invalid("\"%s\" must be true or false.".formatted(field));
    }
    return parser.getBooleanValue();
  }

  private static long readNumber(JsonParser parser, String field) throws IOException {
    if (parser.currentToken() != JsonToken.VALUE_NUMBER_INT) {
      throw Problem.invalid("\"%s\" must be a whole number.".formatted(field));
    }
    // What does not fit is out of every field's range.
    return parser.getNumberType() == JsonParser.NumberType.BIG_INTEGER
        ? Long.MAX_VALUE
        : parser.getLongValue();
  }

  private void readParts(JsonParser parser, byte[] bytes) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw Problem.invalid("\"parts\" must be an object, with a field for each database.");
    }
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      if (parts.size() == MAX_PARTS) {
        throw Problem.invalid("\"parts\" may name at most %d databases.".formatted(MAX_PARTS));
      }
      Part.Builder part = Part.newBuilder().setDatabase(parser.currentName());
      if (parser.nextToken() != JsonToken.VALUE_NULL) {
        part.setValue(readValue(parser, bytes));
      }
      parts.add(part.build());
    }
  }

  private static Set<String> readNames(JsonParser parser, String field, int least)
      throws IOException {
    Set<String> names = new LinkedHashSet<>();
    boolean isArray = parser.currentToken() == JsonToken.START_ARRAY;
    while (isArray
        && parser.nextToken() == JsonToken.VALUE_STRING
        && names.size() < Limits.MAX_WAITED_FOR) {
      names.add(parser.getText());
    }
    if (parser.currentToken() != JsonToken.END_ARRAY || names.size() < least) {
      throw Problem.invalid(
          "\"%s\" must be an array of %d to %d databases' names."
              .formatted(field, least, Limits.MAX_WAITED_FOR));
    }
    return names;
  }

  private void readEvents(JsonParser parser, byte[] bytes) throws IOException {
    if (parser.currentToken() != JsonToken.START_ARRAY) {
      throw Problem.invalid(EVENTS_RULE);
    }
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      Event event = readEvent(parser, bytes);
      // One too many is enough to have the update refused.
      if (events.size() <= Limits.MAX_EVENTS) {
        events.add(event);
      }
    }
  }

  private static Event readEvent(JsonParser parser, byte[] bytes) throws IOException {
    if (parser.currentToken() != JsonToken.START_OBJECT) {
      throw Problem.invalid(EVENTS_RULE);
    }
    Event.Builder event = Event.newBuilder();
    int fields = 0;
    for (; parser.nextToken() == JsonToken.FIELD_NAME; fields++) {
      String field = parser.currentName();
      boolean isText = parser.nextToken() == JsonToken.VALUE_STRING;
      if (field.equals("value")) {
        event.setValue(readValue(parser, bytes));
      } else if (field.equals("database") && isText) {
        event.setDatabase(parser.getText());
      } else if (field.equals("type") && isText) {
        event.setType(parser.getText());
      } else {
        throw Problem.invalid(EVENTS_RULE);
      }
    }
    if (fields != FIELDS_OF_AN_EVENT) {
      throw Problem.invalid(EVENTS_RULE);
    }
    return event.build();
  }

  private static ByteString readValue(JsonParser parser, byte[] bytes) throws IOException {
    int from = (int) parser.currentTokenLocation().getByteOffset();
    parser.skipChildren().finishToken();
    return Json.withoutSpace(bytes, from, (int) parser.currentLocation().getByteOffset());
  }
}
