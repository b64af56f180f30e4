package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** A set-based statement changes a row once, so an entity's next write waits for the next round. */
final class Rounds {
  private Rounds() {}

  static List<List<Write>> of(List<Write> writes) {
    if (!writes.isEmpty() && writes.get(0).getCommittedUs() != 0) {
      return keepingOrder(writes);
    }
    List<List<Write>> rounds = new ArrayList<>();
    Map<String, Integer> seen = new HashMap<>();
    for (Write write : writes) {
      int round = seen.merge(write.getEntity(), 1, Integer::sum) - 1;
      if (round == rounds.size()) {
        rounds.add(new ArrayList<>());
      }
      rounds.get(round).add(write);
    }
    return rounds;
  }

  /** So do all the writes behind it, since they may need what it frees. */
  private static List<List<Write>> keepingOrder(List<Write> writes) {
    List<List<Write>> rounds = new ArrayList<>();
    Set<String> seen = new HashSet<>();
    for (Write write : writes) {
      if (seen.isEmpty() || seen.contains(write.getEntity())) {
        seen.clear();
        rounds.add(new ArrayList<>());
      }
      seen.add(write.getEntity());
      rounds.get(rounds.size() - 1).add(write);
    }
    return rounds;
  }
}
