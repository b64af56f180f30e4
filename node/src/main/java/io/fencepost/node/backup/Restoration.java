package io.fencepost.node.backup;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Maps;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.io.ByteSource;
import com.google.common.io.MoreFiles;
import io.fencepost.core.Shard;
import io.fencepost.core.state.KeyPeriods;
import io.fencepost.node.backup.RestoreSource.Piece;
import io.fencepost.node.charter.Charters;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Database.RestoreStage;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ReceiptsImage;
import io.fencepost.protocol.ShardImage;
import java.io.IOException;
import java.security.SecureRandom;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Draws up a restored cluster's charter, and the snapshots with which its shards begin.
 *
 * <p>It is a new founding, so the old cluster's nodes, clients, stamps and marks mean nothing to
 * it. And it is a new history, whose first reigns leap over the old tokens as after an override.
 */
public final class Restoration {
  /** Each override that the backup has missed may have skipped two such stretches. */
  public static final long UNSEEN_TOKENS = 16 * Shard.FORGOTTEN_TOKENS;

  /** Two years. A write id of the old cluster's then counts as too old, whenever it was born. */
  private static final long LEAST_LEAP_MILLIS = 1L << 36;

  /** Records may still hold the parts of removed databases that the source's charter has missed. */
  private static final int SKIPPED_DATABASE_IDS = 1_000;

  private final SecureRandom random = new SecureRandom();
  private final long leapMillis = random.nextLong(LEAST_LEAP_MILLIS, 2 * LEAST_LEAP_MILLIS);
  private final RestoreSource source;
  private final RestoreStage stage;
  private final long digest;
  private List<Database> databases;
  private AccessList access;
  private long highestToken;

  public Restoration(RestoreSource source, boolean drill) throws IOException {
    this.source = source;
    stage = drill ? RestoreStage.DRILL : RestoreStage.WAITING;
    databases = source.charter().getDatabasesList();
    access = source.charter().getAccess();
    long databasesVersion = source.charter().getDatabasesVersion();
    Hasher all = Hashing.sha256().newHasher().putBoolean(drill);
    for (Piece piece : source.pieces()) {
      ShardImage image = imageOf(piece);
      all.putBytes(image.toByteArray());
      highestToken = Math.max(highestToken, image.getTokenCeiling());
      if (image.getDatabasesVersion() > databasesVersion) {
        databasesVersion = image.getDatabasesVersion();
        access = image.getAccess();
        databases = image.getQueuesList().stream().map(QueueImage::getDatabase).toList();
      }
    }
    digest = all.hash().asLong() | 1;
  }

  public int shards() {
    return source.pieces().size();
  }

  public List<Database> databases() {
    return databases.stream().map(this::held).toList();
  }

  /** Whether that cluster was restored from this very source, and in the same way. */
  public boolean hasLedTo(Charter charter) {
    return charter.getRestoredFrom() == digest;
  }

  /**
   * @param draft of a new cluster with as many shards
   */
  public Charter charter(Charter draft) {
    int highestId =
        databases.stream()
            .mapToInt(Database::getId)
            .reduce(source.charter().getLastRemovedDatabase(), Math::max);
    // Placement leaves a layout alone while only the list of databases has changed.
    int changes =
        draft.getMembersCount() > Math.max(shards(), source.charter().getMembersCount()) ? 2 : 1;
    long history = random.nextLong(1L << 32, 1L << 40);
    Charter.Builder charter =
        draft.toBuilder()
            .setRestoredFrom(digest)
            .addOverrides(history)
            .setHighestToken(highestToken + UNSEEN_TOKENS)
            .clearDatabases()
            .addAllDatabases(databases())
            .setAccess(access)
            .setLastRemovedDatabase(highestId + SKIPPED_DATABASE_IDS)
            .setDatabasesVersion(1)
            .setVersion(Charters.FOUNDING_VERSION + changes);
    for (int shard = 0; shard < shards(); shard++) {
      charter
          .getShardsBuilder(shard)
          .setHistory(history)
          .setRange(source.pieces().get(shard).range());
    }
    charter.getPlacementBuilder().setHistory(history);
    return Charters.checked(charter.build());
  }

  /** The files of that shard's first snapshot, by name. */
  public Map<String, ByteSource> seedOf(int shard) throws IOException {
    Piece piece = source.pieces().get(shard);
    Map<String, ByteSource> files =
        new TreeMap<>(Maps.transformValues(piece.files(), MoreFiles::asByteSource));
    ShardImage.Builder image = SnapshotImage.narrowed(imageOf(piece), piece.range()).toBuilder();
    image.clearLineage().clearDatabasesVersion().setAccess(access);
    image
        .getQueuesBuilderList()
        .forEach(queue -> queue.setDatabase(held(queue.getDatabase())).clearImportBookmark());
    leapInTime(image);
    files.put(SnapshotImage.FILE, ByteSource.wrap(image.build().toByteArray()));
    return files;
  }

  private Database held(Database database) {
    return database.toBuilder()
        .clearChangedIn()
        .setRestoreStage(stage)
        .setRestoredThrough(highestToken)
        .setImporting(stage != RestoreStage.DRILL)
        .build();
  }

  /** Receipts and queued updates keep their ages. */
  private void leapInTime(ShardImage.Builder image) {
    image
        .setTimeMs(image.getTimeMs() + leapMillis)
        .setLeaderlessMs(image.getLeaderlessMs() - leapMillis);
    ReceiptsImage before = image.getReceipts();
    ReceiptsImage.Builder after = image.getReceiptsBuilder().clearTokenAtMs().clearBornMsBySecond();
    before
        .getTokenAtMsMap()
        .forEach((millis, token) -> after.putTokenAtMs(millis + leapMillis, token));
    before
        .getBornMsBySecondMap()
        .forEach((second, born) -> after.putBornMsBySecond(second + leapMillis / 1_000, born));
    after.setHorizon(KeyPeriods.afterLeap(before.getHorizon(), leapMillis));
  }

  private static ShardImage imageOf(Piece piece) throws IOException {
    return SnapshotImage.read(requireNonNull(piece.files().get(SnapshotImage.FILE)));
  }
}
