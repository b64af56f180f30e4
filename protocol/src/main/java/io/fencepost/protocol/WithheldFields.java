package io.fencepost.protocol;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;

/**
 * Finds the fields of a part that a department's {@code read} has not given back. Nothing else
 * tells later whether a field that a row lacks was removed, or is never given.
 *
 * <p>The hashes are stored in the databases, so they may never change.
 */
public final class WithheldFields {
  private WithheldFields() {}

  public static Withheld of(JsonNode part, JsonNode row) {
    Withheld.Builder found = Withheld.newBuilder();
    search(new ArrayList<>(), part, row, found);
    return found.build();
  }

  /** Takes the names that lead to a field. They may be data, and so are not stored. */
  public static int hashOf(List<String> path) {
    CRC32 hash = new CRC32();
    path.forEach(name -> hash.update((name + '\0').getBytes(UTF_8)));
    return (int) hash.getValue();
  }

  /** For two values whose fields cannot be paired off, such as arrays. */
  public static Set<String> namesLacking(JsonNode part, JsonNode row) {
    Set<String> names = namesIn(part, /* withNulls= */ false);
    names.removeAll(namesIn(row, /* withNulls= */ true));
    return names;
  }

  /** At every depth. */
  public static Set<String> namesIn(JsonNode value, boolean withNulls) {
    Set<String> names = new HashSet<>();
    value
        .propertyStream()
        .filter(it -> withNulls || !it.getValue().isNull())
        .forEach(it -> names.add(it.getKey()));
    value.forEach(within -> names.addAll(namesIn(within, withNulls)));
    return names;
  }

  private static void search(
      List<String> path, JsonNode part, JsonNode row, Withheld.Builder found) {
    if (!part.isObject() || !row.isObject()) {
      if (row.isContainerNode() && !namesLacking(part, row).isEmpty()) {
        found.addArrays(hashOf(path));
      }
      return;
    }
    for (Map.Entry<String, JsonNode> field : part.properties()) {
      path.add(field.getKey());
      if (row.has(field.getKey())) {
        search(path, field.getValue(), row.get(field.getKey()), found);
      } else if (!field.getValue().isNull()) {
        found.addFields(hashOf(path));
      }
      path.remove(path.size() - 1);
    }
  }
}
