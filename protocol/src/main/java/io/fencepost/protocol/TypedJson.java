package io.fencepost.protocol;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonLocation;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.exc.StreamConstraintsException;
import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.charset.StandardCharsets;

/**
 * The one parser for JSON that a person has typed or saved: exactly one value, in which no object
 * repeats a name. Jackson itself reads past a byte order mark, and knows UTF-16.
 */
public final class TypedJson {
  private static final JsonParsers STRICT =
      new JsonParsers(
          JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build());

  private static final String NOT_UNICODE = "Its encoding is wrong. Save it as UTF-8.";

  private TypedJson() {}

  public static JsonNode read(String text, String what) {
    return read(text.getBytes(StandardCharsets.UTF_8), what);
  }

  /**
   * @param what begins the message, as "The patch" or a file's name does
   * @throws IllegalArgumentException with the place and the cause. It quotes no value, which may be
   *     a password or a patient's.
   */
  public static JsonNode read(byte[] bytes, String what) {
    try (JsonParser parser = STRICT.of(bytes)) {
      return read(parser, what);
    } catch (IOException undecodable) {
      throw refusal(what, "", NOT_UNICODE);
    }
  }

  private static JsonNode read(JsonParser parser, String what) throws IOException {
    JsonNode json;
    try {
      json = JsonTrees.read(parser);
    } catch (JsonProcessingException malformed) {
      JsonLocation at = malformed.getLocation();
      String place =
          at == null ? "" : " at line %d, column %d".formatted(at.getLineNr(), at.getColumnNr());
      throw refusal(what, place, causeOf(malformed, parser));
    } catch (NumberFormatException beyondAnInt) {
      throw refusal(what, "", "A number's exponent is too large.");
    }
    if (json.isMissingNode()) {
      throw refusal(what, "", "It is empty.");
    }
    return json;
  }

  private static String causeOf(JsonProcessingException malformed, JsonParser parser) {
    String said = malformed.getOriginalMessage();
    if (malformed instanceof StreamConstraintsException) {
      return "It is nested too deeply, or has too long a number, name or string.";
    } else if (said.startsWith("Duplicate field")) {
      return said + ". Give each name once.";
    } else if (said.contains("(non-standard) comment")) {
      return "JSON has no comments. Take it out.";
    } else if (isPastTheValue(parser) || isStrayClose(said, parser)) {
      return "Something follows the end of the value. Look for a closing brace too many.";
    } else if (said.startsWith("Invalid UTF-8")) {
      return "A character is out of place, or is not UTF-8. Use straight quotes, and save it as UTF-8.";
    } else if (said.startsWith("Unexpected end-of-input")) {
      return "It ends too early. Look for a missing quote, bracket or brace.";
    } else if (said.startsWith("Illegal unquoted character")) {
      return "A string has a line break or a tab. Write it on one line, or use \\n and \\t.";
    } else if (said.startsWith("Unrecognized character escape")) {
      return "A backslash in a string must be doubled.";
    }
    return "Look there for a comma too many or too few, or for text without straight double quotes.";
  }

  private static boolean isStrayClose(String said, JsonParser parser) {
    return said.startsWith("Unexpected close marker") && parser.getParsingContext().inRoot();
  }

  private static boolean isPastTheValue(JsonParser parser) {
    JsonStreamContext root = parser.getParsingContext();
    while (!root.inRoot()) {
      root = root.getParent();
    }
    return root.getEntryCount() > 1
        || (parser.getParsingContext().inRoot() && parser.hasCurrentToken());
  }

  private static IllegalArgumentException refusal(String what, String place, String cause) {
    return new IllegalArgumentException("%s is not valid JSON%s. %s".formatted(what, place, cause));
  }
}
