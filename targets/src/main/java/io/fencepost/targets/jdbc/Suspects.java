package io.fencepost.targets.jdbc;

import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.fencepost.protocol.Write;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entities whose last transaction failed as in an outage. That may yet be about one of them: a
 * trigger may sleep, end its session, or raise any error it likes. So they go after the others, in
 * groups that shrink with each failure. A database's threads share it.
 */
final class Suspects {
  private static final int MAX_ENTITIES = 4_096;
  private static final int GROUPS_FROM_ONE = 8;
  private static final long SLOW_NANOS = 2_000_000_000;

  /** What speaks against an outage. */
  enum Evidence {
    NONE,
    /** The database has taken other writes since these last failed. */
    OTHERS_PASS,
    /** The write failed alone, then others passed, and then it failed alone again. */
    PROOF
  }

  /**
   * Writes that must not share a transaction with the other turns'.
   *
   * @param places in the batch, in order
   */
  record Turn(List<Integer> places, boolean isSuspect, Split split) {}

  /** How a turn is divided into transactions. */
  enum Split {
    AS_NEEDED,
    /** To tell which of its writes fails. */
    ONE_BY_ONE,
    /** Its writes can pass only together. */
    NEVER
  }

  /**
   * Groups take their turns by rank.
   *
   * @param commits how many the database had taken when the group failed
   * @param wasAlone whether it was a single write that failed
   * @param proven how it failed, once there is proof
   */
  private record Group(
      long rank, long restsUntilNanos, long commits, boolean wasAlone, @Nullable String proven) {}

  /** The one blamed longest ago comes first. */
  private final Map<String, Group> groups = new LinkedHashMap<>();

  private long lastRank;
  private long commits;

  /**
   * An entity's writes are all in one turn. Those that rest are left out, unless there are no
   * others.
   *
   * @param inOrder whether the writes must keep their order. Groups then only say where a
   *     transaction ends, and one rests only until the database has taken another write.
   * @param knownToFail takes the first write of each entity that rests after a proof, and why
   */
  synchronized List<Turn> turnsFor(
      List<Write> writes, boolean inOrder, BiConsumer<Integer, String> knownToFail) {
    Map<Long, List<Integer>> ready = new TreeMap<>();
    Map<Long, List<Integer>> resting = new TreeMap<>();
    Set<String> answered = new HashSet<>();
    long nowNanos = System.nanoTime();
    Group trusted = new Group(0, nowNanos, 0, false, null);
    for (int i = 0; i < writes.size(); i++) {
      Group group = groups.getOrDefault(writes.get(i).getEntity(), trusted);
      boolean rests = group.restsUntilNanos - nowNanos > 0;
      if (!rests || group.proven == null) {
        rests &= !inOrder || commits == group.commits;
        (rests ? resting : ready).computeIfAbsent(group.rank, rank -> new ArrayList<>()).add(i);
      } else if (answered.add(writes.get(i).getEntity())) {
        knownToFail.accept(i, group.proven);
      }
    }
    List<Turn> turns = new ArrayList<>();
    (ready.isEmpty() ? resting : ready)
        .forEach(
            (rank, places) -> {
              for (List<Integer> some : inOrder ? runsOf(places) : List.of(places)) {
                boolean oneByOne = rank > 0 && isOneEntity(writes, some);
                turns.add(new Turn(some, rank > 0, oneByOne ? Split.ONE_BY_ONE : Split.AS_NEEDED));
              }
            });
    if (inOrder) {
      turns.sort(Comparator.comparing(turn -> turn.places.get(0)));
    }
    return turns;
  }

  synchronized boolean hasFailedAlone(Write write) {
    Group group = groups.get(write.getEntity());
    return group != null && group.wasAlone;
  }

  /** One that fails alone, slowly and not for the first time, rests for as long as it has cost. */
  synchronized Evidence blame(List<Write> writes, String words, long wastedNanos) {
    List<String> entities = writes.stream().map(Write::getEntity).distinct().toList();
    Group before = groups.get(entities.get(0));
    boolean isAlone = writes.size() == 1;
    Evidence evidence = before == null ? Evidence.NONE : weigh(before, isAlone, words);
    boolean rests = entities.size() == 1 && before != null && wastedNanos > SLOW_NANOS;
    long restsUntilNanos = System.nanoTime() + (rests ? wastedNanos : 0);
    String proven = evidence == Evidence.PROOF ? words : null;
    int size = IntMath.divide(entities.size(), GROUPS_FROM_ONE, RoundingMode.UP);
    // Backwards, since what keeps failing gathers at the front of a batch.
    for (List<String> some : Lists.partition(Lists.reverse(entities), size)) {
      Group group = new Group(++lastRank, restsUntilNanos, commits, isAlone, proven);
      for (String entity : some) {
        groups.remove(entity);
        groups.put(entity, group);
      }
    }
    while (groups.size() > MAX_ENTITIES) {
      groups.remove(groups.keySet().iterator().next());
    }
    return evidence;
  }

  /** Their transaction has committed. */
  synchronized void acquit(List<Write> writes) {
    commits++;
    forget(writes);
  }

  synchronized void forget(List<Write> writes) {
    if (!groups.isEmpty()) {
      writes.forEach(write -> groups.remove(write.getEntity()));
    }
  }

  /** A proof holds for as long as the write fails in the same words. */
  private Evidence weigh(Group before, boolean isAlone, String words) {
    boolean othersPassed = commits > before.commits;
    if (isAlone && before.wasAlone && (othersPassed || words.equals(before.proven))) {
      return Evidence.PROOF;
    }
    return othersPassed ? Evidence.OTHERS_PASS : Evidence.NONE;
  }

  private static List<List<Integer>> runsOf(List<Integer> places) {
    List<List<Integer>> runs = new ArrayList<>();
    int from = 0;
    for (int i = 1; i <= places.size(); i++) {
      if (i == places.size() || places.get(i) != places.get(i - 1) + 1) {
        runs.add(places.subList(from, i));
        from = i;
      }
    }
    return runs;
  }

  private static boolean isOneEntity(List<Write> writes, List<Integer> places) {
    String first = writes.get(places.get(0)).getEntity();
    return places.stream().allMatch(place -> writes.get(place).getEntity().equals(first));
  }
}
