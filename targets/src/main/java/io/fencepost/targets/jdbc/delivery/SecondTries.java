package io.fencepost.targets.jdbc.delivery;

import com.google.common.collect.Lists;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What a {@link Delivery} tries for the writes that a key has refused. The rows in their way may
 * have changed later in the same batch. And where keys can be deferred, writes that fail alone may
 * pass in one transaction: a chain that leaves a bed again, or two patients who swap theirs.
 */
final class SecondTries {
  /** Those that belong together were committed close together. */
  private static final int FARTHEST_PARTNER = 3;

  private static final int LONGEST_PART_OF_A_CHAIN = 4;

  private final List<Write> batch;
  private final BatchAnswers answers;
  private final ArrayDeque<List<Integer>> groups = new ArrayDeque<>();
  private boolean hasMadeGroups;

  SecondTries(List<Write> batch, BatchAnswers answers) {
    this.batch = batch;
    this.answers = answers;
  }

  Optional<Suspects.Turn> next(boolean mayDefer) {
    List<Integer> blocked = answers.blocked();
    if (blocked.isEmpty()) {
      return Optional.empty();
    }
    if (answers.takeProgressPastConflict()) {
      groups.clear();
      hasMadeGroups = false;
      return Optional.of(new Suspects.Turn(blocked, false, Suspects.Split.AS_NEEDED));
    }
    if (mayDefer && !hasMadeGroups) {
      hasMadeGroups = true;
      groupsOf(blocked).stream().filter(it -> it.size() > 1).distinct().forEach(groups::add);
    }
    return Optional.ofNullable(groups.poll())
        .map(group -> new Suspects.Turn(group, false, Suspects.Split.NEVER));
  }

  /** One true conflict fails any group that has it, so small groups follow the large ones. */
  private List<List<Integer>> groupsOf(List<Integer> blocked) {
    Map<String, List<Integer>> chains = new LinkedHashMap<>();
    for (int place : blocked) {
      chains.computeIfAbsent(batch.get(place).getEntity(), entity -> new ArrayList<>()).add(place);
    }
    List<List<Integer>> whole = List.copyOf(chains.values());
    List<List<Integer>> firsts = Lists.transform(whole, chain -> chain.subList(0, 1));
    List<List<Integer>> found = new ArrayList<>(List.of(blocked, together(firsts)));
    for (List<Integer> chain : whole) {
      found.add(chain);
      for (int length = 2; length <= Math.min(chain.size(), LONGEST_PART_OF_A_CHAIN); length++) {
        found.add(chain.subList(0, length));
      }
    }
    for (int apart = 1; apart <= FARTHEST_PARTNER; apart++) {
      for (int i = 0; i + apart < whole.size(); i++) {
        for (List<List<Integer>> parts : List.of(firsts, whole)) {
          found.add(together(List.of(parts.get(i), parts.get(i + apart))));
          found.add(together(parts.subList(i, i + apart + 1)));
        }
      }
    }
    return found;
  }

  private static List<Integer> together(List<List<Integer>> parts) {
    return parts.stream().flatMap(List::stream).sorted().toList();
  }
}
