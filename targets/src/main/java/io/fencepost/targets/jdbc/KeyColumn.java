package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.base.CharMatcher;
import com.google.common.base.Utf8;
import io.fencepost.targets.jdbc.values.Bytes;
import io.fencepost.targets.jdbc.values.Column;
import java.math.BigInteger;
import java.sql.SQLException;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns entities into a mapped table's keys, and back. A row has one spelling only: if 7 and 007
 * both reached row 7, it would have two fences, and so none.
 *
 * @param maxLength of text or bytes; 0 or less if there is none
 */
public record KeyColumn(String prefix, Kind kind, int maxLength) {
  public enum Kind {
    INTEGER,
    /** A whole number that may take all 64 bits. */
    UNSIGNED,
    UUID,
    TEXT,
    /** Text that the server pads with spaces. */
    PADDED,
    /** Spelled as text where they are UTF-8, and otherwise as {@link Bytes}. */
    BYTES
  }

  private static final int DIGITS_OF_ANY_LONG = 18;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final Pattern INTEGER = Pattern.compile("0|-?[1-9][0-9]{0,19}");
  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  public static SQLException refusal(String column, String type) {
    return Column.refusal(
        column,
        "a key column cannot be of type %s. Name one of whole numbers, UUIDs or VARCHAR."
            .formatted(type));
  }

  /** Null if no row can be this entity's. */
  @Nullable String keyOf(String entity) {
    if (!entity.startsWith(prefix)) {
      return null;
    }
    String key = entity.substring(prefix.length());
    boolean fits =
        switch (kind) {
          case INTEGER -> fitsBits(key, Long.SIZE - 1);
          case UNSIGNED -> fitsBits(key, Long.SIZE) && !key.startsWith("-");
          case UUID -> UUID.matcher(key).matches();
          case TEXT -> fitsAsText(key);
          case PADDED -> fitsAsText(key) && !key.endsWith(" ");
          case BYTES -> fitsLength(bytesOf(key).length) && spell(bytesOf(key)).equals(key);
        };
    return fits ? key : null;
  }

  /** Of those entities that can have a row. */
  List<String> keysOf(List<String> entities) {
    return entities.stream().map(this::keyOf).filter(Objects::nonNull).distinct().toList();
  }

  /** Takes a key as the server prints it, perhaps with zeros in front or spaces behind. */
  public String spell(String printed) {
    return switch (kind) {
      case INTEGER, UNSIGNED ->
          isPlainNumber(printed) ? printed : new BigInteger(printed).toString();
      case PADDED -> CharMatcher.is(' ').trimTrailingFrom(printed);
      case UUID, TEXT, BYTES -> printed;
    };
  }

  public static String spell(byte[] key) {
    String text = new String(key, UTF_8);
    return Utf8.isWellFormed(key) && !Bytes.areSpelled(text) ? text : Bytes.spell(key);
  }

  public static byte[] bytesOf(String key) {
    return Bytes.areSpelled(key) ? Bytes.parse(key) : key.getBytes(UTF_8);
  }

  /** What every entity must look like, for a message. */
  String rule() {
    String key =
        switch (kind) {
          case INTEGER, UNSIGNED -> "a whole number without leading zeros";
          case UUID -> "a UUID in lower case";
          case TEXT, PADDED, BYTES -> "text that the key column keeps unchanged";
        };
    return prefix.isEmpty() ? key : "'" + prefix + "' and then " + key;
  }

  private static boolean fitsBits(String key, int bits) {
    return isPlainNumber(key)
        || INTEGER.matcher(key).matches() && new BigInteger(key).bitLength() <= bits;
  }

  /** Most keys are, and each is looked at several times in a delivery. */
  private static boolean isPlainNumber(String key) {
    return !key.isEmpty()
        && key.length() <= DIGITS_OF_ANY_LONG
        && key.charAt(0) != '0'
        && DIGITS.matchesAllOf(key);
  }

  private boolean fitsAsText(String key) {
    return key.indexOf('\0') < 0 && fitsLength(key.codePointCount(0, key.length()));
  }

  private boolean fitsLength(int length) {
    return maxLength <= 0 || length <= maxLength;
  }
}
