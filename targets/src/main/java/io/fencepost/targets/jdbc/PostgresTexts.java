package io.fencepost.targets.jdbc;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Forms whose field is the server's text, and which an earlier version adopted as JSON. */
enum PostgresTexts implements ValueForm {
  /** It was an object of strings and nulls. */
  HSTORE {
    @Override
    public boolean isOutdated(JsonNode field) {
      return field.isObject();
    }

    @Override
    boolean means(JsonNode field, String text) {
      ObjectNode pairs = JsonNodeFactory.instance.objectNode();
      Matcher pair = PAIR.matcher(text);
      for (int at = 0; at < text.length(); at = pair.end()) {
        if (!pair.region(at, text.length()).lookingAt()) {
          return false;
        }
        pairs.put(unquoted(pair.group("key")), unquoted(pair.group("value")));
      }
      return pairs.equals(field);
    }
  },

  /**
   * It was an array, which meant NULL by a null and another dimension by an array within it. JSON's
   * own nulls and arrays were adopted just so, as were other bounds, and match nothing.
   */
  JSON_ARRAY {
    @Override
    public boolean isOutdated(JsonNode field) {
      return field.isArray();
    }

    @Override
    boolean means(JsonNode field, String text) {
      Matcher token = TOKEN.matcher(text);
      return comesNext(field, token) && !token.find();
    }
  };

  private static final String QUOTED = "\"(?:[^\"\\\\]++|\\\\.)*+\"";
  private static final Pattern PAIR =
      Pattern.compile("(?s)(?<key>%1$s)=>(?<value>%1$s|NULL)(?:, )?".formatted(QUOTED));

  /** It leaves out only the commas. */
  private static final Pattern TOKEN = Pattern.compile("(?s)[{}]|" + QUOTED + "|[^{},]++");

  private static final Pattern ESCAPED = Pattern.compile("(?s)\\\\(.)");

  /** Whether an outdated field can mean only what the server prints as that text. */
  abstract boolean means(JsonNode field, String text);

  @Override
  public boolean sameValue(JsonNode field, JsonNode held) {
    return Scalar.TEXT.sameValue(field, held) || (isOutdated(field) && means(field, held.asText()));
  }

  private static boolean comesNext(JsonNode field, Matcher token) {
    if (!token.find()
        || token.group().equals("}")
        || token.group().equals("{") != field.isArray()) {
      return false;
    }
    if (!field.isArray()) {
      String json = unquoted(token.group());
      return field.isNull() ? json == null : json != null && JsonText.spells(json, field);
    }
    for (JsonNode element : field) {
      if (!comesNext(element, token)) {
        return false;
      }
    }
    return token.find() && token.group().equals("}");
  }

  private static @Nullable String unquoted(String token) {
    if (token.startsWith("\"")) {
      return ESCAPED.matcher(token.substring(1, token.length() - 1)).replaceAll("$1");
    }
    return token.equals("NULL") ? null : token;
  }
}
