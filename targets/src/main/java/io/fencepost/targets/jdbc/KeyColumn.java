package io.fencepost.targets.jdbc;

import com.google.common.base.CharMatcher;
import com.google.common.primitives.Longs;
import java.sql.ResultSet;
import java.sql.ResultSetMetaData;
import java.sql.SQLException;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Turns entities into a mapped table's keys, and back. A row has one spelling only: if 7 and 007
 * both reached row 7, it would have two fences, and so none.
 *
 * @param type as the driver names it
 */
record KeyColumn(String prefix, Kind kind, String type, int maxLength) {
  enum Kind {
    INTEGER,
    UUID,
    TEXT,
    /** Text that the server pads with spaces. */
    PADDED
  }

  private static final Pattern UUID = Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  static KeyColumn of(String prefix, ResultSetMetaData columns) throws SQLException {
    String type = columns.getColumnTypeName(1).toLowerCase(Locale.ROOT);
    Kind kind =
        switch (type.replace(" unsigned", "")) {
          case "int2", "int4", "int8", "smallserial", "serial", "bigserial" -> Kind.INTEGER;
          case "tinyint", "smallint", "mediumint", "int", "integer", "bigint" -> Kind.INTEGER;
          case "uuid" -> Kind.UUID;
          case "text", "varchar", "varbinary", "citext" -> Kind.TEXT;
          case "char", "bpchar" -> Kind.PADDED;
          default ->
              throw new SQLException(
                  "A key column cannot be of type %s. Name one of text, whole numbers or UUIDs."
                      .formatted(type));
        };
    int length = columns.getPrecision(1);
    return new KeyColumn(prefix, kind, type, length > 0 ? length : Integer.MAX_VALUE);
  }

  /** Null if no row can be this entity's. */
  @Nullable String keyOf(String entity) {
    if (!entity.startsWith(prefix)) {
      return null;
    }
    String key = entity.substring(prefix.length());
    boolean fits =
        switch (kind) {
          case INTEGER -> Longs.tryParse(key) != null && key.equals(Long.valueOf(key).toString());
          case UUID -> UUID.matcher(key).matches();
          case TEXT -> fitsAsText(key);
          case PADDED -> fitsAsText(key) && !key.endsWith(" ");
        };
    return fits ? key : null;
  }

  /** From the row's first column. */
  String keyIn(ResultSet row) throws SQLException {
    return switch (kind) {
      case INTEGER -> Long.toString(row.getLong(1));
      case PADDED -> CharMatcher.is(' ').trimTrailingFrom(row.getString(1));
      case UUID, TEXT -> row.getString(1);
    };
  }

  /** What every entity must look like, for a message. */
  String rule() {
    String key =
        switch (kind) {
          case INTEGER -> "a whole number without leading zeros";
          case UUID -> "a UUID in lower case";
          case TEXT, PADDED -> "text that the key column keeps unchanged";
        };
    return prefix.isEmpty() ? key : "'" + prefix + "' and then " + key;
  }

  private boolean fitsAsText(String key) {
    return key.indexOf('\0') < 0 && key.codePointCount(0, key.length()) <= maxLength;
  }
}
