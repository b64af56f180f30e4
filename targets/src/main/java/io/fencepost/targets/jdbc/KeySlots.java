package io.fencepost.targets.jdbc;

import com.google.common.collect.ArrayListMultimap;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.AskedKey;
import io.fencepost.protocol.KeyTrace;
import io.fencepost.protocol.Write;
import io.fencepost.targets.KeyAges;
import io.fencepost.targets.jdbc.session.Session.Isolation;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
  private record Offer(KeyTrace key, long hour, boolean isAge) {
    SlotSql.Content on(int level) {
      return new SlotSql.Content(
          slotOf(key, level), (fingerprintOf(key) << HOUR_BITS) + hour, isAge);
    }
  }

  /**
   * What a transaction has seen of the slots of some digits, on round trips that it made anyway. A
   * digit never leaves its slot, so one that was seen is written there and not read back.
   */
  public final class Sighting {
    private final Connection connection;
    private final List<KeyTrace> sought;
    private final Map<Integer, Long> slots = new HashMap<>();

    private Sighting(Connection connection, List<KeyTrace> sought) {
      this.connection = connection;
      this.sought = sought;
    }

    /** Queues the reading of the other levels, for those whose first slot is another's. */
    public void lookFurther() throws SQLException {
      if (!sought.isEmpty()) {
        Sql.flush(connection);
        List<Integer> further =
            sought.stream()
                .filter(key -> liesBeyond(slots, key, 0))
                .flatMap(key -> slotsOf(key).skip(1))
                .toList();
        sql.read(connection, further, slots);
      }
    }

    /** -1 if it was not seen. */
    private int levelOf(KeyTrace key) {
      int level = 0;
      while (level < LEVELS - 1 && liesBeyond(slots, key, level)) {
        level++;
      }
      return slots.containsKey(SINCE) && holds(slots, slotOf(key, level), key) ? level : -1;
    }
  }

  static final int FIRST_SLOT = 1 << 30;
  static final int HOUR_BITS = 21;
  public static final int DIGIT_BITS = HOUR_BITS - 1;
  private static final long HOUR_OF_DIGIT_0 = 1 << DIGIT_BITS;

  /** It holds the hour since which all keys are kept. */
  static final int SINCE = Integer.MAX_VALUE;

  private static final int FIRST_LEVEL_SLOTS = 1 << 20;
  private static final int LEVELS = 10;

  private final SlotSql sql;
  private final boolean exist;

  /**
   * @param exist false for a tool, whose fence need have no stamp
   */
  KeySlots(SlotSql sql, boolean exist) {
    this.sql = sql;
    this.exist = exist;
  }

  /** With a stamp. Nobody knows the keys behind tokens that are there before any key is kept. */
  void begin(Connection connection, boolean hasTokens) throws SQLException {
    String since = hasTokens ? sql.hour() : Long.toString(KeyAges.ALWAYS);
    keepSince(connection, since, /* replacing= */ !hasTokens);
    Sql.flush(connection);
  }

  /**
   * Queues the reading of these digits' first slots. Their entities' tokens must be locked. Under a
   * stricter isolation it reads nothing, since that could lock other entities' slots.
   */
  public Sighting lookFor(Connection connection, List<Long> hashes) {
    boolean looks =
        exist && !hashes.isEmpty() && Transactions.of(connection).isolation() == Isolation.LATEST;
    List<KeyTrace> keys = looks ? hashes.stream().map(KeySlots::traceOf).toList() : List.of();
    Sighting sighting = new Sighting(connection, keys);
    if (looks) {
      sql.read(connection, withSince(keys, 0), sighting.slots);
    }
    return sighting;
  }

  /**
   * In the transaction that applies the writes. It costs nothing if none leaves a trace, and no
   * round trip if they leave only digits that were seen.
   *
   * @param digits by their hashes
   */
  public void note(
      Connection connection, List<Write> applied, Map<Long, Integer> digits, Sighting seen)
      throws SQLException {
    if (!exist) {
      return;
    }
    List<Offer> left = new ArrayList<>();
    Stream.concat(
            applied.stream().flatMap(KeyAges::tracesOf),
            applied.stream().flatMap(GiveUpTraces::leftBy))
        .forEach(key -> left.add(new Offer(key, KeyAges.hoursToKeep(key), /* isAge= */ true)));
    ListMultimap<Integer, Offer> byLevel = ArrayListMultimap.create();
    digits.forEach(
        (hash, digit) -> {
          Offer offer = new Offer(traceOf(hash), HOUR_OF_DIGIT_0 + digit, /* isAge= */ false);
          int level = seen.levelOf(offer.key);
          (level < 0 ? left : byLevel.get(level)).add(offer);
        });
    for (int level = 0; level < LEVELS; level++) {
      offer(connection, byLevel.get(level), left, level);
    }
    if (!left.isEmpty()) {
      keepSince(connection, sql.hour(), /* replacing= */ true);
    }
  }

  /** See {@link io.fencepost.targets.Target#mayHaveHad}. */
  List<Boolean> mayHaveHad(Connection connection, List<AskedKey> asked) throws SQLException {
    List<KeyTrace> keys = asked.stream().map(AskedKey::getKey).toList();
    Sql.Reply<List<Long>> hour =
        Sql.queryLater(connection, "SELECT " + sql.hour(), List.of(), row -> row.getLong(1));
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

  /**
   * @param placed those that have their slots on that level already
   * @param left the others. Those stay in it whose slot on that level is taken
   */
  private void offer(Connection connection, List<Offer> placed, List<Offer> left, int level)
      throws SQLException {
    sql.offer(
        connection,
        Stream.concat(placed.stream(), left.stream())
            .map(offer -> offer.on(level))
            .sorted(Comparator.comparingInt(SlotSql.Content::slot))
            .toList());
    if (left.isEmpty()) {
      return;
    }
    Map<Integer, Long> slots = read(connection, Lists.transform(left, Offer::key), level);
    left.removeIf(offer -> holds(slots, slotOf(offer.key, level), offer.key));
    if (left.isEmpty() && !slots.containsKey(SINCE)) {
      keepSince(connection, sql.hour(), /* replacing= */ false);
    }
  }

  private void keepSince(Connection connection, String hour, boolean replacing) {
    sql.put(connection, SINCE, hour, replacing);
  }

  /** No slot is ever deleted, so a key cannot lie beyond one that is missing. */
  private Map<Integer, Long> search(Connection connection, List<KeyTrace> keys)
      throws SQLException {
    Map<Integer, Long> slots = new HashMap<>();
    List<KeyTrace> sought = new ArrayList<>(keys);
    for (int next = 0; next < LEVELS && !sought.isEmpty(); next++) {
      int level = next;
      slots.putAll(read(connection, sought, level));
      sought.removeIf(key -> !liesBeyond(slots, key, level));
    }
    return slots;
  }

  /** Their slots on that level and {@link #SINCE}, in one round trip with all that is queued. */
  private Map<Integer, Long> read(Connection connection, List<KeyTrace> keys, int level)
      throws SQLException {
    Map<Integer, Long> slots = new HashMap<>();
    sql.read(connection, withSince(keys, level), slots);
    Sql.flush(connection);
    return slots;
  }

  private static List<Integer> withSince(List<KeyTrace> keys, int level) {
    return Stream.concat(keys.stream().map(key -> slotOf(key, level)), Stream.of(SINCE)).toList();
  }

  /** Whether its slot on that level is another's. */
  private static boolean liesBeyond(Map<Integer, Long> slots, KeyTrace key, int level) {
    int slot = slotOf(key, level);
    return slots.containsKey(slot) && !holds(slots, slot, key);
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
