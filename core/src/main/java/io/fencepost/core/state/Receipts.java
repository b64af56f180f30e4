package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.ReceiptHorizon;
import io.fencepost.protocol.ReceiptsImage;
import io.fencepost.protocol.Saved;
import io.fencepost.protocol.WriteId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * How each recent write ended. Every key begins with its kind and a number that grows with time, so
 * that old receipts go by a few range deletions and nobody has to look for them.
 */
public final class Receipts {
  static final String ALL_ENTITIES = "";
  static final byte BY_TOKEN = 1;

  /** A database that is removed and taken back has a new id, and finds its losses under this. */
  private static final int ANY_DATABASE = -1;

  private static final byte BY_WRITE_ID = 2;
  private static final byte BY_KEY = 3;
  private static final byte LOST = 4;
  private static final byte[] BEYOND_UTF_8 = {(byte) 0xFF};
  private static final int PREFIX_BYTES = 1 + Long.BYTES;
  private static final long MARK_EVERY_MILLIS = 5_000;

  /** Less is left to the storage, which gets round to it as it grows. */
  private static final long WORTH_RECLAIMING_BYTES = 16 << 20;

  private final Storage storage;
  private final CommitReceipts commits;
  private final TreeMap<Long, Long> tokenAtMillis;
  private final TreeMap<Long, Long> bornMillisBySecond;
  private BytesByAge ofKeys;
  private BytesByAge withParts;
  private ReceiptHorizon horizon;
  private long highestToken;
  private long doubtedBelow;
  private long overriddenAtMillis;

  Receipts(Storage storage, ReceiptsImage image) {
    this.storage = storage;
    commits = new CommitReceipts(storage, image.getUnfiledList());
    tokenAtMillis = new TreeMap<>(image.getTokenAtMsMap());
    bornMillisBySecond = new TreeMap<>(image.getBornMsBySecondMap());
    horizon = image.getHorizon();
    highestToken = image.getHighestToken();
    doubtedBelow = image.getDoubtedBelow();
    overriddenAtMillis = image.getOverriddenAtMs();
    ofKeys = new BytesByAge(image.getBytesByKeyPeriodMap());
    withParts = new BytesByAge(image.getBytesByBornSecondMap());
    if (ofKeys.total() == 0) {
      countKeys();
    }
  }

  /** The receipt with the same identity as this one, whose other fields are ignored. */
  public @Nullable Receipt find(String entity, Receipt identity) {
    if (identity.hasToken()) {
      long token = identity.getToken();
      return token < horizon.getToken() || token > highestToken ? null : commits.find(token);
    }
    Receipt found = get(key(entity, identity, horizon.getKeyPeriod()));
    if (identity.hasIdempotencyKey()) {
      long oldest = KeyPeriods.oldestKept(horizon);
      for (long period = horizon.getKeyPeriod() - 1; found == null && period >= oldest; period--) {
        found = get(key(entity, identity, period));
      }
    }
    return found;
  }

  /** Whether the part was deleted after that version, as long as a receipt of it can be found. */
  public boolean wasDeletedAfter(long version, String entity, int database) {
    return keptPeriods()
        .mapToObj(period -> storage.get(Table.RECEIPTS, deletionKey(entity, database, period)))
        .anyMatch(token -> token != null && Longs.fromByteArray(token) > version);
  }

  /** A part that is left out here did exist then, so it no longer counts as asked for. */
  public static Saved withoutParts(Saved saved, Predicate<Part> leftOut) {
    Saved.Builder rest = saved.toBuilder().clearParts();
    List<String> known = new ArrayList<>(saved.getOnly().getDatabasesList());
    for (Part part : saved.getPartsList()) {
      if (leftOut.test(part)) {
        known.remove(part.getDatabase());
      } else {
        rest.addParts(part);
      }
    }
    if (saved.hasOnly()) {
      rest.setOnly(PartNames.newBuilder().addAllDatabases(known));
    }
    return rest.build();
  }

  /** Visits the receipts of that entity's idempotency keys. Workers may. */
  void scanKeysOf(String entity, long[] periods, Storage.Visitor visitor) {
    Receipt first = Receipt.newBuilder().setIdempotencyKey("").build();
    for (long period : periods) {
      byte[] from = key(entity, first, period);
      storage.scan(Table.RECEIPTS, from, Bytes.concat(from, BEYOND_UTF_8), visitor);
    }
  }

  /** When the first write id from then on whose receipt passes was born. Workers may ask. */
  OptionalLong firstBirth(long fromMillis, Predicate<Receipt> test) {
    List<byte[]> found = new ArrayList<>();
    storage.scan(
        Table.RECEIPTS,
        prefix(BY_WRITE_ID, fromMillis, 0).array(),
        prefix(BY_WRITE_ID, Long.MAX_VALUE, 0).array(),
        (key, row) -> !(test.test(Stored.parse(Receipt.parser(), row)) && found.add(key)));
    return found.stream().mapToLong(key -> ByteBuffer.wrap(key).getLong(1)).findFirst();
  }

  /** Whether a receipt for this identity may have existed, and been let go or lost. */
  public boolean isBeyondHorizon(Receipt identity) {
    return identity.hasToken() && identity.getToken() < Math.max(horizon.getToken(), doubtedBelow)
        || identity.hasWriteId() && identity.getWriteId().getBornMs() < horizon.getBornMs();
  }

  /** Whether the token may be that of a cluster from whose backup this one was restored. */
  public boolean predatesRestore(long token) {
    return token < doubtedBelow;
  }

  void doubtBelow(long token) {
    doubtedBelow = Math.max(doubtedBelow, token);
  }

  /**
   * Whether the database has had updates of the entity whose receipts are lost, and which a caller
   * may still repeat.
   */
  public boolean mayBeLost(String entity, Database database) {
    return doubtedBelow > 0
        && (hasLoss(entity, database.getId())
            || (database.getTakenBack() && hasLoss(entity, ANY_DATABASE)));
  }

  private boolean hasLoss(String entity, int database) {
    return keptPeriods()
        .anyMatch(
            period ->
                storage.get(Table.RECEIPTS, lossKey(entity, database, period)) != null
                    || storage.get(Table.RECEIPTS, lossKey(ALL_ENTITIES, database, period))
                        != null);
  }

  /** The note lasts as long as the receipt of a key that is used now. */
  void noteLoss(String entity, int database, long throughToken) {
    doubtBelow(throughToken + 1);
    for (int id : new int[] {database, ANY_DATABASE}) {
      storage.put(
          Table.RECEIPTS,
          lossKey(entity, id, horizon.getKeyPeriod()),
          Longs.toByteArray(throughToken));
    }
  }

  public boolean predatesOverride(WriteId id) {
    return id.getBornMs() < overriddenAtMillis;
  }

  void overriddenAt(long timeMillis) {
    overriddenAtMillis = timeMillis;
  }

  /** A leap of the log's time uses up no receipt's lifetime. */
  void leapInTime(long millis) {
    shift(tokenAtMillis, millis);
    shift(bornMillisBySecond, millis / 1_000 + 1);
    horizon = KeyPeriods.afterLeap(horizon, millis);
  }

  private static void shift(Map<Long, Long> byTime, long by) {
    Map<Long, Long> before = Map.copyOf(byTime);
    byTime.clear();
    before.forEach((time, value) -> byTime.put(time + by, value));
  }

  /** Of the receipts of idempotency keys. */
  public long bytesOfKeys() {
    return ofKeys.total();
  }

  /** Of those among them that have been filed since the last period ended. */
  long bytesOfThisPeriod() {
    return ofKeys.image().getOrDefault(horizon.getKeyPeriod(), 0L);
  }

  /** Of the other receipts that hold parts. */
  public long bytesWithParts() {
    return withParts.total();
  }

  public ReceiptHorizon horizon() {
    return horizon;
  }

  /** A token at or below the highest that had been committed by that log time. */
  public long tokenAt(long timeMillis) {
    Map.Entry<Long, Long> mark = tokenAtMillis.floorEntry(timeMillis);
    return mark == null ? 0 : mark.getValue();
  }

  /** The births of the oldest write ids that got their receipts since that log time. */
  public LongStream birthsOfThoseSince(long timeMillis) {
    return bornMillisBySecond.tailMap(timeMillis / 1_000).values().stream().mapToLong(it -> it);
  }

  void put(String entity, Receipt receipt, long timeMillis) {
    store(entity, receipt);
    if (receipt.hasWriteId()) {
      bornMillisBySecond.merge(timeMillis / 1_000, receipt.getWriteId().getBornMs(), Math::min);
    }
    highestToken = Math.max(highestToken, receipt.getToken());
    if (tokenAtMillis.isEmpty() || timeMillis >= tokenAtMillis.lastKey() + MARK_EVERY_MILLIS) {
      tokenAtMillis.put(timeMillis, highestToken);
    }
  }

  /** It is filed like the receipt of a key, and so outlasts those that may hold the part. */
  void noteDeletion(String entity, int database, long token) {
    if (ofKeys.total() > 0 || withParts.total() > 0) {
      byte[] key = deletionKey(entity, database, horizon.getKeyPeriod());
      if (storage.get(Table.RECEIPTS, key) == null) {
        ofKeys.add(horizon.getKeyPeriod(), key.length + Long.BYTES);
      }
      storage.put(Table.RECEIPTS, key, Longs.toByteArray(token));
    }
  }

  /** A period of keys begins only now, since receipts were filed under the last until now. */
  void advance(ReceiptHorizon next, long timeMillis) {
    commits.file();
    dropBelow(BY_TOKEN, horizon.getToken(), next.getToken());
    dropBelow(BY_WRITE_ID, horizon.getBornMs(), next.getBornMs());
    long oldestPeriod = KeyPeriods.oldestKept(next);
    dropBelow(BY_KEY, KeyPeriods.oldestKept(horizon), oldestPeriod);
    if (doubtedBelow > 0) {
      dropBelow(LOST, KeyPeriods.oldestKept(horizon), oldestPeriod);
    }
    reclaim(BY_WRITE_ID, next.getBornMs(), withParts.dropBelow(next.getBornMs() / 1_000));
    reclaim(BY_KEY, oldestPeriod, ofKeys.dropBelow(oldestPeriod));
    tokenAtMillis.values().removeIf(token -> token <= next.getToken());
    bornMillisBySecond.headMap(next.getBornMs() / 1_000).clear();
    boolean beginsPeriod = next.getKeyPeriod() > horizon.getKeyPeriod();
    horizon = beginsPeriod ? next.toBuilder().setKeyPeriodFromMs(timeMillis).build() : next;
  }

  ReceiptsImage image() {
    return ReceiptsImage.newBuilder()
        .setHorizon(horizon)
        .setHighestToken(highestToken)
        .setDoubtedBelow(doubtedBelow)
        .setOverriddenAtMs(overriddenAtMillis)
        .addAllUnfiled(commits.unfiled())
        .putAllTokenAtMs(tokenAtMillis)
        .putAllBornMsBySecond(bornMillisBySecond)
        .putAllBytesByKeyPeriod(ofKeys.image())
        .putAllBytesByBornSecond(withParts.image())
        .build();
  }

  /**
   * Both halves of a split keep all receipts until they expire, but each counts only its share of
   * them, since it has only a share of the budget. Returns the child's image.
   */
  ReceiptsImage divide(double childsShare) {
    ReceiptsImage child =
        image().toBuilder()
            .putAllBytesByKeyPeriod(ofKeys.times(childsShare).image())
            .putAllBytesByBornSecond(withParts.times(childsShare).image())
            .build();
    ofKeys = ofKeys.times(1 - childsShare);
    withParts = withParts.times(1 - childsShare);
    return child;
  }

  private void store(String entity, Receipt receipt) {
    if (receipt.hasToken()) {
      commits.add(receipt);
    } else {
      byte[] outcome = receipt.toBuilder().clearIdentity().build().toByteArray();
      byte[] key = key(entity, receipt, horizon.getKeyPeriod());
      storage.put(Table.RECEIPTS, key, outcome);
      if (receipt.hasIdempotencyKey()) {
        ofKeys.add(horizon.getKeyPeriod(), key.length + outcome.length);
      } else if (receipt.getSaved().getPartsCount() > 0) {
        withParts.add(receipt.getWriteId().getBornMs() / 1_000, key.length + outcome.length);
      }
    }
  }

  /** An older version's image has no counts. Its other receipts are gone within minutes. */
  private void countKeys() {
    storage.scan(
        Table.RECEIPTS,
        prefix(BY_KEY, KeyPeriods.oldestKept(horizon), 0).array(),
        prefix(BY_KEY, Long.MAX_VALUE, 0).array(),
        (key, outcome) -> {
          ofKeys.add(ByteBuffer.wrap(key).getLong(1), key.length + outcome.length);
          return true;
        });
  }

  private void reclaim(byte kind, long below, long droppedBytes) {
    if (droppedBytes >= WORTH_RECLAIMING_BYTES) {
      storage.reclaim(Table.RECEIPTS, prefix(kind, 0, 0).array(), prefix(kind, below, 0).array());
    }
  }

  private void dropBelow(byte kind, long before, long now) {
    if (now > Math.max(0, before)) {
      storage.deleteRange(Table.RECEIPTS, prefix(kind, 0, 0).array(), prefix(kind, now, 0).array());
    }
  }

  private @Nullable Receipt get(byte[] key) {
    byte[] bytes = storage.get(Table.RECEIPTS, key);
    return bytes == null ? null : Stored.parse(Receipt.parser(), bytes);
  }

  private static byte[] key(String entity, Receipt identity, long keyPeriod) {
    if (identity.hasWriteId()) {
      WriteId id = identity.getWriteId();
      return prefix(BY_WRITE_ID, id.getBornMs(), 2 * Long.BYTES)
          .putLong(id.getClient())
          .putLong(id.getSequence())
          .array();
    }
    byte[] name = entity.getBytes(UTF_8);
    byte[] key = identity.getIdempotencyKey().getBytes(UTF_8);
    return prefix(BY_KEY, keyPeriod, Integer.BYTES + name.length + key.length)
        .putInt(name.length)
        .put(name)
        .put(key)
        .array();
  }

  /** No receipt's key has a negative length. */
  private static byte[] deletionKey(String entity, int database, long keyPeriod) {
    byte[] name = entity.getBytes(UTF_8);
    return prefix(BY_KEY, keyPeriod, 2 * Integer.BYTES + name.length)
        .putInt(-1)
        .putInt(database)
        .put(name)
        .array();
  }

  private static byte[] lossKey(String entity, int database, long keyPeriod) {
    byte[] name = entity.getBytes(UTF_8);
    return prefix(LOST, keyPeriod, Integer.BYTES + name.length).putInt(database).put(name).array();
  }

  LongStream keptPeriods() {
    return LongStream.rangeClosed(KeyPeriods.oldestKept(horizon), horizon.getKeyPeriod());
  }

  static ByteBuffer prefix(byte kind, long age, int moreBytes) {
    return ByteBuffer.allocate(PREFIX_BYTES + moreBytes).put(kind).putLong(age);
  }
}
