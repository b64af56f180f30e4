package io.fencepost.cli.repair;

import io.fencepost.protocol.ComparedEntity;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.ComparedPage;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** How many entities were found in each standing, and the first few of each. Thread-safe. */
public final class Tally {
  private final int mostExamples;
  private final Map<Standing, Long> counts = new EnumMap<>(Standing.class);
  private final Map<Standing, List<ComparedEntity>> examples = new EnumMap<>(Standing.class);
  private final Predicate<ComparedEntity> choice;
  private final List<ComparedEntity> chosen = new ArrayList<>();
  private boolean tokensOnly;

  public Tally(int mostExamples) {
    this(mostExamples, entity -> false);
  }

  /**
   * @param choice the entities that are to be kept, however many they are
   */
  public Tally(int mostExamples, Predicate<ComparedEntity> choice) {
    this.mostExamples = mostExamples;
    this.choice = choice;
  }

  synchronized void add(ComparedPage page) {
    counts.merge(Standing.IN_STEP, (long) page.getInStep(), Long::sum);
    tokensOnly |= page.getTokensOnly();
    page.getOthersList().forEach(this::add);
  }

  synchronized void add(ComparedEntity entity) {
    if (choice.test(entity)) {
      chosen.add(entity);
    }
    if (counts.merge(entity.getStanding(), 1L, Long::sum) <= mostExamples) {
      examples.computeIfAbsent(entity.getStanding(), none -> new ArrayList<>()).add(entity);
    }
  }

  /** For an entity that was counted under another standing. */
  synchronized void correct(Standing counted, ComparedEntity now) {
    counts.merge(counted, -1L, Long::sum);
    examples
        .getOrDefault(counted, new ArrayList<>())
        .removeIf(it -> it.getEntity().equals(now.getEntity()));
    add(now);
  }

  public synchronized long count(Standing... standings) {
    return Stream.of(standings).mapToLong(it -> counts.getOrDefault(it, 0L)).sum();
  }

  synchronized long total() {
    return count(Standing.values());
  }

  /** Those that no courier will put right. */
  synchronized long differences() {
    return count(
        Standing.BEHIND,
        Standing.DIFFERENT,
        Standing.AHEAD,
        Standing.UNADOPTED,
        Standing.UNKNOWN,
        Standing.UNCHECKED);
  }

  synchronized List<ComparedEntity> examples(Standing standing) {
    return List.copyOf(examples.getOrDefault(standing, List.of()));
  }

  public synchronized List<ComparedEntity> chosen() {
    return List.copyOf(chosen);
  }

  synchronized boolean isOfTokensOnly() {
    return tokensOnly;
  }
}
