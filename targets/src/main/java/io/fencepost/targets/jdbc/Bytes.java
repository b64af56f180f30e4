package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.HexFormat;

/**
 * Bytes in a part. They are spelled as PostgreSQL spells them: {@code \x}, and two hexadecimal
 * digits for each. In a column of text, bytes that Unicode cannot stand for are {@code {"$bytes":
 * "\x..."}}.
 */
final class Bytes {
  static final String PREFIX = "\\x";
  private static final String ESCAPE = "$bytes";

  private Bytes() {}

  static String spell(byte[] bytes) {
    return PREFIX + HexFormat.of().formatHex(bytes);
  }

  static boolean areSpelled(String text) {
    return text.startsWith(PREFIX)
        && text.length() % 2 == 0
        && text.chars().skip(PREFIX.length()).allMatch(HexFormat::isHexDigit);
  }

  /** Takes text that {@link #areSpelled} has passed. */
  static byte[] parse(String text) {
    return HexFormat.of().parseHex(text, PREFIX.length(), text.length());
  }

  static JsonNode escape(byte[] bytes) {
    return JsonNodeFactory.instance.objectNode().put(ESCAPE, spell(bytes));
  }

  static boolean isEscaped(JsonNode field) {
    return field.size() == 1 && areSpelled(field.path(ESCAPE).asText());
  }

  static byte[] unescape(JsonNode field) {
    return parse(field.path(ESCAPE).asText());
  }
}
