package io.fencepost.core.base;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.JsonParsers;
import io.fencepost.protocol.JsonTrees;
import java.io.IOException;

/** Parts as JSON. Numbers keep their spelling, since they may be money or doses. */
public final class Json {
  private static final ObjectMapper MAPPER =
      JsonMapper.builder(
              JsonFactory.builder()
                  .disable(JsonFactory.Feature.INTERN_FIELD_NAMES)
                  .disable(JsonFactory.Feature.CHARSET_DETECTION)
                  .enable(JsonWriteFeature.COMBINE_UNICODE_SURROGATES_IN_UTF8)
                  .disable(StreamReadFeature.INCLUDE_SOURCE_IN_LOCATION)
                  .build())
          .build();

  private static final JsonParsers PARSERS = new JsonParsers(MAPPER.getFactory());

  private Json() {}

  /** Whether the bytes are exactly one JSON value in UTF-8. */
  public static boolean isValid(ByteString text) {
    return isValid(text, false);
  }

  /** The same, and no object repeats a name. Readers differ on which of its values would count. */
  public static boolean isUnambiguous(ByteString text) {
    return PlainJson.passes(text) || isValid(text, true);
  }

  /** Drops the space between tokens, so that a write is the same however it was laid out. */
  public static ByteString withoutSpace(byte[] json, int from, int until) {
    byte[] kept = new byte[until - from];
    int size = 0;
    boolean inString = false;
    boolean escaped = false;
    for (int at = from; at < until; at++) {
      byte next = json[at];
      if (inString || next > ' ') {
        kept[size++] = next;
      }
      inString ^= next == '"' && !escaped;
      escaped = next == '\\' && !escaped;
    }
    return ByteString.copyFrom(kept, 0, size);
  }

  static boolean isValid(ByteString text, boolean uniqueNames) {
    try (JsonParser parser = parserOf(text, uniqueNames)) {
      if (parser.nextToken() == null) {
        return false;
      }
      parser.skipChildren();
      return parser.nextToken() == null && text.isValidUtf8();
    } catch (IOException malformed) {
      return false;
    }
  }

  /** How many arrays and objects the text has, without making any. */
  public static int containersIn(ByteString text) throws IOException {
    return JsonTrees.containersIn(PARSERS.of(text.toByteArray()));
  }

  /** The value, or empty if it is JSON's null, which deletes a part. */
  public static ByteString orDeletion(ByteString value) {
    if (value.isEmpty()) {
      return value;
    }
    byte first = value.byteAt(0);
    boolean mayBeNull = first == 'n' || first <= ' ';
    return mayBeNull && value.toStringUtf8().strip().equals("null") ? ByteString.EMPTY : value;
  }

  public static JsonNode parse(ByteString text) throws IOException {
    return JsonTrees.read(PARSERS.of(text.toByteArray()));
  }

  /** Fails on a repeated name, of which a tree would keep only one value. */
  public static JsonNode parseUnambiguous(ByteString text) throws IOException {
    return JsonTrees.read(parserOf(text, true));
  }

  private static JsonParser parserOf(ByteString text, boolean uniqueNames) throws IOException {
    return PARSERS
        .of(text.toByteArray())
        .configure(JsonParser.Feature.STRICT_DUPLICATE_DETECTION, uniqueNames);
  }

  /** Fails on a tree that is nested too deeply to be read again. */
  public static ByteString write(JsonNode tree) throws IOException {
    return UnsafeByteOperations.unsafeWrap(MAPPER.writeValueAsBytes(tree));
  }
}
