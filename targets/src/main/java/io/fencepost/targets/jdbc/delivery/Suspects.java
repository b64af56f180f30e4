package io.fencepost.targets.jdbc.delivery;

import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.math.IntMath;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import java.math.RoundingMode;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The entities whose last transaction failed as in an outage. That may yet be about one of them: a
 * trigger may sleep, end its session, or raise any error it likes. So they go after the others, in
 * groups that shrink with each failure. A database's threads share it.
 */
public final class Suspects {
  private static final int MAX_ENTITIES = 4_096;
  private static final int GROUPS_FROM_ONE = 8;
  private static final long SLOW_NANOS = 2_000_000_000;

  /**
   * In a batch in order, a write must fail for this long while one that waits for it would pass.
   */
  private static final long LASTING_NANOS =
      TimeUnit.SECONDS.toNanos(DatabaseCalls.DEADLINE_SECONDS);

  /** With none waiting there is no hurry, and the writes that pass are less like it. */
  private static final long LASTING_UNAWAITED_NANOS = 3 * LASTING_NANOS;

  /** What speaks against an outage. */
  enum Evidence {
    NONE,
    /** The database has taken other writes since these last failed. */
    OTHERS_PASS,
    /**
     * The write failed alone, then others passed, and then it failed alone again. In a batch in
     * order, that has gone on for long.
     */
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
   * @param size how many entities it was made with
   * @param commits how many the database had taken when the group failed
   * @param words how it failed
   * @param alone null unless it was a single write that failed
   */
  private record Group(
      long rank,
      int size,
      long restsUntilNanos,
      long commits,
      String words,
      @Nullable Alone alone) {
    boolean isProven() {
      return alone != null && alone.isProven;
    }
  }

  /**
   * @param sinceNanos when it first failed alone
   * @param lastNanos when it last did
   * @param besideOthersNanos for how long it has been seen to fail while others passed, or -1
   */
  private record Alone(
      long token, long sinceNanos, long lastNanos, long besideOthersNanos, boolean isProven) {}

  /** The one blamed longest ago comes first. */
  private final Map<String, Group> groups = new LinkedHashMap<>();

  private long lastRank;
  private long commits;
  private long lastingNanos = LASTING_NANOS;
  private boolean hasAskedStandIn;

  /** The tokens of the writes that have been rehearsed with success, by their entities. */
  private final Map<String, Long> rehearsed =
      CacheBuilder.newBuilder().maximumSize(4 * MAX_ENTITIES).<String, Long>build().asMap();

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
    Group trusted = new Group(0, Integer.MAX_VALUE, nowNanos, 0, "", null);
    for (int i = 0; i < writes.size(); i++) {
      Group group = groups.getOrDefault(writes.get(i).getEntity(), trusted);
      boolean rests = group.restsUntilNanos - nowNanos > 0;
      if (!rests || !group.isProven()) {
        rests &= !inOrder || commits == group.commits;
        (rests ? resting : ready).computeIfAbsent(group.rank, rank -> new ArrayList<>()).add(i);
      } else if (answered.add(writes.get(i).getEntity())) {
        knownToFail.accept(i, group.words);
      }
    }
    Map<Long, List<Integer>> due = ready.isEmpty() ? resting : ready;
    if (inOrder) {
      return turnsInOrder(writes, due.values().stream().flatMap(List::stream).sorted().toList());
    }
    List<Turn> turns = new ArrayList<>();
    due.forEach((rank, places) -> turns.add(turnOf(writes, places, rank > 0)));
    return turns;
  }

  /**
   * Groups that failed side by side are interleaved in the order. So a turn may mix them, but has
   * no more entities than the smallest, and the next failure still makes smaller ones.
   */
  private List<Turn> turnsInOrder(List<Write> writes, List<Integer> places) {
    List<Turn> turns = new ArrayList<>();
    Set<String> met = new HashSet<>();
    int most = Integer.MAX_VALUE;
    int from = 0;
    for (int i = 0; i < places.size(); i++) {
      String entity = writes.get(places.get(i)).getEntity();
      Group group = groups.get(entity);
      int allowed = group == null ? Integer.MAX_VALUE : group.size;
      met.add(entity);
      if (i > 0
          && (met.size() > Math.min(most, allowed) || places.get(i) > places.get(i - 1) + 1)) {
        turns.add(turnOf(writes, places.subList(from, i), most < Integer.MAX_VALUE));
        met = new HashSet<>(Set.of(entity));
        most = Integer.MAX_VALUE;
        from = i;
      }
      most = Math.min(most, allowed);
    }
    if (!places.isEmpty()) {
      turns.add(turnOf(writes, places.subList(from, places.size()), most < Integer.MAX_VALUE));
    }
    return turns;
  }

  private static Turn turnOf(List<Write> writes, List<Integer> places, boolean isSuspect) {
    boolean oneByOne = isSuspect && isOneEntity(writes, places);
    return new Turn(places, isSuspect, oneByOne ? Split.ONE_BY_ONE : Split.AS_NEEDED);
  }

  synchronized boolean isSuspect(Write write) {
    return groups.containsKey(write.getEntity());
  }

  synchronized boolean hasFailedAlone(Write write) {
    Group group = groups.get(write.getEntity());
    return group != null && group.alone != null;
  }

  synchronized String wordsOf(Write write) {
    Group group = groups.get(write.getEntity());
    return group == null ? "" : group.words;
  }

  /** Whether it would be proof if that write, tried alone now, got no answer in time. */
  synchronized boolean isOnLastTry(Write write, boolean inOrder) {
    Group before = groups.get(write.getEntity());
    return before != null && failedAlone(write, before, before.words, 0, inOrder).isProven;
  }

  /**
   * Whether they all keep failing, and nothing has passed since. It says so once for each failure.
   */
  synchronized boolean wantStandIn(List<Write> writes) {
    for (Write write : writes) {
      Group group = groups.get(write.getEntity());
      if (hasAskedStandIn
          || group == null
          || group.alone == null
          || group.isProven()
          || group.commits < commits
          || group.alone.lastNanos - group.alone.sinceNanos < SLOW_NANOS) {
        return false;
      }
    }
    hasAskedStandIn = true;
    return true;
  }

  /** No rehearsal can tell whether another write's commit would fail too. */
  synchronized void failedInCommit() {
    hasAskedStandIn = true;
  }

  /** One that fails alone, slowly and not for the first time, rests for as long as it has cost. */
  synchronized Evidence blame(List<Write> writes, String words, long wastedNanos, boolean inOrder) {
    List<String> entities = writes.stream().map(Write::getEntity).distinct().toList();
    Group before = groups.get(entities.get(0));
    Alone alone =
        writes.size() == 1 ? failedAlone(writes.get(0), before, words, wastedNanos, inOrder) : null;
    boolean rests = entities.size() == 1 && before != null && wastedNanos > SLOW_NANOS;
    long restsUntilNanos = System.nanoTime() + (rests ? wastedNanos : 0);
    hasAskedStandIn = false;
    int size = IntMath.divide(entities.size(), GROUPS_FROM_ONE, RoundingMode.UP);
    // Backwards, since what keeps failing gathers at the front of a batch.
    for (List<String> some : Lists.partition(Lists.reverse(entities), size)) {
      Group group = new Group(++lastRank, some.size(), restsUntilNanos, commits, words, alone);
      for (String entity : some) {
        groups.remove(entity);
        groups.put(entity, group);
      }
    }
    while (groups.size() > MAX_ENTITIES) {
      groups.remove(groups.keySet().iterator().next());
    }
    if (alone != null && alone.isProven) {
      return Evidence.PROOF;
    }
    return before != null && commits > before.commits ? Evidence.OTHERS_PASS : Evidence.NONE;
  }

  /** Their transaction has committed. */
  synchronized void acquit(List<Write> writes) {
    commits++;
    forget(writes);
  }

  /**
   * In a batch in order only this counts as a commit: a write has passed after a suspect failed.
   *
   * @param waited whether it waits for that suspect, and so was only rehearsed
   */
  synchronized void othersPass(boolean waited) {
    commits++;
    lastingNanos = waited ? LASTING_NANOS : LASTING_UNAWAITED_NANOS;
  }

  synchronized void passedRehearsal(Write write) {
    othersPass(/* waited= */ true);
    groups.remove(write.getEntity());
    rehearsed.put(write.getEntity(), write.getToken());
  }

  synchronized boolean hasPassedRehearsal(Write write) {
    return rehearsed.getOrDefault(write.getEntity(), 0L) == write.getToken();
  }

  synchronized void forget(List<Write> writes) {
    if (!groups.isEmpty()) {
      writes.forEach(write -> groups.remove(write.getEntity()));
    }
  }

  /** A proof holds for as long as the write fails in the same words. */
  private Alone failedAlone(
      Write write, @Nullable Group before, String words, long wastedNanos, boolean inOrder) {
    long nowNanos = System.nanoTime();
    if (before == null || before.alone == null || before.alone.token != write.getToken()) {
      return new Alone(write.getToken(), nowNanos - wastedNanos, nowNanos, -1, false);
    }
    Alone last = before.alone;
    boolean othersPassed = commits > before.commits;
    long besideOthersNanos = last.besideOthersNanos;
    if (othersPassed) {
      // Of a long pause between two tries, nothing is known.
      long seenNanos = Math.min(nowNanos - last.lastNanos, wastedNanos + SLOW_NANOS);
      besideOthersNanos = besideOthersNanos < 0 ? 0 : besideOthersNanos + seenNanos;
    }
    boolean isProven =
        last.isProven && (othersPassed || words.equals(before.words))
            || othersPassed && (!inOrder || besideOthersNanos >= lastingNanos);
    return new Alone(last.token, last.sinceNanos, nowNanos, besideOthersNanos, isProven);
  }

  private static boolean isOneEntity(List<Write> writes, List<Integer> places) {
    String first = writes.get(places.get(0)).getEntity();
    return places.stream().allMatch(place -> writes.get(place).getEntity().equals(first));
  }
}
