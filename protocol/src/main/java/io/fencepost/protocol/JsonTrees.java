package io.fencepost.protocol;

import com.fasterxml.jackson.core.JsonParseException;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.DecimalNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.math.BigDecimal;

/**
 * Reads JSON into a tree whose numbers are written again just as they were spelled. Jackson's own
 * trees turn -0.0 into 0.0 and 0.0000001 into 1E-7, and a database can tell the difference.
 *
 * <p>Whoever uses this class supplies Jackson, so that the client need not depend on it.
 */
public final class JsonTrees {
  /**
   * The most arrays and objects of which a node makes a tree. Each can take two bytes of text, and
   * a hundred of memory.
   */
  public static final int MAX_CONTAINERS = 1 << 17;

  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;

  /** Jackson writes a decimal by its {@code toString}. */
  private static final class Literal extends BigDecimal {
    private static final long serialVersionUID = 1;
    private final String spelling;

    Literal(String spelling) {
      super(spelling);
      this.spelling = spelling;
    }

    @Override
    public String toString() {
      return spelling;
    }
  }

  private JsonTrees() {}

  /** Takes a field's name, or a JSON pointer. The empty pointer is the whole part. */
  public static JsonPointer pointer(String field) {
    return field.isEmpty() || field.startsWith("/")
        ? JsonPointer.compile(field)
        : JsonPointer.empty().appendProperty(field);
  }

  /**
   * Reads all the input, which must be one value or none, and closes the parser.
   *
   * @throws NumberFormatException if an exponent is beyond the range of an int
   */
  public static JsonNode read(JsonParser parser) throws IOException {
    try (parser) {
      JsonNode tree = parser.nextToken() == null ? NODES.missingNode() : value(parser);
      if (parser.nextToken() != null) {
        throw new JsonParseException(parser, "Something follows the value.");
      }
      return tree;
    }
  }

  /** How many arrays and objects the input has, without making any. Closes the parser. */
  public static int containersIn(JsonParser parser) throws IOException {
    try (parser) {
      int containers = 0;
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        containers += token.isStructStart() ? 1 : 0;
      }
      return containers;
    }
  }

  /** The parser's limit on nesting bounds the recursion. */
  private static JsonNode value(JsonParser parser) throws IOException {
    return switch (parser.currentToken()) {
      case START_OBJECT -> object(parser);
      case START_ARRAY -> array(parser);
      case VALUE_STRING -> NODES.textNode(parser.getText());
      case VALUE_NUMBER_INT -> integer(parser);
      case VALUE_NUMBER_FLOAT -> literal(parser);
      case VALUE_TRUE, VALUE_FALSE -> NODES.booleanNode(parser.getBooleanValue());
      default -> NODES.nullNode();
    };
  }

  private static JsonNode object(JsonParser parser) throws IOException {
    ObjectNode object = NODES.objectNode();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      parser.nextToken();
      object.set(name, value(parser));
    }
    return object;
  }

  private static JsonNode array(JsonParser parser) throws IOException {
    ArrayNode array = NODES.arrayNode();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      array.add(value(parser));
    }
    return array;
  }

  private static JsonNode integer(JsonParser parser) throws IOException {
    return switch (parser.getNumberType()) {
      case INT -> isNegativeZero(parser) ? literal(parser) : NODES.numberNode(parser.getIntValue());
      case LONG -> NODES.numberNode(parser.getLongValue());
      default -> NODES.numberNode(parser.getBigIntegerValue());
    };
  }

  private static boolean isNegativeZero(JsonParser parser) throws IOException {
    return parser.getIntValue() == 0 && parser.getTextLength() > 1;
  }

  private static JsonNode literal(JsonParser parser) throws IOException {
    return DecimalNode.valueOf(new Literal(parser.getText()));
  }
}
