package io.fencepost.node;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.CaseFormat;
import java.lang.reflect.InvocationTargetException;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An object in a config file, read strictly: no unknown keys, and no value converted to fit. */
final class ConfigObject {
  private static final Logger LOG = LoggerFactory.getLogger(ConfigObject.class);

  private final JsonNode json;

  ConfigObject(JsonNode json, String what, List<String> keys) {
    if (!json.isObject()) {
      throw new IllegalArgumentException(what + " must hold a JSON object.");
    }
    json.fieldNames().forEachRemaining(key -> checkKnown(key, keys));
    this.json = json;
  }

  String text(String key) {
    return optionalText(key).orElseThrow(() -> missing(key));
  }

  Optional<String> optionalText(String key) {
    return Optional.ofNullable(json.get(key))
        .map(value -> textOf(key, value, "a non-empty string"));
  }

  /** False if it is left out. */
  boolean flag(String key) {
    return (Boolean) valueOr(key, false);
  }

  List<String> texts(String key) {
    return optionalTexts(key).orElseThrow(() -> missing(key));
  }

  Optional<List<String>> optionalTexts(String key) {
    if (!json.has(key)) {
      return Optional.empty();
    }
    if (!json.get(key).isArray()) {
      throw mustBe(key, "a list of strings");
    }
    List<String> texts = new ArrayList<>();
    json.get(key).forEach(value -> texts.add(textOf(key, value, "a list of strings")));
    return Optional.of(texts);
  }

  /** The defaults, but for the components that the object under this key names in snake case. */
  <R extends Record> R overriding(String key, R defaults, Map<String, Long> floors) {
    if (!json.has(key)) {
      return defaults;
    }
    @SuppressWarnings("unchecked")
    Class<R> type = (Class<R>) defaults.getClass();
    List<RecordComponent> components = Arrays.asList(type.getRecordComponents());
    ConfigObject overrides =
        new ConfigObject(
            json.get(key), '"' + key + '"', components.stream().map(ConfigObject::keyOf).toList());
    try {
      List<Object> values = new ArrayList<>();
      for (RecordComponent component : components) {
        String name = keyOf(component);
        Object value = overrides.valueOr(name, component.getAccessor().invoke(defaults));
        Long floor = floors.get(name);
        if (floor != null && ((Number) value).longValue() < floor) {
          LOG.warn("{} is taken to be {}, since {} is not safe.", name, floor, value);
          value = floor;
        }
        values.add(value);
      }
      Class<?>[] types = components.stream().map(RecordComponent::getType).toArray(Class[]::new);
      return type.getConstructor(types).newInstance(values.toArray());
    } catch (InvocationTargetException refused) {
      throw new IllegalArgumentException(refused.getTargetException().getMessage(), refused);
    } catch (ReflectiveOperationException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  private Object valueOr(String key, Object fallback) {
    JsonNode value = json.get(key);
    if (value == null) {
      return fallback;
    }
    if (fallback instanceof Boolean) {
      if (!value.isBoolean()) {
        throw mustBe(key, "true or false");
      }
      return value.booleanValue();
    }
    long most = fallback instanceof Integer ? Integer.MAX_VALUE : Long.MAX_VALUE;
    if (!(value.isInt() || value.isLong()) || value.longValue() < 0 || value.longValue() > most) {
      throw mustBe(key, "a whole number from 0 to " + most);
    }
    return value.numberValue();
  }

  private static String keyOf(RecordComponent component) {
    return CaseFormat.LOWER_CAMEL.to(CaseFormat.LOWER_UNDERSCORE, component.getName());
  }

  private static String textOf(String key, JsonNode value, String expected) {
    if (!value.isTextual() || value.textValue().isBlank()) {
      throw mustBe(key, expected);
    }
    return value.textValue();
  }

  private static void checkKnown(String key, List<String> keys) {
    if (keys.contains(key)) {
      return;
    }
    String nearest = Collections.min(keys, Comparator.comparingInt(known -> edits(key, known)));
    String advice =
        edits(key, nearest) <= Math.max(2, nearest.length() / 3)
            ? "Did you mean \"%s\"?".formatted(nearest)
            : "The keys are: %s.".formatted(String.join(", ", keys));
    throw new IllegalArgumentException("Unknown key \"%s\". %s".formatted(key, advice));
  }

  /** The Levenshtein distance. */
  private static int edits(String from, String to) {
    int[] row = new int[to.length() + 1];
    Arrays.setAll(row, j -> j);
    for (int i = 1; i <= from.length(); i++) {
      int[] above = row.clone();
      row[0] = i;
      for (int j = 1; j <= to.length(); j++) {
        int replace = above[j - 1] + (from.charAt(i - 1) == to.charAt(j - 1) ? 0 : 1);
        row[j] = Math.min(replace, Math.min(above[j], row[j - 1]) + 1);
      }
    }
    return row[to.length()];
  }

  private static IllegalArgumentException missing(String key) {
    return new IllegalArgumentException("The key \"%s\" is missing. Add it.".formatted(key));
  }

  private static IllegalArgumentException mustBe(String key, String expected) {
    return new IllegalArgumentException("\"%s\" must be %s.".formatted(key, expected));
  }
}
