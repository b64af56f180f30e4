package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Divides a transaction's writes into stages, each of which writes its values and then runs its
 * events. An event must find the row as its own update left it, so its entity's next value waits
 * for the next stage. In the order of commits, every later value does. Without events there is one
 * stage.
 */
final class EventStages {
  private record Place(int stage, boolean hasEvents) {}

  private EventStages() {}

  static List<List<Write>> of(List<Write> writes) {
    if (writes.stream().allMatch(write -> write.getEventsCount() == 0)) {
      return List.of(writes);
    }
    boolean inOrder = writes.get(0).getCommittedUs() != 0;
    List<List<Write>> stages = new ArrayList<>();
    Map<String, Place> reached = new HashMap<>();
    for (Write write : writes) {
      String chain = inOrder ? "" : write.getEntity();
      Place place = reached.getOrDefault(chain, new Place(0, false));
      if (place.hasEvents() && write.getKind() != Write.Kind.TOKEN_ONLY) {
        place = new Place(place.stage() + 1, false);
      }
      reached.put(chain, new Place(place.stage(), place.hasEvents() || write.getEventsCount() > 0));
      if (place.stage() == stages.size()) {
        stages.add(new ArrayList<>());
      }
      stages.get(place.stage()).add(write);
    }
    return stages;
  }
}
