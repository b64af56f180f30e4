package io.fencepost.targets.jdbc.values;

import static io.fencepost.protocol.JsonTrees.MAX_CONTAINERS;
import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.base.CharMatcher;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.JsonParsers;
import io.fencepost.protocol.JsonTrees;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Takes parts apart, and puts them together. */
public final class Fields {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Of two fields with one name, a tree would silently keep the second. */
  static final JsonFactory JSON =
      JsonFactory.builder().enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION).build();

  static final JsonParsers PARSERS = new JsonParsers(JSON);

  /**
   * What one field may put in front of itself in arrays. A larger number is a code, and no index.
   */
  public static final int MAX_NULLS = 1_000;

  private static final int MAX_PLAIN_CHARS = 10_000;
  private static final CharMatcher DIGITS = CharMatcher.inRange('0', '9');
  private static final CharMatcher NOT_PLAIN_IN_A_STRING =
      CharMatcher.forPredicate(it -> it < ' ' || it == '"' || it == '\\').precomputed();

  private Fields() {}

  public static JsonPointer pointer(String field) {
    return JsonTrees.pointer(field);
  }

  public static JsonNode parse(String json) throws RejectedValue {
    JsonNode plain = json.length() > MAX_PLAIN_CHARS ? null : plainValueOf(json);
    return plain != null ? plain : parse(PARSERS, json);
  }

  /**
   * A small whole number, or a string without escapes. Most cells are, and making a parser costs
   * more than reading one. Null for anything else.
   */
  private static @Nullable JsonNode plainValueOf(String json) {
    int last = json.length() - 1;
    if (last > 0 && json.charAt(0) == '"') {
      return NOT_PLAIN_IN_A_STRING.indexIn(json, 1) == last && json.charAt(last) == '"'
          ? NODES.textNode(json.substring(1, last))
          : null;
    }
    boolean isSmallNumber =
        last >= 0 && last < 9 && DIGITS.matchesAllOf(json) && (last == 0 || json.charAt(0) != '0');
    return isSmallNumber ? NODES.numberNode(Integer.parseInt(json)) : null;
  }

  static JsonNode parse(JsonParsers limits, String json) throws RejectedValue {
    try {
      if (json.length() > 2 * MAX_CONTAINERS
          && JsonTrees.containersIn(limits.of(json)) > MAX_CONTAINERS) {
        throw tooManyContainers();
      }
      return JsonTrees.read(limits.of(json));
    } catch (IOException | NumberFormatException malformed) {
      throw unreadable();
    }
  }

  static RejectedValue tooManyContainers() {
    return new RejectedValue("The value has too many arrays and objects to be taken apart.");
  }

  static RejectedValue unreadable() {
    return new RejectedValue(
        "The value is not JSON, repeats a name, or is too deep or has too large a number to be read.");
  }

  /** An absent field is null. */
  public static JsonNode at(JsonNode part, JsonPointer field) throws RejectedValue {
    JsonNode found = part.at(field);
    return found.isMissingNode() ? NullNode.getInstance() : requireUnicode(found, field);
  }

  static JsonNode requireUnicode(JsonNode found, JsonPointer field) throws RejectedValue {
    if (!isUnicode(found)) {
      throw new RejectedValue("The field '" + field + "' is not valid Unicode.");
    }
    return found;
  }

  /** A driver would send a question mark in place of half a surrogate pair. */
  static boolean isUnicode(JsonNode value) {
    if (!value.isTextual() && !value.isContainerNode()) {
      return true;
    }
    String text = Objects.toString(text(value));
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        return UTF_8.newEncoder().canEncode(text);
      }
    }
    return true;
  }

  public static List<JsonNode> split(ByteString part, List<JsonPointer> fields)
      throws RejectedValue {
    JsonNode whole = parse(part.toStringUtf8());
    List<JsonNode> values = new ArrayList<>();
    for (int i = 0; i < fields.size(); i++) {
      // Each column of a child table has the same list.
      boolean isRepeated = i > 0 && fields.get(i).equals(fields.get(i - 1));
      values.add(isRepeated ? values.get(i - 1) : at(whole, fields.get(i)));
    }
    return values;
  }

  /** Where one field lies within another, the outer one wins. */
  public static JsonNode join(List<JsonPointer> fields, List<JsonNode> values) {
    JsonNode part = NODES.objectNode();
    List<Integer> innerFirst =
        IntStream.range(0, fields.size())
            .boxed()
            .sorted(Comparator.comparing(i -> -fields.get(i).length()))
            .toList();
    for (int i : innerFirst) {
      JsonPointer field = fields.get(i);
      boolean isJsonInText = values.get(i).isTextual() && !part.at(field).isMissingNode();
      part =
          with(part, field, isJsonInText ? containerIn(values.get(i)) : values.get(i), MAX_NULLS);
    }
    return part;
  }

  /** The same, where no field lies within another. */
  public static JsonNode joinApart(List<JsonPointer> fields, List<JsonNode> values) {
    JsonNode whole = NODES.objectNode();
    for (int i = 0; i < fields.size(); i++) {
      whole = with(whole, fields.get(i), values.get(i), MAX_NULLS);
    }
    return whole;
  }

  /** A string without its quotes, and anything else as JSON. */
  public static @Nullable String text(JsonNode value) {
    return value.isNull() ? null : value.isContainerNode() ? value.toString() : value.asText();
  }

  /** An array or an object becomes its text, as in {@link FlatFields}. */
  public static JsonNode flat(JsonNode value) {
    return value.isContainerNode() ? NODES.textNode(value.toString()) : value;
  }

  /** A text column that has other fields within it was given an object or an array. */
  private static JsonNode containerIn(JsonNode text) {
    JsonNode json = JsonText.fieldOf(text.asText());
    return json.isContainerNode() && json.toString().equals(text.asText()) ? json : text;
  }

  /** Changes the parent, and returns what stands in its place. An absent value is null. */
  public static JsonNode with(JsonNode parent, JsonPointer path, JsonNode value) {
    return with(parent, path, value.isMissingNode() ? NullNode.getInstance() : value, MAX_NULLS);
  }

  private static JsonNode with(JsonNode parent, JsonPointer path, JsonNode value, int mostNulls) {
    if (path.matches()) {
      return value;
    }
    if (path.mayMatchElement() && path.getMatchingIndex() <= mostNulls && !parent.isObject()) {
      ArrayNode array = parent instanceof ArrayNode found ? found : NODES.arrayNode();
      int index = path.getMatchingIndex();
      while (array.size() <= index) {
        array.addNull();
      }
      array.set(index, with(array.get(index), path.tail(), value, mostNulls - index));
      return array;
    }
    ObjectNode object = parent instanceof ObjectNode found ? found : byIndex(parent);
    String name = path.getMatchingProperty();
    return object.set(name, with(object.path(name), path.tail(), value, mostNulls));
  }

  /** What was taken for an array proves to have names too. An absent field is null. */
  private static ObjectNode byIndex(JsonNode array) {
    ObjectNode object = NODES.objectNode();
    for (int i = 0; i < array.size(); i++) {
      if (array.hasNonNull(i)) {
        object.set(Integer.toString(i), array.get(i));
      }
    }
    return object;
  }
}
