package io.fencepost.targets.jdbc;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.LongNode;
import com.fasterxml.jackson.databind.node.NullNode;
import com.fasterxml.jackson.databind.node.TextNode;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A department's statement, with a {@code ?} in place of each named parameter.
 *
 * @param parameters for each {@code ?}: entity, token, previous, value, or value.field
 */
record NamedStatement(String sql, List<String> parameters) {
  private static final String FIELD = "value.";
  private static final Set<String> NAMES = Set.of("entity", "token", "previous", "value");

  static NamedStatement parse(Dialect dialect, String text) {
    Matcher found =
        Pattern.compile(
                "(?s)%s|--[^\\n]*|/\\*.*?\\*/|::|\\?|(?<!\\w):(?<name>[A-Za-z_]\\w*(?:\\.\\w+)*)"
                    .formatted(dialect.quotedText()))
            .matcher(text);
    List<String> parameters = new ArrayList<>();
    StringBuilder sql = new StringBuilder();
    while (found.find()) {
      String name = found.group("name");
      if (name != null) {
        checkArgument(
            NAMES.contains(name) || name.startsWith(FIELD),
            "A statement has no parameter :%s. Use :entity, :token, :previous, :value or"
                + " :value.FIELD.",
            name);
        parameters.add(name);
      }
      // The driver would take PostgreSQL's operator ? for a parameter.
      found.appendReplacement(sql, name != null ? "?" : found.group().equals("?") ? "??" : "$0");
    }
    return new NamedStatement(found.appendTail(sql).toString(), List.copyOf(parameters));
  }

  List<JsonNode> arguments(Write write) throws Unfit {
    String json = write.getValue().toStringUtf8();
    boolean needsFields = parameters.stream().anyMatch(name -> name.startsWith(FIELD));
    JsonNode part = needsFields ? Fields.parse(json) : NullNode.getInstance();
    List<JsonNode> arguments = new ArrayList<>();
    for (String name : parameters) {
      arguments.add(
          switch (name) {
            case "entity" -> TextNode.valueOf(write.getEntity());
            case "token" -> LongNode.valueOf(write.getToken());
            case "previous" -> LongNode.valueOf(write.getPrevious());
            case "value" -> json.isEmpty() ? NullNode.getInstance() : TextNode.valueOf(json);
            default -> Fields.at(part, pointerOf(name));
          });
    }
    return arguments;
  }

  private static JsonPointer pointerOf(String name) {
    return JsonPointer.compile("/" + name.substring(FIELD.length()).replace('.', '/'));
  }
}
