package io.fencepost.targets.jdbc;

import static io.fencepost.targets.jdbc.KeySlots.HOUR_BITS;

import com.google.common.collect.Lists;
import com.google.common.primitives.Longs;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** The statements that read and write {@link KeySlots}. All are only queued. */
final class SlotSql {
  /**
   * @param isAge whether the server's hour is to be added to the number
   */
  record Content(int slot, long number, boolean isAge) {
    int hoursToAdd() {
      return isAge ? 1 : 0;
    }
  }

  private final KeySlots.Words words;
  private final boolean takesArrays;
  private final String table;
  private final String column;
  private final String isFreeOrSame;

  SlotSql(Dialect dialect, StampTable.Shape shape) {
    words = dialect.wordsForKeys();
    takesArrays = dialect.takesArrays();
    table = shape.table().name();
    column = shape.column();
    isFreeOrSame =
        "(%1$s & %2$s) < %3$s OR (%1$s >> %4$s) = (%5$s >> %4$s)"
            .formatted(
                table + "." + column,
                (1 << HOUR_BITS) - 1,
                words.hour(),
                HOUR_BITS,
                words.offered().formatted(column));
  }

  /** The server's, since 1970. */
  String hour() {
    return words.hour();
  }

  /** Puts the numbers of those that exist into the map. */
  void read(Connection connection, List<Integer> slots, Map<Integer, Long> into) {
    for (List<Integer> piece : piecesOf(slots)) {
      String select = "SELECT slot, " + column + " FROM " + table + " WHERE slot ";
      Step step =
          takesArrays
              ? Step.of(select + "= ANY (?::int[])", List.of(Longs.toArray(piece)))
              : Step.of(select + "IN (" + Sql.repeat("?", piece.size()) + ")", piece);
      Sql.queue(connection, step.eachRow(row -> into.put(row.getInt(1), row.getLong(2))));
    }
  }

  /**
   * Each in turn takes its slot, if that is free or has the same fingerprint. PostgreSQL lets no
   * statement meet a row twice, so a slot that comes again begins another.
   *
   * @param contents in the order of their slots
   */
  void offer(Connection connection, List<Content> contents) {
    for (int from = 0, until = 1; from < contents.size(); until++) {
      if (until == contents.size() || contents.get(until).slot == contents.get(until - 1).slot) {
        piecesOf(contents.subList(from, until)).forEach(it -> Sql.queue(connection, offering(it)));
        from = until;
      }
    }
  }

  /**
   * @param number as SQL
   */
  void put(Connection connection, int slot, String number, boolean replacing) {
    String sql = upsert("VALUES (?, " + number + ")", Boolean.toString(replacing));
    Sql.queue(connection, Step.of(sql, List.of(slot)));
  }

  private Step offering(List<Content> contents) {
    if (takesArrays) {
      String rows =
          "SELECT s, n + h * %s FROM unnest(?::int[], ?::bigint[], ?::int[]) AS w(s, n, h)"
              .formatted(words.hour());
      return Step.of(
          upsert(rows, isFreeOrSame),
          List.of(
              Longs.toArray(Lists.transform(contents, Content::slot)),
              Longs.toArray(Lists.transform(contents, Content::number)),
              Longs.toArray(Lists.transform(contents, Content::hoursToAdd))));
    }
    List<Number> parameters = new ArrayList<>();
    contents.forEach(it -> parameters.addAll(List.of(it.slot, it.number, it.hoursToAdd())));
    String rows = "VALUES " + Sql.repeat("(?, ? + ? * (" + words.hour() + "))", contents.size());
    return Step.of(upsert(rows, isFreeOrSame), parameters);
  }

  private String upsert(String rows, String replacesIf) {
    return "INSERT INTO %1$s (slot, %2$s) %3$s %4$s %2$s = CASE WHEN %5$s THEN %6$s ELSE %1$s.%2$s END"
        .formatted(
            table,
            column,
            rows,
            words.onDuplicate(),
            replacesIf,
            words.offered().formatted(column));
  }

  private <T> List<List<T>> piecesOf(List<T> all) {
    return takesArrays && !all.isEmpty() ? List.of(all) : Sql.pieces(all);
  }
}
