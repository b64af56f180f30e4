package io.fencepost.targets.jdbc.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import io.fencepost.targets.jdbc.mariadb.MariaDb;
import java.math.BigDecimal;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/**
 * Which spellings of a value mean the same in a column of some type. It decides whether a write was
 * kept exactly, and whether a row is in step, so it must never take two values for one.
 */
public interface ValueForm {
  /** Whether a column that was given the field holds that very value, if it reads back so. */
  default boolean same(JsonNode field, JsonNode held) {
    if (held.isMissingNode()) {
      return false;
    }
    if (field.isNull() || held.isNull()) {
      return field.isNull() && held.isNull();
    }
    return sameValue(field, held);
  }

  /** Neither is null. */
  boolean sameValue(JsonNode field, JsonNode held);

  /** The form of the server's text for something that has such a value within it. */
  default ValueForm ofText() {
    return Scalar.TEXT;
  }

  /** Whether what is held may be the field's value in the spelling of an earlier version. */
  default boolean isOutdated(JsonNode field) {
    return false;
  }

  /**
   * Whether the field is an escape, and the column holds the escape's own letters. A version from
   * before there were escapes left it so, and writing the field now would change it.
   */
  default boolean holdsLettersOf(JsonNode field, JsonNode held) {
    return false;
  }

  /** One column in all the rows that a list stands for. */
  interface OfList extends ValueForm {
    ValueForm ofCells();

    /** Gives each cell that is not null with its row's key, in an order that the keys decide. */
    void forEachCell(JsonNode list, BiConsumer<String, JsonNode> action) throws RejectedValue;
  }

  enum Scalar implements ValueForm {
    /** Also whatever must be written just as the server spells it. */
    TEXT,
    /** Text whose letters are hexadecimal digits. */
    HEX,
    NUMBER,
    FLOAT,
    DOUBLE,
    TIME,
    /** A moment, which a field without an offset gives in the server's own zone. */
    SERVER_TIME,
    JSON;

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      if (this == JSON) {
        return JsonText.same(field, held);
      }
      String wanted = Objects.toString(Fields.text(field));
      String found = Objects.toString(Fields.text(held));
      if (wanted.equals(found)) {
        return field.isObject() || !Bytes.isEscaped(held);
      }
      return switch (this) {
        case TEXT, JSON -> false;
        case HEX -> Ascii.equalsIgnoreCase(wanted, found);
        case NUMBER -> Numbers.same(field, held);
        case FLOAT -> Numbers.sameFloating(field, held, Float::parseFloat);
        case DOUBLE -> Numbers.sameFloating(field, held, Double::parseDouble);
        case TIME -> sameTime(wanted, found);
        case SERVER_TIME -> sameTime(wanted, found) || sameTime(wanted, Times.withoutOffset(found));
      };
    }

    @Override
    public boolean holdsLettersOf(JsonNode field, JsonNode held) {
      return this == JSON
          && field.isObject()
          && !same(field, held)
          && JsonText.spells(JsonText.textOf(held), field);
    }

    @Override
    public ValueForm ofText() {
      return this == TIME ? TIME : TEXT;
    }

    private static boolean sameTime(String wanted, String found) {
      return Times.normalize(wanted).equals(Times.normalize(found));
    }
  }

  /**
   * An earlier version adopted it as the server's text, such as "$1,234.50" or "1.234,50 €".
   *
   * @param positive like {@code negative}, how the server prints an amount of the greatest length
   */
  record Money(String positive, String negative) implements ValueForm {
    private static final Pattern DOLLARS = Pattern.compile("-?\\$\\d{1,3}(,\\d{3}){0,6}\\.\\d\\d");
    private static final CharMatcher DIGIT = CharMatcher.inRange('0', '9');

    @Override
    public boolean isOutdated(JsonNode field) {
      return field.isTextual() && Numbers.valueOf(field) == null;
    }

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      if (DOLLARS.matcher(field.asText()).matches()) {
        return Scalar.NUMBER.sameValue(
            TextNode.valueOf(field.asText().replaceAll("[$,]", "")), held);
      }
      return Scalar.NUMBER.sameValue(field, held)
          || (held.isNumber() && field.asText().equals(printed(held.decimalValue())));
    }

    /** Puts its digits, which include all decimals, in place of the sample's last ones. */
    private String printed(BigDecimal amount) {
      String sample = amount.signum() < 0 ? negative : positive;
      String digits = DIGIT.retainFrom(amount.toPlainString());
      StringBuilder text = new StringBuilder(sample);
      int at = sample.length();
      for (int i = digits.length() - 1; i >= 0; i--) {
        at = DIGIT.lastIndexIn(sample.substring(0, at));
        text.setCharAt(at, digits.charAt(i));
      }
      return text.delete(DIGIT.indexIn(sample), at).toString();
    }
  }

  /** MariaDB's bytes, which an earlier version read and wrote as text in UTF-8. */
  record Binary() implements ValueForm {
    @Override
    public boolean isOutdated(JsonNode field) {
      return !field.isNull() && !Bytes.areSpelled(field.asText());
    }

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      String text = Objects.toString(MariaDb.bound(field));
      return isOutdated(field)
          ? UTF_8.newEncoder().canEncode(text)
              && Bytes.spell(text.getBytes(UTF_8)).equals(held.asText())
          : Scalar.HEX.sameValue(field, held);
    }

    @Override
    public boolean holdsLettersOf(JsonNode field, JsonNode held) {
      return Bytes.areSpelled(field.asText())
          && Bytes.spell(field.asText().getBytes(UTF_8)).equals(held.asText());
    }
  }

  /** MariaDB's text, which is given 1 or 0 for a truth value. Some versions gave it the word. */
  record Flagged() implements ValueForm {
    @Override
    public boolean isOutdated(JsonNode field) {
      return field.isBoolean();
    }

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      return Scalar.TEXT.sameValue(field, held)
          || (field.isBoolean() && held.asText().equals(Integer.toString(field.asInt())));
    }

    @Override
    public boolean holdsLettersOf(JsonNode field, JsonNode held) {
      return Bytes.isEscaped(field) && held.isTextual() && JsonText.spells(held.asText(), field);
    }
  }

  /** MariaDB's floating-point numbers, which like decimals have no negative zero. */
  record OneZero(ValueForm floating) implements ValueForm {
    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      return Numbers.same(field, held) || floating.sameValue(field, held);
    }
  }

  /** Of any dimensions. One whose bounds do not begin at 1 is the server's text. */
  record ArrayOf(ValueForm element) implements ValueForm {
    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      if (!held.isArray()) {
        return ofText().same(field, held);
      }
      return field.isArray()
          && field.size() == held.size()
          && IntStream.range(0, held.size())
              .allMatch(
                  i -> (held.get(i).isArray() ? this : element).same(field.get(i), held.get(i)));
    }

    @Override
    public boolean holdsLettersOf(JsonNode field, JsonNode held) {
      return field.isArray()
          && held.isArray()
          && IntStream.range(0, Math.min(field.size(), held.size()))
              .anyMatch(
                  i ->
                      (held.get(i).isArray() ? this : element)
                          .holdsLettersOf(field.get(i), held.get(i)));
    }

    @Override
    public ValueForm ofText() {
      return element.ofText();
    }
  }

  /** An absent attribute is null. */
  record Composite(Map<String, ValueForm> attributes) implements ValueForm {
    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      return field.isObject()
          && field.properties().stream().allMatch(given -> attributes.containsKey(given.getKey()))
          && attributes.entrySet().stream()
              .allMatch(each -> sameAttribute(each.getKey(), each.getValue(), field, held));
    }

    @Override
    public ValueForm ofText() {
      boolean hasTime = attributes.values().stream().anyMatch(it -> it.ofText() == Scalar.TIME);
      return hasTime ? Scalar.TIME : Scalar.TEXT;
    }

    private static boolean sameAttribute(
        String name, ValueForm form, JsonNode field, JsonNode held) {
      return field.has(name) ? form.same(field.get(name), held.path(name)) : !held.hasNonNull(name);
    }
  }
}
