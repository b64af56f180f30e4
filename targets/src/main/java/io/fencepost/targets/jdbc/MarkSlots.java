package io.fencepost.targets.jdbc;

import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardMark;
import io.fencepost.targets.MarkRule;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.IntStream;

/**
 * Keeps the shards' marks in the stamp's table, so that they need no table and no right of their
 * own. That table holds one number in each slot, so a mark takes a run of slots. Two of them change
 * as a reign goes on.
 */
final class MarkSlots {
  /** The slots below belong to the stamp, and to MariaDB's syncs. */
  private static final int FIRST_SLOT = 10_000;

  private static final int SLOTS_PER_SHARD = 10;
  private static final int MOST_TRIES = 3;

  private final Dialect dialect;
  private final StampTable stamps;
  private final FenceTable fence;
  private final FenceTable table;
  private final String select;
  private final String lock;
  private final String insert;
  private final String update;

  MarkSlots(Dialect dialect, StampTable stamps, FenceTable fence) {
    this.dialect = dialect;
    this.stamps = stamps;
    this.fence = fence;
    table = stamps.shape().table();
    String column = stamps.shape().column();
    select = "SELECT slot, %s FROM %s WHERE slot ".formatted(column, table.name());
    lock = "UPDATE %1$s SET %2$s = %2$s WHERE slot = ?".formatted(table.name(), column);
    insert = "INSERT INTO %s (%s, slot) VALUES (?, ?)".formatted(table.name(), column);
    update = "UPDATE %s SET %s = ? WHERE slot = ?".formatted(table.name(), column);
  }

  /** It makes no table. One that is missing has no marks. */
  List<ShardMark> read(Connection connection) throws SQLException {
    dialect.beginSnapshot(connection);
    return table.isReadable(connection) ? marksIn(allSlots(connection)) : List.of();
  }

  /** See {@link io.fencepost.targets.StampedTarget#changeMarks}. */
  List<ShardMark> change(Connection connection, List<MarkChange> changes) throws SQLException {
    for (int tries = 1; ; tries++) {
      try {
        return commit(connection, changes);
      } catch (SQLException failure) {
        if (tries == MOST_TRIES || !stamps.clearWayAfter(connection, failure)) {
          throw failure;
        }
      }
    }
  }

  private List<ShardMark> commit(Connection connection, List<MarkChange> changes)
      throws SQLException {
    dialect.requirePrimary(connection);
    stamps.holdUnpaused(connection);
    SortedSet<Integer> firstSlots = new TreeSet<>();
    changes.forEach(change -> firstSlots.add(firstSlotOf(change.getNext().getShard())));
    Sql.updateEach(connection, lock, firstSlots.stream().map(List::of).toList());
    // A leader that has seen no mark of its own yet must judge those of its relatives too.
    Map<Integer, Long> slots =
        changes.stream().allMatch(MarkChange::hasSeen)
            ? slotsFrom(connection, firstSlots)
            : allSlots(connection);
    List<ShardMark> after = List.copyOf(MarkRule.after(marksIn(slots), changes).values());
    List<List<Number>> inserts = new ArrayList<>();
    List<List<Number>> updates = new ArrayList<>();
    for (ShardMark mark : after) {
      int slot = firstSlotOf(mark.getShard());
      for (Long number : numbersOf(mark)) {
        if (!number.equals(slots.get(slot))) {
          (slots.containsKey(slot) ? updates : inserts).add(List.of(number, slot));
        }
        slot++;
      }
    }
    Sql.updateEach(connection, insert, inserts);
    Sql.updateEach(connection, update, updates);
    fence.commit(connection);
    return after;
  }

  private Map<Integer, Long> allSlots(Connection connection) throws SQLException {
    return slots(connection, ">= ? AND slot < ?", List.of(FIRST_SLOT, KeySlots.FIRST_SLOT));
  }

  private Map<Integer, Long> slotsFrom(Connection connection, SortedSet<Integer> firstSlots)
      throws SQLException {
    List<Integer> wanted =
        firstSlots.stream()
            .flatMap(first -> IntStream.range(first, first + SLOTS_PER_SHARD).boxed())
            .toList();
    return slots(connection, "IN (" + Sql.repeat("?", wanted.size()) + ")", wanted);
  }

  private Map<Integer, Long> slots(Connection connection, String which, List<Integer> parameters)
      throws SQLException {
    Map<Integer, Long> slots = new TreeMap<>();
    Sql.query(
        connection, select + which, parameters, row -> slots.put(row.getInt(1), row.getLong(2)));
    return slots;
  }

  private static int firstSlotOf(int shard) {
    return Math.toIntExact(FIRST_SLOT + (long) shard * SLOTS_PER_SHARD);
  }

  private static List<Long> numbersOf(ShardMark mark) {
    return List.of(
        mark.getFounding(),
        mark.getRange().getFrom(),
        mark.getRange().getUntil(),
        mark.getHistory(),
        mark.getReign().getNumber(),
        mark.getReign().getName(),
        mark.getReign().getEntries(),
        mark.getTerm(),
        mark.getIndex(),
        ((long) mark.getIdleSince() << Integer.SIZE) | mark.getDatabase());
  }

  private static List<ShardMark> marksIn(Map<Integer, Long> slots) {
    return slots.keySet().stream()
        .filter(slot -> (slot - FIRST_SLOT) % SLOTS_PER_SHARD == 0)
        .map(first -> markAt(first, slots))
        .toList();
  }

  private static ShardMark markAt(int first, Map<Integer, Long> slots) {
    long[] numbers =
        IntStream.range(first, first + SLOTS_PER_SHARD)
            .mapToLong(slot -> slots.getOrDefault(slot, 0L))
            .toArray();
    return ShardMark.newBuilder()
        .setShard((first - FIRST_SLOT) / SLOTS_PER_SHARD)
        .setFounding(numbers[0])
        .setRange(HashRange.newBuilder().setFrom(numbers[1]).setUntil(numbers[2]))
        .setHistory(numbers[3])
        .setReign(
            NamedReign.newBuilder()
                .setNumber(numbers[4])
                .setName(numbers[5])
                .setEntries(numbers[6]))
        .setTerm(numbers[7])
        .setIndex(numbers[8])
        .setDatabase((int) numbers[9])
        .setIdleSince((int) (numbers[9] >> Integer.SIZE))
        .build();
  }
}
