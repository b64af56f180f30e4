package io.fencepost.targets.jdbc.values;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.base.Utf8;
import com.google.common.collect.Collections2;
import io.fencepost.targets.jdbc.values.ValueForm.Scalar;
import java.math.BigDecimal;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The {@linkplain Spelling spellings} that a value may have had before its column got another type.
 * A digest has only the hash of the earlier value, so the server's conversion is undone instead of
 * repeated. Each spelling must stand for the very same value. One that is missing here only parks
 * an update. See journal/changed-rows.md.
 */
public final class FormerSpellings {
  /** How much JSON is hashed in search of the order that its fields had. */
  private static final int MAX_JSON_CHARS = 1 << 18;

  private static final int MAX_JSON_LENGTH = 2_000;

  /** Each gives nothing for a value that its conversion cannot have led to. */
  private static final List<Spelling.OfScalar> UNDOINGS =
      List.of(
          (form, value) -> asText(form == Scalar.JSON ? value.toString() : value.asText()),
          (form, value) -> asJson(value),
          (form, value) -> number(value).flatMap(it -> as(Scalar.NUMBER, it.toString())),
          (form, value) -> number(value).flatMap(it -> asText(it.toPlainString())),
          (form, value) -> single(value).flatMap(FormerSpellings::asText),
          (form, value) -> single(value).flatMap(it -> asText(withExponent(new BigDecimal(it)))),
          (form, value) -> as(Scalar.TIME, value.asText()),
          (form, value) -> wallClock(form, value),
          (form, value) -> inUtc(form, value),
          (form, value) -> asText(Bytes.spell(value.asText().getBytes(UTF_8))),
          (form, value) -> decoded(value));

  private FormerSpellings() {}

  public static Stream<String> of(Column column, JsonNode value) {
    ValueForm form = column.form();
    return Stream.of(
            UNDOINGS.stream().map(undoing -> Spelling.of(form, value, undoing)),
            column.declared().startsWith("binary(") ? unpadded(value) : Stream.<String>empty(),
            form == Scalar.JSON ? reordered(value) : Stream.<String>empty())
        .flatMap(some -> some);
  }

  private static Optional<String> as(ValueForm form, String text) {
    return Optional.ofNullable(Spelling.of(form, TextNode.valueOf(text)));
  }

  private static Optional<String> asText(String text) {
    return as(Scalar.TEXT, text);
  }

  private static Optional<String> asJson(JsonNode value) {
    return Optional.ofNullable(Spelling.of(Scalar.JSON, JsonText.fieldOf(value.asText())));
  }

  /** In text, zeros in front or behind may be what someone has corrected. */
  private static Optional<BigDecimal> number(JsonNode value) {
    return Optional.ofNullable(Numbers.valueOf(value))
        .filter(it -> it.precision() + Math.abs((long) it.scale()) < 1_000)
        .map(BigDecimal::stripTrailingZeros)
        .filter(it -> !value.isTextual() || it.toPlainString().equals(value.asText()));
  }

  /** The float that is exactly this double, as 0.1 is 0.10000000149011612. */
  private static Optional<String> single(JsonNode value) {
    float single = (float) value.asDouble();
    return value.isNumber() && Float.isFinite(single) && single == value.asDouble()
        ? Optional.of(Numbers.shortest(single))
        : Optional.empty();
  }

  /** As PostgreSQL prints a float that is large or small. */
  private static String withExponent(BigDecimal number) {
    int decimals = number.stripTrailingZeros().precision() - 1;
    return String.format(Locale.ROOT, "%." + decimals + "e", number);
  }

  private static Optional<String> wallClock(ValueForm form, JsonNode value) {
    return form == Scalar.TIME || form == Scalar.SERVER_TIME
        ? as(Scalar.TIME, Times.withoutOffset(value.asText()))
        : Optional.empty();
  }

  private static Optional<String> inUtc(ValueForm form, JsonNode value) {
    return form == Scalar.TIME ? as(form, value.asText() + ZoneOffset.UTC) : Optional.empty();
  }

  private static Optional<String> decoded(JsonNode value) {
    return Optional.of(value.asText())
        .filter(Bytes::areSpelled)
        .map(Bytes::parse)
        .filter(Utf8::isWellFormed)
        .flatMap(bytes -> asText(new String(bytes, UTF_8)));
  }

  /** MariaDB fills a longer BINARY with zeros. */
  private static Stream<String> unpadded(JsonNode value) {
    return Stream.iterate(value.asText(), it -> it.endsWith("00"), FormerSpellings::withoutLastByte)
        .flatMap(it -> asText(withoutLastByte(it)).stream());
  }

  private static String withoutLastByte(String bytes) {
    return bytes.substring(0, bytes.length() - 2);
  }

  /** A jsonb sorts the fields of each object. */
  private static Stream<String> reordered(JsonNode value) {
    int length = value.toString().length();
    return length == 0 || length > MAX_JSON_LENGTH
        ? Stream.empty()
        : inEachOrder(value, MAX_JSON_CHARS / length).stream().map(Spelling::ofJson);
  }

  private static List<String> inEachOrder(JsonNode value, int most) {
    List<List<String>> members = new ArrayList<>();
    if (value.isArray()) {
      value.forEach(element -> members.add(inEachOrder(element, most)));
      return joined(members, most).map(it -> "[" + it + "]").toList();
    }
    if (!value.isObject()) {
      return List.of(value.toString());
    }
    for (Map.Entry<String, JsonNode> field : value.properties()) {
      String name = TextNode.valueOf(field.getKey()) + ":";
      members.add(inEachOrder(field.getValue(), most).stream().map(name::concat).toList());
    }
    return Collections2.permutations(members).stream()
        .flatMap(order -> joined(order, most))
        .limit(most)
        .map(it -> "{" + it + "}")
        .toList();
  }

  /** One text of each member, with commas between them. */
  private static Stream<String> joined(List<List<String>> members, int most) {
    List<String> texts = List.of("");
    for (List<String> member : members) {
      texts =
          texts.stream()
              .flatMap(start -> member.stream().map(it -> start.isEmpty() ? it : start + "," + it))
              .limit(most)
              .toList();
    }
    return texts.stream();
  }
}
