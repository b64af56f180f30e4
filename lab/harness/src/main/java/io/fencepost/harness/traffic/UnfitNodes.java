package io.fencepost.harness.traffic;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The spells in which status said of a node that it was not fit to lead. */
final class UnfitNodes {
  private record Spell(String node, String why, long fromMicros, long untilMicros) {}

  private final List<Spell> spells = new ArrayList<>();
  private final Map<String, Integer> openByNode = new HashMap<>();

  void see(JsonNode node, long atMicros) {
    String name = node.path("name").asText();
    String why = node.path("handicap").asText();
    if (node.path("fitness").asText().equals("fit")) {
      openByNode.remove(name);
    } else if (!why.isEmpty()) {
      Integer open = openByNode.putIfAbsent(name, spells.size());
      if (open == null) {
        spells.add(new Spell(name, why, atMicros, atMicros));
      } else {
        Spell begun = spells.get(open);
        spells.set(open, new Spell(name, begun.why, begun.fromMicros, atMicros));
      }
    }
  }

  List<String> describe(long zeroMicros) {
    return spells.stream()
        .map(
            it ->
                "%s left the lead to the others from %d s to %d s: %s"
                    .formatted(
                        it.node,
                        Math.round((it.fromMicros - zeroMicros) / 1e6),
                        Math.round((it.untilMicros - zeroMicros) / 1e6),
                        it.why))
        .toList();
  }
}
