package io.fencepost.harness.check;

import com.sun.management.OperatingSystemMXBean;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Share;
import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** What the databases themselves say: every write that they applied, and what they hold now. */
public final class StoreContents {
  private static final int ENTITY = 0;
  private static final int DATABASE = 4;
  private static final int TOKEN = 8;
  private static final int VALUE_HASH = 16;

  /** A machine may hold four tables: two that it has read, and two that it checks. */
  private static final long UNSPILLED_BYTES =
      ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize() / 12;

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

    /** Shares the database's four bytes. */
    private static final int UNTIED_BIT = 1 << 30;

    public int database() {
      return chunk.getInt(offset + DATABASE) & ~UNTIED_BIT;
    }

    /**
     * Whether it went to the database with beds, changed no bed or mother, and was acknowledged
     * when all such changes of its entity had been applied. The checker fills this in.
     */
    public boolean isUntied() {
      return (chunk.getInt(offset + DATABASE) & UNTIED_BIT) != 0;
    }

    void recordUntied() {
      chunk.putInt(offset + DATABASE, database() | UNTIED_BIT);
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

    public int entity() {
      return chunk.getInt(offset + ENTITY);
    }

    public long token() {
      return chunk.getLong(offset + TOKEN);
    }

    long previous() {
      return chunk.getLong(offset + PREVIOUS);
    }

    /** Of its part and its events together. */
    long sentHash() {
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
    /** The count of a database that keeps neither that nor a running hash. */
    private static final long NO_SUMS = -1;

    private static final int COUNT = 24;
    private static final int RUNNING_HASH = 32;
    private static final int BYTES = 40;

    static Held nothing(int database) {
      return new Held(database, 0, 0, 0, 0);
    }

    boolean agreesWith(Held sum) {
      return count == NO_SUMS ? token == sum.token && valueHash == sum.valueHash : equals(sum);
    }

    Held after(Applied write, long partHash) {
      long nextHash = RunningHash.next(runningHash, write.token(), write.sentHash());
      return new Held(database, write.token(), partHash, count + 1, nextHash);
    }
  }

  /**
   * A store that has all of a database, or some of its entities.
   *
   * @param afterPosition where the wanted part of its history begins
   */
  public record Source(int database, String address, ClockMap toNear, long afterPosition) {}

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
   * @param addresses of each, as {@link Ledger#at} takes it, in the order of the workload's
   *     databases
   */
  public static StoreContents read(Draws draws, List<String> addresses) {
    return new StoreContents(draws)
        .readAll(
            IntStream.range(0, addresses.size())
                .mapToObj(at -> new Source(at, addresses.get(at), ClockMap.SAME, 0))
                .toList(),
            /* withHeld= */ true);
  }

  /** Empty, and for stores of any size: what is large goes to files in {@code scratch}. */
  public static StoreContents spilling(Draws draws, Path scratch) {
    String name = UUID.randomUUID().toString();
    return new StoreContents(
        draws,
        Rows.spilling(Applied.BYTES, UNSPILLED_BYTES, scratch.resolve(name + ".applied")),
        Rows.spilling(Held.BYTES, UNSPILLED_BYTES, scratch.resolve(name + ".held")));
  }

  /** Adds the stores' histories and, if asked, what they hold now. */
  public StoreContents readAll(List<Source> stores, boolean withHeld) {
    stores.parallelStream().forEach(store -> read(store, withHeld));
    return this;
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
      int row =
          add(
              applied,
              entity,
              database,
              write.getToken(),
              write.getValueHash() + write.getEventsHash());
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

  void send(Share wanted, DataOutputStream out) throws IOException {
    for (Rows rows : List.of(applied, held)) {
      rows.send(row -> wanted.holds(entityAt(rows, row)), (copy, offset) -> {}, out);
    }
    // Such a key is in no share, so the first one answers for it.
    String foreign = wanted.index() == 0 ? foreignKey.get() : null;
    out.writeBoolean(foreign != null);
    if (foreign != null) {
      out.writeUTF(foreign);
    }
  }

  void receive(DataInputStream in) throws IOException {
    applied.receive(in);
    held.receive(in);
    if (in.readBoolean()) {
      foreignKey.set(in.readUTF());
    }
  }

  EntityIndex indexApplied(int entities, Share share) {
    return new EntityIndex(entities, share, applied.size(), row -> entityAt(applied, row));
  }

  EntityIndex indexHeld(int entities, Share share) {
    return new EntityIndex(entities, share, held.size(), row -> entityAt(held, row));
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

  private void read(Source source, boolean withHeld) {
    int database = source.database();
    try (Ledger store =
        draws.writingOf(database).isDepartment()
            ? new DepartmentLedger(source.address(), draws, database)
            : Ledger.at(source.address())) {
      store.history(
          source.afterPosition(),
          write -> add(database, write, source.toNear().applyAsLong(write.getAppliedAtMicros())));
      if (withHeld) {
        store.scan(
            stored ->
                add(
                    database,
                    store.keepsSums()
                        ? stored
                        : stored.toBuilder().setCount(Held.NO_SUMS).build()));
      }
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

  private static int entityAt(Rows rows, int row) {
    return rows.chunk(row).getInt(rows.offset(row) + ENTITY);
  }
}
