package io.fencepost.targets.jdbc.mariadb;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.BooleanNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.Limits;
import io.fencepost.targets.jdbc.values.Bytes;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.Numbers;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.ValueForm;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one column's values travel to MariaDB and back. The server turns each into text or bytes,
 * since the driver's own conversions lose what is not UTF-8, or not a date of the calendar.
 *
 * @param declared the type as SHOW COLUMNS gives it
 * @param collation of text, and otherwise "" or "binary"
 */
public record MariaDbColumn(
    String name, String declared, String collation, boolean isRequired, Encoding encoding)
    implements Column {
  private static final Pattern GENERATED = Pattern.compile("(?i)(VIRTUAL|STORED) GENERATED");

  private static final ValueForm FREE_TEXT = new ValueForm.Flagged();

  /** No UTF-8 begins with these. The first comes before a value's own bytes. */
  private static final byte RAW = (byte) 0xff;

  private static final byte TOO_LARGE = (byte) 0xfe;

  public enum Encoding {
    DECIMAL(Scalar.NUMBER),
    /** A number that the server would take for something else, were it sent as text. */
    UNSIGNED(Scalar.NUMBER),
    FLOAT(new ValueForm.OneZero(Scalar.FLOAT)),
    DOUBLE(new ValueForm.OneZero(Scalar.DOUBLE)),
    TIME(Scalar.TIME),
    TIMESTAMP(Scalar.SERVER_TIME),
    /** A UUID or a network address, as the server prints it. */
    PRINTED(Scalar.HEX),
    TEXT(Scalar.TEXT),
    JSON(Scalar.JSON),
    BYTES(new ValueForm.Binary());

    @SuppressWarnings("ImmutableEnumChecker") // Every form is.
    private final ValueForm form;

    Encoding(ValueForm form) {
      this.form = form;
    }
  }

  /** As SHOW FULL COLUMNS describes a column. */
  record Description(String declared, String collation, boolean isRequired, String extra) {}

  /** MariaDB's JSON is text with a constraint, which only a result's description tells of. */
  static MariaDbColumn of(String name, Description column, boolean isJson) throws SQLException {
    if (GENERATED.matcher(column.extra()).find()) {
      throw Column.generated(name);
    }
    String declared = column.declared();
    Encoding encoding =
        switch (typeOf(declared)) {
          case "tinyint", "smallint", "mediumint", "int", "bigint", "decimal" -> Encoding.DECIMAL;
          case "bit" -> Encoding.UNSIGNED;
          case "year" -> declared.startsWith("year(2)") ? null : Encoding.UNSIGNED;
          case "float" -> Encoding.FLOAT;
          case "double" -> Encoding.DOUBLE;
          case "date", "time", "datetime" -> Encoding.TIME;
          case "timestamp" -> Encoding.TIMESTAMP;
          case "uuid", "inet4", "inet6" -> Encoding.PRINTED;
          case "char", "varchar", "tinytext", "text", "mediumtext", "longtext", "json" ->
              isJson ? Encoding.JSON : Encoding.TEXT;
          case "enum", "set" -> Encoding.TEXT;
          case "binary", "varbinary", "tinyblob", "blob", "mediumblob", "longblob" ->
              Encoding.BYTES;
          case "geometry", "point", "linestring", "polygon", "geometrycollection" -> Encoding.BYTES;
          case "multipoint", "multilinestring", "multipolygon" -> Encoding.BYTES;
          default -> null;
        };
    if (encoding == null) {
      throw Column.unknownType(name, declared);
    }
    return new MariaDbColumn(name, declared, column.collation(), column.isRequired(), encoding);
  }

  /** Without its length and attributes. */
  String type() {
    return typeOf(declared);
  }

  /** A collation's name begins with its character set's. MySQL's JSON has none. */
  String charset() {
    return collation.isEmpty() ? "utf8mb4" : collation.replaceFirst("_.*", "");
  }

  @Override
  public ValueForm form() {
    return isFreeText() ? FREE_TEXT : encoding.form;
  }

  /** Zero and invalid dates, an enum's error value, and what FLOAT(M,D) would round again. */
  @Override
  public boolean isIrreplaceable() {
    return switch (encoding) {
      case JSON, TIMESTAMP -> true;
      case TIME -> isOfType("date");
      case TEXT -> !isFreeText();
      case FLOAT, DOUBLE -> declared.contains(",");
      default -> false;
    };
  }

  /** The expression that {@link #fieldOf} reads. */
  String selected() {
    String sql =
        switch (encoding) {
          case DECIMAL, UNSIGNED -> "CONCAT(%1$s + 0)";
          // A float prints only six digits, and FLOAT(M,D) only D decimals.
          case FLOAT, DOUBLE -> "CONCAT(CAST(%1$s AS DOUBLE))";
          case TIME, PRINTED -> "CONCAT(%1$s)";
          case TIMESTAMP -> MariaDbTimestamps.SELECTED;
          case TEXT, JSON -> bounded(textOrBytes());
          case BYTES -> bounded("CONCAT(x'ff', CAST(%1$s AS BINARY))");
        };
    // Under sql_mode ORACLE, CONCAT passes over a NULL.
    return ("IF(%1$s IS NULL, NULL, " + sql + ")").formatted(name);
  }

  /** An expression that is never NULL, and differs for any two values. */
  String quoted() {
    boolean isExactAsBytes =
        switch (encoding) {
          case FLOAT, DOUBLE, TIMESTAMP -> false;
          default -> true;
        };
    return "QUOTE(CAST(%s AS BINARY))".formatted(isExactAsBytes ? name : selected());
  }

  JsonNode fieldOf(byte @Nullable [] selected) throws RejectedValue {
    if (selected == null) {
      return NullNode.getInstance();
    }
    if (selected.length > 0 && selected[0] == TOO_LARGE) {
      return MissingNode.getInstance();
    }
    if (selected.length > 0 && selected[0] == RAW) {
      byte[] bytes = Arrays.copyOfRange(selected, 1, selected.length);
      return encoding == Encoding.BYTES
          ? TextNode.valueOf(Bytes.spell(bytes))
          : Bytes.escape(bytes);
    }
    String text = new String(selected, UTF_8);
    return switch (encoding) {
      case DECIMAL, UNSIGNED -> numberOf(text);
      case FLOAT -> Fields.parse(Numbers.shortest((float) Double.parseDouble(text)));
      case DOUBLE -> Fields.parse(text);
      case TIME -> TextNode.valueOf(text.replace(' ', 'T'));
      case TIMESTAMP -> TextNode.valueOf(MariaDbTimestamps.fieldOf(text));
      case JSON -> JsonText.fieldOf(text);
      case PRINTED, TEXT, BYTES -> TextNode.valueOf(text);
    };
  }

  /** The expression that takes {@link #parametersOf}. */
  String placeholder() {
    return switch (encoding) {
      case UNSIGNED -> "CAST(? AS UNSIGNED)";
      case TIMESTAMP -> MariaDbTimestamps.PLACEHOLDER;
      default -> "?";
    };
  }

  List<@Nullable Object> parametersOf(JsonNode field, String sessionZone) throws RejectedValue {
    if (encoding == Encoding.TIMESTAMP) {
      return MariaDbTimestamps.parametersOf(Fields.text(field), sessionZone);
    }
    return Arrays.asList(new Object[] {field.isNull() ? null : parameterOf(field)});
  }

  private Object parameterOf(JsonNode field) throws RejectedValue {
    boolean hasFlags = isFreeText() || encoding == Encoding.BYTES;
    String text = Objects.toString(hasFlags ? MariaDb.bound(field) : Fields.text(field));
    return switch (encoding) {
      case DECIMAL, DOUBLE -> Objects.requireNonNull(MariaDb.bound(field));
      case UNSIGNED -> wholeNumberOf(field);
      // The server would round twice, and finds the largest float's shortest spelling too large.
      case FLOAT -> Double.toString(Float.parseFloat(Numbers.require(field, name).toString()));
      case TEXT -> Bytes.isEscaped(field) ? Bytes.unescape(field) : text;
      case JSON -> Bytes.isEscaped(field) ? Bytes.unescape(field) : JsonText.textOf(field);
      case BYTES -> bytesOf(text);
      case TIME, TIMESTAMP, PRINTED -> text;
    };
  }

  private String wholeNumberOf(JsonNode field) throws RejectedValue {
    BigDecimal number = Numbers.require(field, name);
    boolean isShort = Math.abs((long) number.scale()) < 100;
    return isShort ? number.stripTrailingZeros().toPlainString() : number.toString();
  }

  private boolean isFreeText() {
    return encoding == Encoding.TEXT && !isOfType("enum") && !isOfType("set");
  }

  /** It is asked for every value, so it takes no regular expression. */
  private boolean isOfType(String start) {
    return declared.regionMatches(/* ignoreCase= */ true, 0, start, 0, start.length());
  }

  /** An earlier version adopted whatever was not UTF-8 as U+FFFD, which must not replace it. */
  private byte[] bytesOf(String text) throws RejectedValue {
    if (Bytes.areSpelled(text)) {
      return Bytes.parse(text);
    }
    if (text.startsWith(Bytes.PREFIX) || text.contains("\ufffd")) {
      throw new RejectedValue(
          "The field for " + name + " must be \\x and then two hexadecimal digits for each byte.");
    }
    return text.getBytes(UTF_8);
  }

  private JsonNode numberOf(String text) throws RejectedValue {
    boolean isBoolean = declared.startsWith("tinyint(1)") || declared.equals("bit(1)");
    return isBoolean && (text.equals("0") || text.equals("1"))
        ? BooleanNode.valueOf(text.equals("1"))
        : Fields.parse(text);
  }

  /** UTF-8 if that leads back to the same bytes. Unlike utf8mb4, utf16 has no lone surrogates. */
  private String textOrBytes() {
    String unicode = charset().equals("binary") ? "CONVERT(%1$s USING utf8mb4)" : "%1$s";
    String back = "CONVERT(" + unicode + " USING utf16)";
    String charset = charset().equals("binary") ? "utf8mb4" : charset();
    return "IF(CAST(CONVERT("
        + back
        + " USING "
        + charset
        + ") AS BINARY) = CAST(%1$s AS BINARY), CAST(CONVERT(%1$s USING utf8mb4) AS BINARY),"
        + " CONCAT(x'ff', CAST(%1$s AS BINARY)))";
  }

  /**
   * A function whose result is beyond max_allowed_packet gives NULL, with no more than a warning.
   */
  private static String bounded(String sql) {
    return "COALESCE(IF(LENGTH(%%1$s) > %d, NULL, %s), x'fe')"
        .formatted(4 * Limits.MAX_PART_BYTES, sql);
  }

  private static String typeOf(String declared) {
    return declared.replaceFirst("(?s)\\W.*", "").toLowerCase(Locale.ROOT);
  }
}
