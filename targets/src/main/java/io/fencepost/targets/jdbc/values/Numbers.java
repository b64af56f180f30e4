package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.core.io.NumberInput;
import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.math.MathContext;
import java.math.RoundingMode;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Compares fields with numeric columns. A field may be a number, its digits, true or false. */
public final class Numbers {
  /** The longest that PostgreSQL can hold. */
  static final int MAX_CHARS = 150_000;

  private static final Pattern NUMBER = Pattern.compile("[-+]?\\d+(\\.\\d+)?([eE][-+]?\\d{1,9})?");

  /** An exponent up to this costs hardly more than its own spelling. */
  private static final int FREE_ZEROS = 40;

  /** Enough to name any float. */
  private static final int FLOAT_DIGITS = 9;

  private Numbers() {}

  static boolean same(JsonNode field, JsonNode held) {
    BigDecimal number = valueOf(field);
    BigDecimal other = valueOf(held);
    return number != null && other != null && number.compareTo(other) == 0;
  }

  /**
   * A binary fraction has many decimal spellings. It keeps a field if it is right in every digit
   * that the field has: a float keeps 0.1 and 0.100000001, but not 0.123456789.
   */
  static boolean sameFloating(JsonNode field, JsonNode held, ToDoubleFunction<String> parse) {
    BigDecimal number = valueOf(field);
    if (number == null || field.isBoolean() || !held.isNumber()) {
      return same(field, held);
    }
    double stored = parse.applyAsDouble(held.asText());
    if (!Double.isFinite(stored)
        || Double.compare(stored, parse.applyAsDouble(field.asText())) != 0) {
      return false;
    }
    return same(field, held)
        || round(stored, number.stripTrailingZeros().precision()).compareTo(number) == 0;
  }

  /** The fewest digits that name that float. Before Java 19, Float.toString may give more. */
  public static String shortest(float value) {
    for (int digits = 1; digits < FLOAT_DIGITS; digits++) {
      BigDecimal rounded = round(value, digits);
      if (Float.parseFloat(rounded.toString()) == value) {
        return rounded.scale() < 0 && Math.abs(value) < 1e15
            ? rounded.toPlainString()
            : rounded.toString();
      }
    }
    return round(value, FLOAT_DIGITS).toString();
  }

  /** How much longer the numbers in a field become when a server writes out their exponents. */
  public static long zerosIn(JsonNode field, boolean stringsAreNumbers) {
    long zeros = 0;
    for (JsonNode inner : field) {
      zeros += zerosIn(inner, stringsAreNumbers);
    }
    BigDecimal number = field.isNumber() || stringsAreNumbers ? valueOf(field) : null;
    return number == null
        ? zeros
        : Math.max(0, Math.abs((long) number.scale()) - field.asText().length() - FREE_ZEROS);
  }

  public static BigDecimal require(JsonNode field, String column) throws RejectedValue {
    BigDecimal number = valueOf(field);
    if (number == null) {
      throw new RejectedValue("The field for " + column + " must be a number.");
    }
    return number;
  }

  public static @Nullable BigDecimal valueOf(JsonNode value) {
    if (value.isBoolean()) {
      return value.asBoolean() ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    if (value.isNumber()) {
      return value.decimalValue();
    }
    String text = value.asText();
    return text.length() <= MAX_CHARS && NUMBER.matcher(text).matches()
        ? NumberInput.parseBigDecimal(text, /* useFastParser= */ true)
        : null;
  }

  private static BigDecimal round(double value, int digits) {
    return new BigDecimal(value).round(new MathContext(digits, RoundingMode.HALF_EVEN));
  }
}
