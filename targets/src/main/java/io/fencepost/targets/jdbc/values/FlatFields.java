package io.fencepost.targets.jdbc.values;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.JsonTrees;
import java.io.IOException;
import java.io.StringWriter;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Takes fields from a value, with each array or object as its text. It makes no tree, which would
 * take some 25 times the value's bytes, but rejects what {@link Fields#parse} does.
 */
public final class FlatFields {
  /**
   * @param rest the way to it from where the parser stands
   */
  private record Wanted(JsonPointer field, JsonPointer rest) {}

  private final JsonParser parser;
  private final Map<JsonPointer, JsonNode> found;
  private int containers;

  private FlatFields(JsonParser parser, Map<JsonPointer, JsonNode> found) {
    this.parser = parser;
    this.found = found;
  }

  /** An absent field is null. */
  public static List<JsonNode> of(String json, List<JsonPointer> fields) throws RejectedValue {
    Map<JsonPointer, JsonNode> found = new HashMap<>();
    search(json, fields.stream().map(it -> new Wanted(it, it)).toList(), found);
    List<JsonNode> values = new ArrayList<>();
    for (JsonPointer field : fields) {
      values.add(Fields.requireUnicode(found.getOrDefault(field, NullNode.getInstance()), field));
    }
    return values;
  }

  private static void search(String json, List<Wanted> wanted, Map<JsonPointer, JsonNode> found)
      throws RejectedValue {
    if (wanted.isEmpty()) {
      return;
    }
    try (JsonParser parser = Fields.PARSERS.of(json)) {
      FlatFields reader = new FlatFields(parser, found);
      if (parser.nextToken() != null) {
        reader.visit(wanted);
      }
      if (parser.nextToken() != null) {
        throw Fields.unreadable();
      }
    } catch (IOException | NumberFormatException malformed) {
      throw Fields.unreadable();
    }
  }

  /** Goes from a value's first token to its last. */
  private void visit(List<Wanted> wanted) throws IOException, RejectedValue {
    if (!wanted.isEmpty() && wanted.stream().anyMatch(it -> it.rest().matches())) {
      take(wanted);
    } else if (checkedToken() == JsonToken.START_OBJECT) {
      Map<String, List<Wanted>> within = byNextName(wanted);
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        visit(within.getOrDefault(name, List.of()));
      }
    } else if (parser.hasToken(JsonToken.START_ARRAY)) {
      Map<String, List<Wanted>> within = byNextName(wanted);
      for (int index = 0; parser.nextToken() != JsonToken.END_ARRAY; index++) {
        visit(within.getOrDefault(Integer.toString(index), List.of()));
      }
    }
  }

  private static Map<String, List<Wanted>> byNextName(List<Wanted> wanted) {
    Map<String, List<Wanted>> byName = new HashMap<>();
    for (Wanted each : wanted) {
      byName
          .computeIfAbsent(each.rest().getMatchingProperty(), name -> new ArrayList<>(1))
          .add(new Wanted(each.field(), each.rest().tail()));
    }
    return byName;
  }

  private void take(List<Wanted> wanted) throws IOException, RejectedValue {
    JsonNode value;
    if (parser.currentToken().isStructStart()) {
      String text = copyContainer();
      search(text, wanted.stream().filter(it -> !it.rest().matches()).toList(), found);
      value = TextNode.valueOf(text);
    } else if (parser.hasToken(JsonToken.VALUE_STRING)) {
      value = TextNode.valueOf(parser.getText());
    } else {
      value = Fields.parse(parser.getText());
    }
    wanted.stream().filter(it -> it.rest().matches()).forEach(it -> found.put(it.field(), value));
  }

  /** Its numbers keep their spelling. */
  private String copyContainer() throws IOException, RejectedValue {
    StringWriter text = new StringWriter();
    try (JsonGenerator copy = Fields.JSON.createGenerator(text)) {
      do {
        if (checkedToken().isNumeric()) {
          copy.writeNumber(
              parser.getTextCharacters(), parser.getTextOffset(), parser.getTextLength());
        } else {
          copy.copyCurrentEvent(parser);
        }
      } while (!copy.getOutputContext().inRoot() && parser.nextToken() != null);
    }
    return text.toString();
  }

  private JsonToken checkedToken() throws IOException, RejectedValue {
    JsonToken token = parser.currentToken();
    if (token.isStructStart() && ++containers > JsonTrees.MAX_CONTAINERS) {
      throw Fields.tooManyContainers();
    } else if (token == JsonToken.VALUE_NUMBER_FLOAT) {
      parser.getDecimalValue(); // Fails for an exponent that is out of range.
    }
    return token;
  }
}
