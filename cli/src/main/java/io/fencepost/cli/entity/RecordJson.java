package io.fencepost.cli.entity;

import static com.google.common.base.Preconditions.checkArgument;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.protocol.TypedJson;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.regex.Pattern;

/** Records as the commands print and read them: {@code {"version", "parts"}}, numbers exact. */
public final class RecordJson {
  private static final Pattern CONTROL = Pattern.compile("[\\x7f-\\x9f]");

  private RecordJson() {}

  /** One line, in UTF-8 whatever the locale. */
  static byte[] line(EntityRecord record) {
    return printableLine(tree(record));
  }

  private static ObjectNode tree(EntityRecord record) {
    ObjectNode json = JsonNodeFactory.instance.objectNode().put("version", record.version());
    ObjectNode parts = json.putObject("parts");
    record.knownParts().forEach((name, part) -> parts.putRawValue(name, onOneLine(part)));
    record.only().ifPresent(only -> only.forEach(json.putArray("only")::add));
    if (!record.unknownParts().isEmpty()) {
      record.unknownParts().forEach(json.putArray("unknown_parts")::add);
    }
    if (!record.hiddenParts().isEmpty()) {
      record.hiddenParts().forEach(json.putArray("hidden_parts")::add);
    }
    return json;
  }

  /** The same value, with an escape for each control character that JSON allows in a string. */
  public static byte[] printableLine(ObjectNode json) {
    String escaped =
        CONTROL
            .matcher(json + "\n")
            .replaceAll(found -> "\\\\u%04x".formatted((int) found.group().charAt(0)));
    return escaped.getBytes(StandardCharsets.UTF_8);
  }

  /** In JSON, a raw line break can only be white space. */
  public static RawValue onOneLine(String json) {
    return new RawValue(json.replaceAll("[\r\n]", " "));
  }

  /** The parts in which an edited record differs. Parts that it leaves out stay as they are. */
  static Change changeBetween(EntityRecord record, byte[] edited) {
    JsonNode parts = partsOf(parse(edited, "What the command printed"), record);
    Change.Parts change = Change.none();
    for (Map.Entry<String, JsonNode> part : parts.properties()) {
      String before = record.part(part.getKey()).orElse("null");
      if (!isSame(part.getValue(), before)) {
        change =
            part.getValue().isNull()
                ? change.delete(part.getKey())
                : change.put(part.getKey(), textOf(part.getValue()));
      }
    }
    return change;
  }

  /** Only parts are written, so whatever else was printed must be as the command was given it. */
  private static JsonNode partsOf(JsonNode edited, EntityRecord record) {
    checkArgument(
        edited.path("parts").isObject(),
        "The command must print an object with \"parts\". Nothing was written.");
    ObjectNode given = tree(record);
    for (Map.Entry<String, JsonNode> field : edited.properties()) {
      String name = field.getKey();
      checkArgument(
          given.has(name),
          "The command printed \"%s\", but `edit` writes only \"parts\". Nothing was written.",
          name);
      checkArgument(
          name.equals("parts") || isSame(field.getValue(), given.path(name).toString()),
          "The command printed another \"%s\" than it was given, so it may have edited an earlier"
              + " record. Nothing was written.",
          name);
    }
    return edited.path("parts");
  }

  static String textOf(JsonNode json) {
    return withHalfPairsEscaped(json.toString());
  }

  /** JSON may have half a surrogate pair as an escape, which Jackson would not write again. */
  public static String withHalfPairsEscaped(String json) {
    StringBuilder text = new StringBuilder();
    for (int point : json.codePoints().toArray()) {
      if (Character.getType(point) == Character.SURROGATE) {
        text.append("\\u%04x".formatted(point));
      } else {
        text.appendCodePoint(point);
      }
    }
    return text.toString();
  }

  /** Numbers are compared by their spelling, which a database keeps: 1.50 is not 1.5. */
  private static boolean isSame(JsonNode edited, String before) {
    try {
      return edited.equals(
          (one, other) -> one.toString().equals(other.toString()) ? 0 : 1,
          TypedJson.read(before, "The part"));
    } catch (IllegalArgumentException unlikeAnyEdited) {
      return false;
    }
  }

  /** The text of a {@code --value}, as it was typed but for a byte order mark. */
  public static String checkedValue(String typed) {
    parse(typed.getBytes(StandardCharsets.UTF_8), "--value");
    return typed.replaceFirst("^\uFEFF", "");
  }

  static JsonNode parse(byte[] json, String what) {
    try {
      return TypedJson.read(json, what);
    } catch (IllegalArgumentException malformed) {
      throw new IllegalArgumentException(
          malformed.getMessage() + " Nothing was written.", malformed);
    }
  }
}
