package io.fencepost.targets.jdbc;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes parts apart, puts them together, and compares their fields with columns. */
final class Fields {
  /** Keeps every digit of a number. */
  private static final ObjectMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private static final Pattern NUMBER =
      Pattern.compile("[-+]?\\d{1,999}(\\.\\d+)?([eE][-+]?\\d{1,4})?");
  private static final Pattern MOMENT = Pattern.compile("\\d{4}-\\d\\d-\\d\\d[T ]\\d\\d:.*");

  private Fields() {}

  /** Takes a field's name, or a JSON pointer. The empty pointer is the whole part. */
  static JsonPointer pointer(String field) {
    return field.isEmpty() || field.startsWith("/")
        ? JsonPointer.compile(field)
        : JsonPointer.empty().appendProperty(field);
  }

  static JsonNode parse(String json) throws Unfit {
    try {
      return JSON.readTree(json);
    } catch (IOException | NumberFormatException malformed) {
      throw new Unfit("The value is not JSON, or is too deep or has too long a number to be read.");
    }
  }

  /** An absent field is null. */
  static JsonNode at(JsonNode part, JsonPointer field) throws Unfit {
    JsonNode found = part.at(field);
    if (found.isMissingNode()) {
      return NullNode.getInstance();
    }
    // A driver would send a question mark in place of half a surrogate pair.
    if (!UTF_8.newEncoder().canEncode(Objects.toString(text(found)))) {
      throw new Unfit("The field '" + field + "' is not valid Unicode.");
    }
    return found;
  }

  static List<JsonNode> split(ByteString part, List<JsonPointer> fields) throws Unfit {
    JsonNode whole = parse(part.toStringUtf8());
    List<JsonNode> values = new ArrayList<>();
    for (JsonPointer field : fields) {
      values.add(at(whole, field));
    }
    return values;
  }

  /** Where one field lies within another, the outer one wins. */
  static ByteString join(List<JsonPointer> fields, List<JsonNode> values) {
    JsonNode part = JSON.createObjectNode();
    List<Integer> innerFirst =
        IntStream.range(0, fields.size())
            .boxed()
            .sorted(Comparator.comparing(i -> -fields.get(i).length()))
            .toList();
    for (int i : innerFirst) {
      part = with(part, fields.get(i), values.get(i));
    }
    return ByteString.copyFromUtf8(part.toString());
  }

  /** A string without its quotes, and anything else as JSON. */
  static @Nullable String text(JsonNode value) {
    return value.isNull() ? null : value.isTextual() ? value.asText() : value.toString();
  }

  /** Whether a column that was given the field may read back as {@code held}. */
  static boolean same(JsonNode field, JsonNode held) {
    if (field.isNull() || held.isNull()) {
      return field.isNull() && held.isNull();
    }
    if (field.isContainerNode() && held.isContainerNode()) {
      return field.equals(
          (a, b) -> a.equals(b) || a.isNumber() && b.isNumber() && same(a, b) ? 0 : 1, held);
    }
    if (Objects.equals(text(field), text(held))) {
      return true;
    }
    if (field.isTextual() && held.isTextual()) {
      return sameMoment(field.asText(), held.asText());
    }
    BigDecimal number = numberOf(field);
    BigDecimal other = numberOf(held);
    return number != null && other != null && number.compareTo(other) == 0;
  }

  private static JsonNode with(JsonNode parent, JsonPointer path, JsonNode value) {
    if (path.matches()) {
      return value;
    }
    if (path.mayMatchElement() && !parent.isObject()) {
      ArrayNode array = parent instanceof ArrayNode found ? found : JSON.createArrayNode();
      int index = path.getMatchingIndex();
      while (array.size() <= index) {
        array.addNull();
      }
      array.set(index, with(array.get(index), path.tail(), value));
      return array;
    }
    ObjectNode object = parent instanceof ObjectNode found ? found : JSON.createObjectNode();
    String name = path.getMatchingProperty();
    return object.set(name, with(object.path(name), path.tail(), value));
  }

  private static @Nullable BigDecimal numberOf(JsonNode value) {
    if (value.isBoolean()) {
      return value.asBoolean() ? BigDecimal.ONE : BigDecimal.ZERO;
    }
    if (value.isNumber()) {
      return value.decimalValue();
    }
    return NUMBER.matcher(value.asText()).matches() ? new BigDecimal(value.asText()) : null;
  }

  private static boolean sameMoment(String field, String held) {
    try {
      return MOMENT.matcher(field).matches() && momentOf(field).equals(momentOf(held));
    } catch (DateTimeParseException notOne) {
      return false;
    }
  }

  private static Object momentOf(String text) {
    return DateTimeFormatter.ISO_DATE_TIME.parseBest(
        text.replace(' ', 'T'), Instant::from, LocalDateTime::from);
  }
}
