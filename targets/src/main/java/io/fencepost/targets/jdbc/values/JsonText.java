package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.core.StreamReadConstraints;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.fencepost.protocol.JsonParsers;

/**
 * What a JSON column holds, as a field. That is the JSON itself wherever a part can carry it.
 * Otherwise it is {@code {"$json": "the text"}}: for JSON's null, since a null field is SQL's NULL,
 * and for repeated names, half a surrogate pair, and what is too deep or too long a number.
 */
public final class JsonText {
  private static final String ESCAPE = "$json";

  /** Leaves room for the levels that a mapping and a request put around the field. */
  private static final JsonParsers FITS_A_PART =
      new JsonParsers(
          Fields.JSON
              .rebuild()
              .streamReadConstraints(StreamReadConstraints.builder().maxNestingDepth(900).build())
              .build());

  /** PostgreSQL writes every zero of 1e2000. */
  private static final JsonParsers LONG_NUMBERS =
      new JsonParsers(
          Fields.JSON
              .rebuild()
              .streamReadConstraints(
                  StreamReadConstraints.builder().maxNumberLength(Numbers.MAX_CHARS).build())
              .build());

  private JsonText() {}

  public static JsonNode fieldOf(String text) {
    try {
      JsonNode json = Fields.parse(FITS_A_PART, text);
      boolean isAmbiguous =
          json.isNull() || json.isMissingNode() || isEscaped(json) || Bytes.isEscaped(json);
      return isAmbiguous || !Fields.isUnicode(json) ? escape(text) : json;
    } catch (RejectedValue beyondAPart) {
      return escape(text);
    }
  }

  /** Takes a field that is not null. */
  public static String textOf(JsonNode field) {
    return isEscaped(field) ? field.get(ESCAPE).asText() : field.toString();
  }

  /** The order of names and the spelling of numbers do not count, since jsonb keeps neither. */
  public static boolean same(JsonNode field, JsonNode held) {
    try {
      return textOf(field).equals(textOf(held))
          || unescape(field).equals(JsonText::compare, unescape(held));
    } catch (RejectedValue unreadable) {
      return false;
    }
  }

  /** The same for a value from before there were escapes. */
  public static boolean spells(String text, JsonNode value) {
    try {
      return value.equals(JsonText::compare, Fields.parse(text));
    } catch (RejectedValue unreadable) {
      return false;
    }
  }

  private static JsonNode escape(String text) {
    return JsonNodeFactory.instance.objectNode().put(ESCAPE, text);
  }

  private static boolean isEscaped(JsonNode field) {
    return field.size() == 1 && field.path(ESCAPE).isTextual();
  }

  private static JsonNode unescape(JsonNode field) throws RejectedValue {
    return isEscaped(field) ? Fields.parse(LONG_NUMBERS, textOf(field)) : field;
  }

  private static int compare(JsonNode one, JsonNode other) {
    if (one.isNumber() && other.isNumber()) {
      return Math.abs(one.decimalValue().compareTo(other.decimalValue()));
    }
    return one.equals(other) ? 0 : 1;
  }
}
