package io.fencepost.harness.workload;

import com.fasterxml.jackson.databind.JsonNode;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;

/** One JSON object of a workload file, read strictly. Every error names the key by its path. */
final class Fields {
  private final JsonNode object;
  private final String prefix;

  Fields(JsonNode object, String path, String... knownKeys) {
    this.object = object;
    this.prefix = path.isEmpty() ? "" : path + ".";
    if (!object.isObject()) {
      throw new IllegalArgumentException(
          (path.isEmpty() ? "A workload" : path) + " must be a JSON object");
    }
    List<String> known = List.of(knownKeys);
    for (var field : object.properties()) {
      if (!known.contains(field.getKey())) {
        throw error(field.getKey(), "is not a known key; use " + String.join(", ", known));
      }
    }
  }

  boolean has(String key) {
    return object.has(key);
  }

  String text(String key) {
    JsonNode value = required(key);
    if (!value.isTextual()) {
      throw error(key, "must be a string, not " + value);
    }
    return value.asText();
  }

  boolean flag(String key) {
    if (has(key) && !object.get(key).isBoolean()) {
      throw error(key, "must be true or false, not " + object.get(key));
    }
    return object.path(key).asBoolean();
  }

  long anyWhole(String key) {
    JsonNode value = required(key);
    if (!value.isIntegralNumber() || !value.canConvertToLong()) {
      throw error(key, "must be a whole number of 64 bits, not " + value);
    }
    return value.asLong();
  }

  int whole(String key, int min, int max) {
    return (int) checked(key, required(key), min, max, true);
  }

  int whole(String key, int min, int max, int otherwise) {
    return has(key) ? whole(key, min, max) : otherwise;
  }

  double number(String key, double min, double max) {
    return checked(key, required(key), min, max, false);
  }

  double number(String key, double min, double max, double otherwise) {
    return has(key) ? number(key, min, max) : otherwise;
  }

  Range wholeRange(String key, int min, int max) {
    return range(key, min, max, true);
  }

  Range range(String key, double min, double max) {
    return range(key, min, max, false);
  }

  Fields object(String key, String... knownKeys) {
    return new Fields(required(key), prefix + key, knownKeys);
  }

  List<Fields> objects(String key, String... knownKeys) {
    List<Fields> objects = new ArrayList<>();
    for (JsonNode element : array(key)) {
      objects.add(new Fields(element, prefix + key + "[" + objects.size() + "]", knownKeys));
    }
    if (objects.isEmpty()) {
      throw error(key, "must not be empty");
    }
    return objects;
  }

  /** An object whose keys are somebody else's to judge. */
  JsonNode anyObject(String key) {
    JsonNode value = required(key);
    if (!value.isObject()) {
      throw error(key, "must be a JSON object, not " + value);
    }
    return value;
  }

  JsonNode array(String key) {
    JsonNode value = required(key);
    if (!value.isArray()) {
      throw error(key, "must be an array, not " + value);
    }
    return value;
  }

  void forbid(String reason, String... keys) {
    for (String key : keys) {
      if (has(key)) {
        throw error(key, reason);
      }
    }
  }

  IllegalArgumentException error(String key, String problem) {
    return new IllegalArgumentException(prefix + key + " " + problem);
  }

  private Range range(String key, double min, double max, boolean whole) {
    JsonNode ends = array(key);
    if (ends.size() != 2) {
      throw error(key, "must be [min, max], not " + ends);
    }
    double low = checked(key + "[0]", ends.get(0), min, max, whole);
    return new Range(low, checked(key + "[1]", ends.get(1), low, max, whole));
  }

  private double checked(String key, JsonNode value, double min, double max, boolean whole) {
    double number = value.asDouble();
    if (!value.isNumber() || number < min || number > max || (whole && number % 1 != 0)) {
      String kind = whole ? "a whole number" : "a number";
      throw error(
          key, "must be %s from %s to %s, not %s".formatted(kind, plain(min), plain(max), value));
    }
    return number;
  }

  private JsonNode required(String key) {
    if (!has(key)) {
      throw error(key, "is missing");
    }
    return object.get(key);
  }

  private static String plain(double number) {
    return BigDecimal.valueOf(number).stripTrailingZeros().toPlainString();
  }
}
