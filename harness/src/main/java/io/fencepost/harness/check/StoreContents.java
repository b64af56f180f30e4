package io.fencepost.harness.check;

import io.fencepost.harness.workload.Draws;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the databases themselves say: every write that they applied, and what they hold now. */
public final class StoreContents {
  private static final int ENTITY = 0;
  private static final int DATABASE = 4;
  private static final int TOKEN = 8;
  private static final int VALUE_HASH = 16;
  private static final int UNSPILLED_BYTES = 1 << 30;

  private final Draws draws;
  private final Rows applied;
  private final Rows held;
  private final AtomicReference<@Nullable String> foreignKey = new AtomicReference<>();

  /** One write that a database applied. */
  public record Applied(ByteBuffer chunk, int offset) {
    private static final int PREVIOUS = 24;
    private static final int APPLIED = 32;
    private static final int ACKNOWLEDGED = 40;
    private static final int BYTES = 48;

    public int database() {
      return chunk.getInt(offset + DATABASE);
    }

    public long appliedMicros() {
      return chunk.getLong(offset + APPLIED);
    }

    /** When its caller heard that it was saved, or 0. The checker fills this in. */
    public long acknowledgedMicros() {
      return chunk.getLong(offset + ACKNOWLEDGED);
    }

    void recordAcknowledged(long atMicros) {
      chunk.putLong(offset + ACKNOWLEDGED, atMicros);
    }

    int entity() {
      return chunk.getInt(offset + ENTITY);
    }

    long token() {
      return chunk.getLong(offset + TOKEN);
    }

    long previous() {
      return chunk.getLong(offset + PREVIOUS);
    }

    long valueHash() {
      return chunk.getLong(offset + VALUE_HASH);
    }

    @Override
    public String toString() {
      return "token %d after %d, applied %s"
          .formatted(token(), previous(), Operation.time(appliedMicros()));
    }
  }

  /** What one database holds for one entity. */
  record Held(int database, long token, long valueHash, long count, long runningHash) {
    private static final int COUNT = 24;
    private static final int RUNNING_HASH = 32;
    private static final int BYTES = 40;

    static Held nothing(int database) {
      return new Held(database, 0, 0, 0, 0);
    }

    Held after(Applied write) {
      long nextHash = RunningHash.next(runningHash, write.token(), write.valueHash());
      return new Held(database, write.token(), write.valueHash(), count + 1, nextHash);
    }
  }

  /** A store's {@code host:port}, and what turns its times into those of the history. */
  public record Source(String address, LongUnaryOperator toNear) {}

  StoreContents(Draws draws) {
    this(draws, Rows.inMemory(Applied.BYTES), Rows.inMemory(Held.BYTES));
  }

  private StoreContents(Draws draws, Rows applied, Rows held) {
    this.draws = draws;
    this.applied = applied;
    this.held = held;
  }

  /**
   * Reads stores that keep a history and that nothing is writing to.
   *
   * @param addresses {@code host:port} of each, in the order of the workload's databases
   */
  public static StoreContents read(Draws draws, List<String> addresses) {
    return new StoreContents(draws)
        .readAll(
            addresses.stream().map(it -> new Source(it, LongUnaryOperator.identity())).toList());
  }

  /** For stores on any machines and of any size: what is large goes to files in {@code scratch}. */
  public static StoreContents read(Draws draws, List<Source> stores, Path scratch) {
    return new StoreContents(
            draws,
            Rows.spilling(Applied.BYTES, UNSPILLED_BYTES, scratch.resolve("applied.rows")),
            Rows.spilling(Held.BYTES, UNSPILLED_BYTES, scratch.resolve("held.rows")))
        .readAll(stores);
  }

  public void forEachApplied(Consumer<Applied> visitor) {
    for (int row = 0; row < applied.size(); row++) {
      visitor.accept(applied(row));
    }
  }

  /** One database's writes must be added in the order that it applied them. */
  void add(int database, AppliedWrite write) {
    add(database, write, write.getAppliedAtMicros());
  }

  private void add(int database, AppliedWrite write, long appliedMicros) {
    int entity = entityOf(write.getEntity());
    if (entity >= 0) {
      int row = add(applied, entity, database, write.getToken(), write.getValueHash());
      applied
          .chunk(row)
          .putLong(applied.offset(row) + Applied.PREVIOUS, write.getPrevious())
          .putLong(applied.offset(row) + Applied.APPLIED, appliedMicros);
    }
  }

  void add(int database, StoredEntity stored) {
    int entity = entityOf(stored.getEntity());
    if (entity >= 0) {
      long valueHash = RunningHash.ofValue(stored.getValue());
      int row = add(held, entity, database, stored.getToken(), valueHash);
      held.chunk(row)
          .putLong(held.offset(row) + Held.COUNT, stored.getCount())
          .putLong(held.offset(row) + Held.RUNNING_HASH, stored.getRunningHash());
    }
  }

  /** A key in some database that is not of the workload, if there is one. */
  @Nullable String foreignKey() {
    return foreignKey.get();
  }

  EntityIndex indexApplied(int entities) {
    return index(applied, entities);
  }

  EntityIndex indexHeld(int entities) {
    return index(held, entities);
  }

  Applied applied(int row) {
    return new Applied(applied.chunk(row), applied.offset(row));
  }

  Held held(int row) {
    ByteBuffer chunk = held.chunk(row);
    int offset = held.offset(row);
    return new Held(
        chunk.getInt(offset + DATABASE),
        chunk.getLong(offset + TOKEN),
        chunk.getLong(offset + VALUE_HASH),
        chunk.getLong(offset + Held.COUNT),
        chunk.getLong(offset + Held.RUNNING_HASH));
  }

  private StoreContents readAll(List<Source> stores) {
    IntStream.range(0, stores.size())
        .parallel()
        .forEach(at -> read(at, stores.get(at).address(), stores.get(at).toNear()));
    return this;
  }

  private void read(int database, String address, LongUnaryOperator toNear) {
    try (QuietStore store = new QuietStore(address)) {
      store.history(write -> add(database, write, toNear.applyAsLong(write.getAppliedAtMicros())));
      store.scan(stored -> add(database, stored));
    }
  }

  private int entityOf(String key) {
    int entity = draws.entityOf(key);
    if (entity < 0) {
      foreignKey.set(key);
    }
    return entity;
  }

  private static int add(Rows rows, int entity, int database, long token, long valueHash) {
    int row = rows.add();
    int offset = rows.offset(row);
    rows.chunk(row)
        .putInt(offset + ENTITY, entity)
        .putInt(offset + DATABASE, database)
        .putLong(offset + TOKEN, token)
        .putLong(offset + VALUE_HASH, valueHash);
    return row;
  }

  private static EntityIndex index(Rows rows, int entities) {
    return new EntityIndex(
        entities, rows.size(), row -> rows.chunk(row).getInt(rows.offset(row) + ENTITY));
  }
}
