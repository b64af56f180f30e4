package io.fencepost.targets.jdbc.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The {@linkplain Spelling spelling} that a value would get from a conversion which {@link
 * FormerSpellings} cannot undo, since it drops zeros or the order of fields, or shows zeros that
 * the usual spelling drops. It is worked out while the value is still known.
 */
public final class ForeseenSpellings {
  private static final int MAX_SCALE = 100;
  private static final Pattern CONTAINER = Pattern.compile("\\s*+[\\[{]");

  private static final Comparator<String> JSONB_ORDER =
      Comparator.comparing(
          name -> name.getBytes(UTF_8),
          Comparator.<byte[]>comparingInt(name -> name.length)
              .thenComparing(Arrays::compareUnsigned));

  private ForeseenSpellings() {}

  /** Null, or the usual spelling, if there is nothing to foresee. */
  public static @Nullable String of(Column column, JsonNode value) {
    boolean isPlainNumber = column.form() == Scalar.NUMBER && !value.asText().endsWith("0");
    return isPlainNumber || column.declared().equals("jsonb")
        ? null
        : Spelling.of(column.form(), value, ForeseenSpellings::converted);
  }

  private static Optional<String> converted(ValueForm form, JsonNode value) {
    if (form == Scalar.JSON) {
      return Optional.of(Spelling.ofJson(asJsonb(value)));
    }
    if (form == Scalar.NUMBER) {
      return Optional.of(value)
          .filter(JsonNode::isFloatingPointNumber)
          .map(ForeseenSpellings::plain)
          .map(text -> Spelling.of(Scalar.TEXT, TextNode.valueOf(text)));
    }
    if (!value.isTextual()) {
      return Optional.empty();
    }
    return CONTAINER.matcher(value.asText()).lookingAt()
        ? converted(Scalar.JSON, JsonText.fieldOf(value.asText()))
        : Optional.ofNullable(Numbers.valueOf(value)).map(it -> Spelling.of(Scalar.NUMBER, value));
  }

  /** It uses no streams, since a value may be 900 levels deep. */
  private static String asJsonb(JsonNode value) {
    if (value.isArray()) {
      StringJoiner elements = new StringJoiner(",", "[", "]");
      for (JsonNode element : value) {
        elements.add(asJsonb(element));
      }
      return elements.toString();
    }
    if (!value.isObject()) {
      return value.isNumber() ? plain(value) : value.toString();
    }
    List<String> names = new ArrayList<>();
    value.fieldNames().forEachRemaining(names::add);
    names.sort(JSONB_ORDER);
    StringJoiner fields = new StringJoiner(",", "{", "}");
    for (String name : names) {
      fields.add(TextNode.valueOf(name) + ":" + asJsonb(value.get(name)));
    }
    return fields.toString();
  }

  /** A large exponent is not written out. */
  private static String plain(JsonNode value) {
    BigDecimal number = value.decimalValue();
    return Math.abs((long) number.scale()) < MAX_SCALE ? number.toPlainString() : value.toString();
  }
}
