package io.fencepost.cli;

import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.cfg.JsonNodeFeature;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.Map;

/** Records as the commands print and read them: {@code {"version", "parts"}}, numbers exact. */
final class RecordJson {
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.USE_BIG_DECIMAL_FOR_FLOATS)
          .disable(JsonNodeFeature.STRIP_TRAILING_BIGDECIMAL_ZEROES)
          .build();

  private RecordJson() {}

  /** One line, in UTF-8 whatever the locale. */
  static byte[] line(EntityRecord record) {
    ObjectNode json = JSON.createObjectNode().put("version", record.version());
    ObjectNode parts = json.putObject("parts");
    // In JSON, a raw line break can only be white space.
    record
        .parts()
        .forEach(
            (name, part) -> parts.putRawValue(name, new RawValue(part.replaceAll("[\r\n]", " "))));
    return (json + "\n").getBytes(StandardCharsets.UTF_8);
  }

  /** The parts in which an edited record differs. Parts that it leaves out stay as they are. */
  static Change changeBetween(EntityRecord record, byte[] edited) {
    JsonNode parts = parse(edited, "What the command printed").path("parts");
    if (!parts.isObject()) {
      throw new IllegalArgumentException(
          "The command must print an object with \"parts\". Nothing was written.");
    }
    Change.Parts change = Change.none();
    for (Map.Entry<String, JsonNode> part : parts.properties()) {
      String before = record.part(part.getKey()).orElse("null");
      if (!part.getValue().equals(parse(before.getBytes(StandardCharsets.UTF_8), "The record"))) {
        change =
            part.getValue().isNull()
                ? change.delete(part.getKey())
                : change.put(part.getKey(), part.getValue().toString());
      }
    }
    return change;
  }

  static JsonNode parse(byte[] json, String what) {
    try {
      return JSON.readTree(json);
    } catch (IOException malformed) {
      // The parser's own message may quote a value.
      throw new IllegalArgumentException(what + " is not valid JSON. Nothing was written.");
    }
  }
}
