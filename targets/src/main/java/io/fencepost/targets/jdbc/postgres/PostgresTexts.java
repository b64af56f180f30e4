package io.fencepost.targets.jdbc.postgres;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.targets.jdbc.values.JsonText;
import io.fencepost.targets.jdbc.values.ValueForm;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Forms whose field is the server's text, and which an earlier version adopted as JSON. */
final class PostgresTexts {
  private static final String QUOTED = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern PAIR =
      Pattern.compile("(?s)(?<key>%1$s)=>(?<value>%1$s|NULL)(?:, )?".formatted(QUOTED));

  /** Of an array. It leaves out only the commas. */
  private static final Pattern TOKEN = Pattern.compile("(?s)[{}]|" + QUOTED + "|[^{},]++");

  /** Of a composite, which doubles a quotation mark. */
  private static final Pattern ATTRIBUTE =
      Pattern.compile("(?s)\\G[(,](?<text>(?:" + QUOTED + ")++|[^,)]*+)");

  private static final Pattern ESCAPED = Pattern.compile("(?s)[\\\\\"](.)");

  private PostgresTexts() {}

  /** It was an object of strings and nulls. */
  record Hstore() implements ValueForm {
    @Override
    public boolean isOutdated(JsonNode field) {
      return field.isObject();
    }

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      return Scalar.TEXT.sameValue(field, held)
          || (isOutdated(field) && means(field, held.asText()));
    }

    private static boolean means(JsonNode field, String text) {
      ObjectNode pairs = JsonNodeFactory.instance.objectNode();
      Matcher pair = PAIR.matcher(text);
      for (int at = 0; at < text.length(); at = pair.end()) {
        if (!pair.region(at, text.length()).lookingAt()) {
          return false;
        }
        pairs.put(unquoted(pair.group("key"), "NULL"), unquoted(pair.group("value"), "NULL"));
      }
      return pairs.equals(field);
    }
  }

  /**
   * An array or a composite with JSON, arrays or an hstore within it. It meant NULL by a null, and
   * another dimension by an array within an array. JSON's own nulls and arrays were adopted just
   * so, as were other bounds, and match nothing.
   *
   * @param shape the form that it would have as JSON
   */
  record Nested(ValueForm shape) implements ValueForm {
    @Override
    public boolean isOutdated(JsonNode field) {
      return shape instanceof ArrayOf ? field.isArray() : field.isObject();
    }

    @Override
    public boolean sameValue(JsonNode field, JsonNode held) {
      return isOutdated(field)
          ? means(shape, field, held.asText())
          : ofText().sameValue(field, held);
    }

    @Override
    public ValueForm ofText() {
      return shape.ofText();
    }
  }

  /** Whether the JSON can mean only what the server prints as that text. */
  private static boolean means(ValueForm form, JsonNode field, @Nullable String text) {
    boolean isNull = field.isNull() || field.isMissingNode();
    if (text == null || isNull) {
      return text == null && isNull;
    } else if (form instanceof ValueForm.ArrayOf array) {
      Matcher token = TOKEN.matcher(text);
      return field.isArray() && comesNext(array.element(), field, token) && !token.find();
    } else if (form instanceof ValueForm.Composite composite) {
      return field.isObject() && hasAttributes(composite.attributes(), field, text);
    } else if (form == ValueForm.Scalar.JSON) {
      return JsonText.spells(text, field);
    } else if (form == ValueForm.Scalar.NUMBER && field.isBoolean()) {
      return text.equals(field.asBoolean() ? "t" : "f");
    }
    return form.same(field, TextNode.valueOf(text));
  }

  private static boolean hasAttributes(Map<String, ValueForm> forms, JsonNode field, String text) {
    Matcher attribute = ATTRIBUTE.matcher(text);
    for (Map.Entry<String, ValueForm> each : forms.entrySet()) {
      if (!attribute.find()
          || !means(
              each.getValue(), field.path(each.getKey()), unquoted(attribute.group("text"), ""))) {
        return false;
      }
    }
    return field.propertyStream().allMatch(given -> forms.containsKey(given.getKey()));
  }

  private static boolean comesNext(ValueForm element, JsonNode field, Matcher token) {
    if (!token.find() || token.group().equals("}")) {
      return false;
    }
    if (!token.group().equals("{")) {
      return !(element == ValueForm.Scalar.JSON && field.isArray())
          && means(element, field, unquoted(token.group(), "NULL"));
    }
    for (JsonNode inner : field) {
      if (!comesNext(element, inner, token)) {
        return false;
      }
    }
    return field.isArray() && token.find() && token.group().equals("}");
  }

  private static @Nullable String unquoted(String token, String spellingOfNull) {
    if (token.startsWith("\"")) {
      return ESCAPED.matcher(token.substring(1, token.length() - 1)).replaceAll("$1");
    }
    return token.equals(spellingOfNull) ? null : token;
  }
}
