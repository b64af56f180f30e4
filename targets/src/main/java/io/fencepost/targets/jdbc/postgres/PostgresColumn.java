package io.fencepost.targets.jdbc.postgres;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.MissingNode;
import com.fasterxml.jackson.databind.node.NullNode;
import io.fencepost.protocol.Limits;
import io.fencepost.targets.jdbc.values.Column;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.Numbers;
import io.fencepost.targets.jdbc.values.RejectedValue;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * How one column's values travel to PostgreSQL and back.
 *
 * @param declared the type as the table has it, with its length
 */
record PostgresColumn(
    String name,
    String declared,
    String underlying,
    boolean isRequired,
    PostgresTypes.Type type,
    ValueForm form)
    implements Column {
  /** A longer one is not fetched. jsonb's spaces make a value longer than it is in a part. */
  private static final int MAX_CHARS = 2 * Limits.MAX_PART_BYTES;

  /** A megabyte of 1e99999 would be gigabytes once the server has written the zeros out. */
  private static final int MAX_ZEROS = 16_384;

  /** A string, which is skipped, or a number too long for a part, which becomes a string. */
  private static final Pattern LONG_NUMBER =
      Pattern.compile("\"(?:[^\"\\\\]++|\\\\.)*+\"|(?<digits>[-\\d.]{1000,}+)|[-\\d.]++");

  private static final Pattern ALWAYS_SMALL =
      Pattern.compile(
          "boolean|smallint|integer|bigint|real|double precision|date|uuid|time(stamp)?(\\(\\d\\))? with(out)? time zone"
              + "|(numeric|character|character varying)\\([12]?\\d?\\d(,\\d+)?\\)");

  enum Encoding {
    /** As to_json gives it: a number, true, false, or the server's text. */
    SCALAR,
    /** The server's text. */
    TEXT,
    /** Text without the spaces that fill the column. */
    PADDED,
    /** A number, since the text depends on the locale. */
    MONEY,
    JSON,
    /** A JSON array, or the server's text if its bounds do not begin at 1. */
    ARRAY,
    COMPOSITE
  }

  @Override
  public boolean isIrreplaceable() {
    return type.base().equals("json");
  }

  boolean mayBeLarge() {
    return !ALWAYS_SMALL.matcher(declared).matches();
  }

  /** The expression that {@link #fieldOf} reads. */
  String selected() {
    String json =
        switch (type.encoding()) {
          case SCALAR, COMPOSITE -> "to_json(%s)";
          case TEXT, PADDED -> "to_json(%s::text)";
          case MONEY -> "to_json(%s::numeric)";
          case JSON -> "%s";
          case ARRAY ->
              "CASE WHEN %1$s::text LIKE '[%%' THEN to_json(%1$s::text) ELSE to_json(%1$s) END";
        };
    if (!mayBeLarge()) {
      return json.formatted(name) + "::text";
    }
    // The offset keeps the server from computing it twice.
    return "(SELECT CASE WHEN length(v) >= %s THEN '' ELSE v END FROM (SELECT %s::text OFFSET 0) AS s(v))"
        .formatted(MAX_CHARS, json.formatted(name));
  }

  JsonNode fieldOf(@Nullable String json) throws RejectedValue {
    if (json == null) {
      return NullNode.getInstance();
    }
    if (json.isEmpty()) {
      return MissingNode.getInstance();
    }
    if (type.encoding() == Encoding.JSON) {
      return JsonText.fieldOf(json);
    }
    return Fields.parse(json.length() < 1000 ? json : withLongNumbersQuoted(json));
  }

  /** The type to which json_to_recordset converts {@link #jsonOf}. */
  String sentAs() {
    return switch (type.encoding()) {
      case JSON -> "text";
      case MONEY -> "numeric";
      default -> declared;
    };
  }

  /** What makes a value of that type one of the column's. */
  String cast() {
    return sentAs().equals(declared) ? "" : "::" + type.bare();
  }

  /** Whether the server needs JSON to make a value of its type. */
  boolean isNested() {
    return type.encoding() == Encoding.ARRAY || type.encoding() == Encoding.COMPOSITE;
  }

  /** The place of a parameter that takes {@link #textOf}, unless the column is nested. */
  String parameter() {
    return cast().isEmpty() ? "?" : "?::" + sentAs() + cast();
  }

  /** JSON travels as a string: nested, an escaped NUL in it would be refused. */
  String jsonOf(JsonNode field) throws RejectedValue {
    String text = textOf(field);
    return text == null ? "null" : isNested() && field.isContainerNode() ? text : quoted(text);
  }

  @Nullable String textOf(JsonNode field) throws RejectedValue {
    if (field.isNull()) {
      return null;
    }
    // The server calls NaN "not supported" there, as if the fault were in the statement.
    if (type.encoding() == Encoding.MONEY) {
      Numbers.require(field, name);
    }
    boolean isNumeric =
        type.form() == ValueForm.Scalar.NUMBER
            || form().equals(new ValueForm.ArrayOf(ValueForm.Scalar.NUMBER));
    if ((isNumeric || isNested() || type.base().equals("jsonb"))
        && Numbers.zerosIn(field, isNumeric) > MAX_ZEROS) {
      throw new RejectedValue("The exponents in the field for " + name + " are too large.");
    }
    return type.encoding() == Encoding.JSON ? JsonText.textOf(field) : Fields.text(field);
  }

  static String quoted(String text) {
    StringBuilder json = new StringBuilder(text.length() + 2).append('"');
    JsonStringEncoder.getInstance().quoteAsString(text, json);
    return json.append('"').toString();
  }

  private static String withLongNumbersQuoted(String json) {
    Matcher token = LONG_NUMBER.matcher(json);
    return token.replaceAll(found -> token.group("digits") == null ? "$0" : "\"$0\"");
  }
}
