package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import java.util.HexFormat;

/**
 * Bytes in a part. They are spelled as PostgreSQL spells them: {@code \x}, and two hexadecimal
 * digits for each. In a column of text, bytes that Unicode cannot stand for are {@code {"$bytes":
 * "\x..."}}.
 */
public final class Bytes {
  public static final String PREFIX = "\\x";
  private static final String ESCAPE = "$bytes";

  private Bytes() {}

  public static String spell(byte[] bytes) {
    return PREFIX + HexFormat.of().formatHex(bytes);
  }

  public static boolean areSpelled(String text) {
    return text.startsWith(PREFIX)
        && text.length() % 2 == 0
        && text.chars().skip(PREFIX.length()).allMatch(HexFormat::isHexDigit);
  }

  /** Takes text that {@link #areSpelled} has passed. */
  public static byte[] parse(String text) {
    return HexFormat.of().parseHex(text, PREFIX.length(), text.length());
  }

  public static JsonNode escape(byte[] bytes) {
    return JsonNodeFactory.instance.objectNode().put(ESCAPE, spell(bytes));
  }

  public static boolean isEscaped(JsonNode field) {
    return field.size() == 1 && areSpelled(field.path(ESCAPE).asText());
  }

  public static byte[] unescape(JsonNode field) {
    return parse(field.path(ESCAPE).asText());
  }
}
