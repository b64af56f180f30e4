package io.fencepost.targets.jdbc.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.HashMultiset;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.RepairTrace.Run;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.GiveUpTraces;
import io.fencepost.targets.jdbc.KeySlots;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * The runs of updates that a database has lost or was never given, as its repairs have noted them.
 * A cluster that is restored or overridden has forgotten those repairs, and the fence's tokens pass
 * for deliveries.
 *
 * <p>One resync may concern millions of entities, so a run is spelled in a few digits among the
 * {@link KeySlots}: first its length, then the token before it, and then its flags. An entity's
 * runs are numbered from 0. A digit that is 0 is left out, unless it is the first.
 */
public record LostRuns(Connection connection, KeySlots slots) {
  private static final int DIGITS_OF_A_TOKEN = 3;
  private static final int PLACE_OF_FLAGS = 2 * DIGITS_OF_A_TOKEN;
  private static final int PASSED_OVER = 1;
  private static final int PARTLY = 2;
  private static final int UNSURE = 4;

  /** The digits that these writes leave, by their hashes. Their tokens must be locked. */
  Map<Long, Integer> leftBy(List<Write> applied) throws SQLException {
    List<Write> repairs =
        applied.stream().filter(it -> it.getRepairTrace().getLostCount() > 0).toList();
    Multiset<String> counts =
        HashMultiset.create(of(Lists.transform(repairs, Write::getEntity)).keys());
    Map<Long, Integer> digits = new HashMap<>();
    for (Write repair : repairs) {
      for (Run run : repair.getRepairTrace().getLostList()) {
        int number = counts.add(repair.getEntity(), 1);
        for (int place = 0; place < 2 * DIGITS_OF_A_TOKEN; place++) {
          long whole = isOfLength(place) ? run.getThrough() - run.getAfter() : run.getAfter();
          int digit = (int) ((whole >> shiftOf(place)) % (1 << KeySlots.DIGIT_BITS));
          if (digit > 0 || place == 0) {
            digits.put(hashOf(repair.getEntity(), number, place), digit);
          }
        }
        if (flagsOf(run) > 0) {
          digits.put(hashOf(repair.getEntity(), number, PLACE_OF_FLAGS), flagsOf(run));
        }
      }
    }
    return digits;
  }

  public List<HeldRow> addedTo(List<HeldRow> rows) throws SQLException {
    ListMultimap<String, Run> runs =
        of(rows.stream().filter(row -> row.getToken() > 0).map(HeldRow::getEntity).toList());
    return rows.stream()
        .map(row -> row.toBuilder().addAllLost(runs.get(row.getEntity())).build())
        .toList();
  }

  /** Amends the answers to repeats whose tokens the fence has. */
  void explain(List<Write> writes, List<Answer> answers) throws SQLException {
    List<Integer> repeats = GiveUpTraces.repeatsAmong(writes, answers);
    ListMultimap<String, Run> runs = of(Lists.transform(repeats, i -> writes.get(i).getEntity()));
    for (int place : repeats) {
      List<Run> lost = runs.get(writes.get(place).getEntity());
      answers.set(place, answers.get(place).toBuilder().addAllLost(lost).build());
    }
  }

  private ListMultimap<String, Run> of(List<String> entities) throws SQLException {
    ListMultimap<String, Run> runs = ArrayListMultimap.create();
    List<String> sought = new ArrayList<>(entities.stream().distinct().toList());
    for (int next = 0; !sought.isEmpty(); next++) {
      int number = next;
      Map<Long, Integer> firsts = digitsOf(sought, number, /* places= */ 1);
      sought.removeIf(entity -> !firsts.containsKey(hashOf(entity, number, 0)));
      Map<Long, Integer> digits = digitsOf(sought, number, PLACE_OF_FLAGS + 1);
      sought.forEach(entity -> runs.put(entity, spelled(digits, entity, number)));
    }
    return runs;
  }

  private Map<Long, Integer> digitsOf(List<String> entities, int number, int places)
      throws SQLException {
    return slots.digits(
        connection,
        entities.stream()
            .flatMap(it -> IntStream.range(0, places).mapToObj(place -> hashOf(it, number, place)))
            .toList());
  }

  private static Run spelled(Map<Long, Integer> digits, String entity, int number) {
    long after = 0;
    long through = 0;
    for (int place = 0; place < 2 * DIGITS_OF_A_TOKEN; place++) {
      long worth = (long) digits.getOrDefault(hashOf(entity, number, place), 0) << shiftOf(place);
      after += isOfLength(place) ? 0 : worth;
      through += worth;
    }
    int flags = digits.getOrDefault(hashOf(entity, number, PLACE_OF_FLAGS), 0);
    return Run.newBuilder()
        .setAfter(after)
        .setThrough(through)
        .setPassedOver((flags & PASSED_OVER) != 0)
        .setPartly((flags & PARTLY) != 0)
        .setUnsure((flags & UNSURE) != 0)
        .build();
  }

  private static int flagsOf(Run run) {
    return (run.getPassedOver() ? PASSED_OVER : 0)
        | (run.getPartly() ? PARTLY : 0)
        | (run.getUnsure() ? UNSURE : 0);
  }

  private static boolean isOfLength(int place) {
    return place < DIGITS_OF_A_TOKEN;
  }

  private static int shiftOf(int place) {
    return place % DIGITS_OF_A_TOKEN * KeySlots.DIGIT_BITS;
  }

  private static long hashOf(String entity, int number, int place) {
    return Hashing.sha256()
        .newHasher()
        .putString(entity, UTF_8)
        .putByte((byte) 0xff)
        .putInt(number)
        .putInt(place)
        .hash()
        .asLong();
  }
}
