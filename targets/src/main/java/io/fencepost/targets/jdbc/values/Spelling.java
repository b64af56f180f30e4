package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CharMatcher;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One text for a column's value, for a {@link RowDigest}. It stays the same when the column is
 * widened, and in whatever time zone it is read. Stored digests rest on it, so it may never change.
 */
public final class Spelling {
  private static final Pattern FREE_TEXT =
      Pattern.compile("(character varying|varchar)[^\\[]*|\\w*text|enum\\(.*");

  /** Another spelling for a value that has no columns' values within it, if there is one. */
  interface OfScalar {
    Optional<String> spell(ValueForm form, JsonNode value);
  }

  private Spelling() {}

  /** The same for two types if a change from one to the other leaves each value's text alone. */
  public static String ofType(Column column) {
    if (column.form() == Scalar.NUMBER) {
      return "number";
    }
    if (column.form() == Scalar.TIME || column.form() == Scalar.SERVER_TIME) {
      return column.declared().replaceFirst("\\(\\d\\)", "");
    }
    return FREE_TEXT.matcher(column.declared()).matches() && column.form() != Scalar.JSON
        ? "text"
        : column.declared();
  }

  /** Null for NULL. */
  public static @Nullable String of(ValueForm form, JsonNode value) {
    return of(form, value, (anyForm, anyValue) -> Optional.empty());
  }

  static @Nullable String of(ValueForm form, JsonNode value, OfScalar other) {
    if (value.isNull()) {
      return null;
    }
    if (form instanceof ValueForm.OfList column && !value.isMissingNode()) {
      return ofCells(column, value, other);
    }
    if (form instanceof ValueForm.ArrayOf array && value.isArray()) {
      StringJoiner elements = new StringJoiner("", "[", "]");
      value.forEach(
          it -> elements.add(framed(of(it.isArray() ? form : array.element(), it, other))));
      return elements.toString();
    }
    if (form instanceof ValueForm.Composite composite && value.isObject()) {
      StringJoiner attributes = new StringJoiner("", "{", "}");
      new TreeMap<>(composite.attributes())
          .forEach(
              (name, inner) -> {
                if (value.hasNonNull(name)) {
                  attributes.add(framed(name) + framed(of(inner, value.get(name), other)));
                }
              });
      return attributes.toString();
    }
    if (value.isMissingNode()) {
      return "too large";
    }
    if (value.isContainerNode() && Bytes.isEscaped(value)) {
      return ofJson(value);
    }
    return other.spell(form, value).orElseGet(() -> ofScalar(form, value));
  }

  /** Without any cell it is NULL, like a column that has never been written. */
  private static @Nullable String ofCells(ValueForm.OfList column, JsonNode list, OfScalar other) {
    StringBuilder cells = new StringBuilder();
    try {
      column.forEachCell(
          list,
          (key, cell) ->
              cells.append(framed(key)).append(framed(of(column.ofCells(), cell, other))));
    } catch (RejectedValue noList) {
      return "no list";
    }
    return cells.isEmpty() ? null : cells.toString();
  }

  static String ofJson(Object json) {
    return "json " + json;
  }

  private static String ofScalar(ValueForm form, JsonNode value) {
    if (form == Scalar.JSON) {
      return ofJson(value);
    }
    BigDecimal number = form == Scalar.NUMBER ? Numbers.valueOf(value) : null;
    if (number != null) {
      return "number " + shortest(number);
    }
    String text = String.valueOf(Fields.text(value));
    boolean isTime = form == Scalar.SERVER_TIME || form.ofText() == Scalar.TIME;
    return "text " + (isTime ? Times.normalize(text) : text);
  }

  /** BigDecimal would take seconds to strip a hundred thousand zeros. */
  private static String shortest(BigDecimal number) {
    BigInteger unscaled = number.unscaledValue();
    String digits =
        unscaled.bitLength() < Long.SIZE
            ? Long.toString(unscaled.longValue())
            : unscaled.toString();
    String kept = CharMatcher.is('0').trimTrailingFrom(digits);
    long exponent = (long) digits.length() - kept.length() - number.scale();
    return number.signum() == 0 ? "0" : kept + "e" + exponent;
  }

  private static String framed(@Nullable String text) {
    return text == null ? "-" : text.length() + ":" + text;
  }
}
