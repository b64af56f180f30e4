package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a column's type can hold at all. A write counts only if the column then holds the
 * {@linkplain ValueForm#same same} value, so no trigger, mode or setting lets a field pass that is
 * beyond this. In any doubt, a field may fit.
 *
 * @param limit what it keeps, in words
 * @param mayFit takes a field that is not null
 */
public record Capacity(String limit, Predicate<JsonNode> mayFit) {
  private static final Pattern TYPE =
      Pattern.compile(
          "(?<name>[a-z ]+?)(\\((?<size>\\d{1,9})(,(?<scale>-?\\d{1,4}))?\\))?"
              + "(?<unsigned> unsigned)?( zerofill)?(?<zone> with(out)? time zone)?");
  private static final Pattern UUID =
      Pattern.compile("\\p{XDigit}{8}(-\\p{XDigit}{4}){3}-\\p{XDigit}{12}");
  private static final Map<String, Integer> BITS =
      Map.of("tinyint", 8, "smallint", 16, "mediumint", 24, "int", 32, "integer", 32, "bigint", 64);

  /** A longer number would take long to judge. */
  private static final int MAX_JUDGED_DIGITS = 1_000;

  /** A column of numbers may read back as one of these. */
  private static final Set<String> WORDS = Set.of("NaN", "Infinity", "-Infinity", "true", "false");

  /** Empty if nothing is sure to be beyond it. */
  public static Optional<Capacity> of(Column column) {
    Matcher type = TYPE.matcher(column.underlying());
    ValueForm form = column.form();
    if (!type.matches()) {
      return Optional.empty();
    } else if (form == Scalar.NUMBER) {
      return ofExactNumbers(type);
    } else if (form == Scalar.TIME || form == Scalar.SERVER_TIME) {
      return ofTimes(type, /* mayHoldAnyDay= */ column.isIrreplaceable());
    }
    boolean isText = form == Scalar.TEXT || form instanceof ValueForm.Flagged;
    String size = type.group("size");
    return Optional.ofNullable(
        switch (type.group("name")) {
          case "char", "varchar", "character", "character varying" ->
              isText && size != null ? ofText(Integer.parseInt(size)) : null;
          case "real", "float" -> size == null ? ofFloats(form, "7", Capacity::asFloat) : null;
          case "double", "double precision" ->
              size == null ? ofFloats(form, "15", Capacity::asDouble) : null;
          case "uuid" ->
              new Capacity(
                  "a UUID with its dashes", field -> UUID.matcher(field.asText()).matches());
          default -> null;
        });
  }

  private static Optional<Capacity> ofExactNumbers(Matcher type) {
    String name = type.group("name");
    Integer bits = BITS.get(name);
    if (bits != null) {
      BigInteger count = BigInteger.ONE.shiftLeft(bits);
      BigInteger least =
          type.group("unsigned") == null ? count.shiftRight(1).negate() : BigInteger.ZERO;
      BigInteger most = least.add(count).subtract(BigInteger.ONE);
      return Optional.of(between(new BigDecimal(least), new BigDecimal(most), 0));
    } else if (name.equals("boolean")) {
      return Optional.of(
          new Capacity("true or false", between(BigDecimal.ZERO, BigDecimal.ONE, 0).mayFit));
    } else if (!name.equals("numeric") && !name.equals("decimal")) {
      return Optional.empty();
    } else if (type.group("scale") == null) {
      return Optional.of(ofNumbers("numbers", (field, number) -> true));
    }
    int scale = Integer.parseInt(type.group("scale"));
    BigInteger nines =
        BigInteger.TEN.pow(Integer.parseInt(type.group("size"))).subtract(BigInteger.ONE);
    BigDecimal most = new BigDecimal(nines, scale);
    return Optional.of(
        between(type.group("unsigned") == null ? most.negate() : BigDecimal.ZERO, most, scale));
  }

  private static Capacity between(BigDecimal least, BigDecimal most, int scale) {
    return ofNumbers(
        "numbers from %s to %s, in steps of %s"
            .formatted(
                least.toPlainString(),
                most.toPlainString(),
                BigDecimal.valueOf(1, scale).toPlainString()),
        (field, number) ->
            number.compareTo(least) >= 0
                && number.compareTo(most) <= 0
                && (number.signum() == 0
                    || number.scale() <= scale
                    || number.stripTrailingZeros().scale() <= scale));
  }

  private static Capacity ofFloats(
      ValueForm form, String digits, Function<BigDecimal, String> stored) {
    return ofNumbers(
        "numbers of about " + digits + " digits",
        (field, number) -> {
          String held = stored.apply(number);
          return number.signum() == 0
              || (!held.isEmpty() && form.same(field, DecimalNode.valueOf(new BigDecimal(held))));
        });
  }

  /** Like the next, it gives "" for a number beyond the type's range. */
  private static String asFloat(BigDecimal number) {
    float value = Float.parseFloat(number.toString());
    return Float.isFinite(value) ? Numbers.shortest(value) : "";
  }

  private static String asDouble(BigDecimal number) {
    double value = Double.parseDouble(number.toString());
    return Double.isFinite(value) ? Double.toString(value) : "";
  }

  private static Capacity ofNumbers(String limit, BiPredicate<JsonNode, BigDecimal> mayFit) {
    return new Capacity(
        limit,
        field -> {
          if (field.isTextual() && field.asText().length() > MAX_JUDGED_DIGITS) {
            return true;
          }
          BigDecimal number = Numbers.valueOf(field);
          return number == null ? WORDS.contains(field.asText()) : mayFit.test(field, number);
        });
  }

  /** An escape is longer than what it stands for, and so is a truth value. */
  private static Capacity ofText(int length) {
    return new Capacity(
        "at most " + length + " characters",
        field -> {
          String text = field.asText();
          return field.isBoolean()
              || text.startsWith("{\"$")
              || text.codePointCount(0, text.length()) <= length;
        });
  }

  private static Optional<Capacity> ofTimes(Matcher type, boolean mayHoldAnyDay) {
    String zone = type.group("zone");
    if (type.group("name").equals("date")) {
      return Optional.of(
          new Capacity(
              "dates such as 2027-01-31",
              field -> Times.mayBeDate(Times.normalize(field.asText()), mayHoldAnyDay)));
    } else if (!Set.of("timestamp", "datetime").contains(type.group("name"))) {
      return Optional.empty();
    }
    int digits =
        type.group("size") != null ? Integer.parseInt(type.group("size")) : zone == null ? 0 : 6;
    Times.Offset offset =
        " with time zone".equals(zone)
            ? Times.Offset.NEEDED
            : zone == null && type.group("name").equals("timestamp")
                ? Times.Offset.ALLOWED
                : Times.Offset.NONE;
    return Optional.of(
        new Capacity(
            "times such as 2027-01-31T10:30:00%s, with at most %d decimals of a second"
                .formatted(offset == Times.Offset.NONE ? " without an offset" : "+01:00", digits),
            field -> Times.mayBeMoment(field.asText(), digits, offset, mayHoldAnyDay)));
  }
}
