package io.fencepost.targets.jdbc.delivery;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Lists;
import com.google.common.hash.Hashing;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.KeySlots;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.WriteStrategy;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * A second record of each entity's token, as one digit among the {@link KeySlots}, which is written
 * in the same transaction as the fence. If the two differ, one has been put back without the other.
 * See journal/second-copy-of-tokens.md.
 */
final class TokenCopies {
  /** The largest prime that a digit can hold. */
  private static final int MODULUS = (1 << KeySlots.DIGIT_BITS) - 3;

  private final Connection connection;
  private final KeySlots slots;
  private final WriteStrategy strategy;
  private final Database database;
  private final Map<String, Long> hashes = new HashMap<>();

  TokenCopies(Connection connection, KeySlots slots, WriteStrategy strategy, Database database) {
    this.connection = connection;
    this.slots = slots;
    this.strategy = strategy;
    this.database = database;
  }

  /** Begins to look for the slots of those writes' copies. */
  KeySlots.Sighting lookFor(List<Write> writes) {
    return slots.lookFor(
        connection, writes.stream().map(Write::getEntity).distinct().map(this::hashOf).toList());
  }

  /** Those of the entities whose copy is of another token than the fence's. */
  Set<String> differing(List<String> entities, LockedTokens tokens) throws SQLException {
    Map<Long, Integer> digits = slots.digits(connection, Lists.transform(entities, this::hashOf));
    List<String> unlike =
        entities.stream()
            .filter(it -> digits.containsKey(hashOf(it)))
            .filter(it -> !Integer.valueOf(digitOf(tokens.of(it))).equals(digits.get(hashOf(it))))
            .toList();
    if (unlike.isEmpty()) {
      return Set.of();
    }
    // An entity that had no row to lock may have got both from a rival courier since.
    return strategy.read(connection, unlike, /* withValues= */ false).stream()
        .filter(row -> row.getToken() == tokens.of(row.getEntity()))
        .map(HeldRow::getEntity)
        .collect(Collectors.toSet());
  }

  /** The digits that these writes leave, by their hashes. */
  Map<Long, Integer> leftBy(List<Write> applied) {
    Map<Long, Integer> digits = new HashMap<>();
    applied.forEach(write -> digits.put(hashOf(write.getEntity()), digitOf(write.getToken())));
    return digits;
  }

  /** Two tokens share one only if they lie a multiple of a million or so apart. */
  private static int digitOf(long token) {
    return (int) Long.remainderUnsigned(token, MODULUS);
  }

  private long hashOf(String entity) {
    return hashes.computeIfAbsent(entity, this::hashAnew);
  }

  /** Copies from before a time in which none were kept are stale, and so are not found. */
  private long hashAnew(String entity) {
    return Hashing.sha256()
        .newHasher()
        .putInt(database.getId())
        .putInt(database.getCopiesGeneration())
        .putString(entity, UTF_8)
        .putByte((byte) 0xfe)
        .hash()
        .asLong();
  }
}
