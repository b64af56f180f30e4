package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** A set-based statement changes a row once, so an entity's next write waits for the next round. */
public final class Rounds {
  private Rounds() {}

  public static List<List<Write>> of(List<Write> writes) {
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
}
