package io.fencepost.targets.jdbc;

import com.google.common.hash.Hashing;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Write;
import io.fencepost.targets.KeyAges;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the traces of idempotency keys in the stamp's table, so that they need no table and no
 * right of their own. A slot holds a key's fingerprint and its last hour.
 *
 * <p>The account may not delete there, so the slots are a hash table whose expired entries are
 * overwritten. A key has one slot on each level, and takes the first that is free. Each level is
 * twice as large as the last. Every transaction locks slots in rising order, so none deadlock.
 *
 * <p>A slot can also keep a <i>digit</i>, as an hour after the year 2089.
 */
public final class KeySlots {
  /**
   * What differs between servers.
   *
   * @param onDuplicate follows an insert, and precedes an assignment
   * @param offered the value that was to be inserted into the column {@code %s}
   * @param hour the server's, since 1970
   */
  public record Words(String onDuplicate, String offered, String hour) {}

  /**
   * @param isAge whether the hour counts from now
   */
  private record Offer(KeyTrace key, long hour, boolean isAge) {}

  static final int FIRST_SLOT = 1 << 30;
  static final int HOUR_BITS = 21;
  public static final int DIGIT_BITS = HOUR_BITS - 1;
  private static final long HOUR_OF_DIGIT_0 = 1 << DIGIT_BITS;

  /** It holds the hour since which all keys are kept. */
  static final int SINCE = Integer.MAX_VALUE;

  private static final int FIRST_LEVEL_SLOTS = 1 << 20;
  private static final int LEVELS = 10;

  private final Words words;
  private final boolean exist;
  private final String table;
  private final String column;
  private final String isFreeOrSame;

  /**
   * @param exist false for a tool, whose fence need have no stamp
   */
  KeySlots(Words words, StampTable.Shape shape, boolean exist) {
    this.exist = exist;
    this.words = words;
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

  /** With a stamp. Nobody knows the keys behind tokens that are there before any key is kept. */
  void begin(Connection connection, boolean hasTokens) throws SQLException {
    String since = hasTokens ? words.hour() : Long.toString(KeyAges.ALWAYS);
    keepSince(connection, since, /* replacing= */ !hasTokens);
  }

  /**
   * In the transaction that applies the writes. It costs nothing if none leaves a trace.
   *
   * @param digits by their hashes
   */
  public void note(Connection connection, List<Write> applied, Map<Long, Integer> digits)
      throws SQLException {
    List<Offer> left = new ArrayList<>();
    Stream.concat(
            applied.stream().flatMap(KeyAges::tracesOf),
            applied.stream().flatMap(GiveUpTraces::leftBy))
        .forEach(key -> left.add(new Offer(key, KeyAges.hoursToKeep(key), /* isAge= */ true)));
    digits.forEach(
        (hash, digit) ->
            left.add(new Offer(traceOf(hash), HOUR_OF_DIGIT_0 + digit, /* isAge= */ false)));
    for (int level = 0; exist && !left.isEmpty(); level++) {
      if (level == LEVELS) {
        keepSince(connection, words.hour(), /* replacing= */ true);
        return;
      }
      offer(connection, left, level);
    }
  }

  /** See {@link io.fencepost.targets.Target#mayHaveHad}. */
  List<Boolean> mayHaveHad(Connection connection, List<AskedKey> asked) throws SQLException {
    List<KeyTrace> keys = asked.stream().map(AskedKey::getKey).toList();
    Sql.Reply<List<Long>> hour =
        Sql.queryLater(connection, "SELECT " + words.hour(), List.of(), row -> row.getLong(1));
    Map<Integer, Long> slots = search(connection, keys);
    long now = hour.get().get(0);
    return asked.stream()
        .map(
            it ->
                KeyAges.mayPredate(it.getKey(), slots.getOrDefault(SINCE, now), now)
                    || lastHoursOf(slots, it.getKey())
                        .anyMatch(last -> KeyAges.counts(it, last, now)))
        .toList();
  }

  /**
   * @param noted for each trace, whether it is there
   * @param isComplete the fence has kept traces from its first token
   */
  record Held(List<Boolean> noted, boolean isComplete) {}

  Held hold(Connection connection, List<KeyTrace> traces) throws SQLException {
    Map<Integer, Long> slots = exist ? search(connection, traces) : Map.of();
    return new Held(
        traces.stream().map(trace -> isAmong(slots, trace)).toList(),
        Long.valueOf(KeyAges.ALWAYS).equals(slots.get(SINCE)));
  }

  /** Those that are there, by their hashes. */
  public Map<Long, Integer> digits(Connection connection, List<Long> hashes) throws SQLException {
    List<KeyTrace> keys = hashes.stream().map(KeySlots::traceOf).toList();
    Map<Integer, Long> slots = exist ? search(connection, keys) : Map.of();
    Map<Long, Integer> digits = new HashMap<>();
    for (KeyTrace key : keys) {
      lastHoursOf(slots, key)
          .filter(hour -> hour >= HOUR_OF_DIGIT_0)
          .forEach(hour -> digits.putIfAbsent(key.getHash(), (int) (hour - HOUR_OF_DIGIT_0)));
    }
    return digits;
  }

  private static KeyTrace traceOf(long hash) {
    return KeyTrace.newBuilder().setHash(hash).build();
  }

  /** Leaves those in the list whose slot on that level is taken. */
  private void offer(Connection connection, List<Offer> left, int level) throws SQLException {
    SortedMap<Integer, Offer> offers = new TreeMap<>();
    left.forEach(offer -> offers.put(slotOf(offer.key, level), offer));
    for (List<Offer> piece : Sql.pieces(List.copyOf(offers.values()))) {
      List<Number> parameters = new ArrayList<>();
      for (Offer offer : piece) {
        long number = (fingerprintOf(offer.key) << HOUR_BITS) + offer.hour;
        parameters.addAll(List.of(slotOf(offer.key, level), number, offer.isAge ? 1 : 0));
      }
      String rows = Sql.repeat("(?, ? + ? * (" + words.hour() + "))", piece.size());
      Sql.queue(connection, Step.of(upsert(rows, isFreeOrSame), parameters));
    }
    Map<Integer, Long> slots = read(connection, offers.keySet().stream());
    left.removeIf(offer -> holds(slots, slotOf(offer.key, level), offer.key));
    if (left.isEmpty() && !slots.containsKey(SINCE)) {
      keepSince(connection, words.hour(), /* replacing= */ false);
    }
  }

  private void keepSince(Connection connection, String hour, boolean replacing)
      throws SQLException {
    Sql.update(
        connection, upsert("(?, " + hour + ")", Boolean.toString(replacing)), List.of(SINCE));
  }

  private String upsert(String rows, String replacesIf) {
    return "INSERT INTO %1$s (slot, %2$s) VALUES %3$s %4$s %2$s = CASE WHEN %5$s THEN %6$s ELSE %1$s.%2$s END"
        .formatted(
            table,
            column,
            rows,
            words.onDuplicate(),
            replacesIf,
            words.offered().formatted(column));
  }

  /** No slot is ever deleted, so a key cannot lie beyond one that is missing. */
  private Map<Integer, Long> search(Connection connection, List<KeyTrace> keys)
      throws SQLException {
    Map<Integer, Long> slots = new HashMap<>();
    List<KeyTrace> sought = new ArrayList<>(keys);
    for (int next = 0; next < LEVELS && !sought.isEmpty(); next++) {
      int level = next;
      slots.putAll(read(connection, sought.stream().map(key -> slotOf(key, level))));
      sought.removeIf(
          key -> !slots.containsKey(slotOf(key, level)) || holds(slots, slotOf(key, level), key));
    }
    return slots;
  }

  /** Those slots and {@link #SINCE}, in one round trip with all that is queued. */
  private Map<Integer, Long> read(Connection connection, Stream<Integer> wanted)
      throws SQLException {
    Map<Integer, Long> slots = new HashMap<>();
    for (List<Integer> piece : Sql.pieces(Stream.concat(wanted, Stream.of(SINCE)).toList())) {
      String sql =
          "SELECT slot, %s FROM %s WHERE slot IN (%s)"
              .formatted(column, table, Sql.repeat("?", piece.size()));
      Sql.queue(
          connection, Step.of(sql, piece).eachRow(row -> slots.put(row.getInt(1), row.getLong(2))));
    }
    Sql.flush(connection);
    return slots;
  }

  private static boolean isAmong(Map<Integer, Long> slots, KeyTrace key) {
    return lastHoursOf(slots, key).findAny().isPresent();
  }

  private static Stream<Long> lastHoursOf(Map<Integer, Long> slots, KeyTrace key) {
    return slotsOf(key)
        .filter(slot -> holds(slots, slot, key))
        .map(slot -> slots.getOrDefault(slot, 0L) & ((1 << HOUR_BITS) - 1));
  }

  private static boolean holds(Map<Integer, Long> slots, int slot, KeyTrace key) {
    Long number = slots.get(slot);
    return number != null && number >> HOUR_BITS == fingerprintOf(key);
  }

  private static long fingerprintOf(KeyTrace key) {
    return key.getHash() >>> (HOUR_BITS + 1);
  }

  static Stream<Integer> slotsOf(KeyTrace key) {
    return IntStream.range(0, LEVELS).mapToObj(level -> slotOf(key, level));
  }

  private static int slotOf(KeyTrace key, int level) {
    int size = FIRST_LEVEL_SLOTS << level;
    int hash = Hashing.murmur3_32_fixed(level).hashLong(key.getHash()).asInt();
    return FIRST_SLOT + (size - FIRST_LEVEL_SLOTS) + Math.floorMod(hash, size);
  }
}
