package io.fencepost.node.replication;

import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.impl.RocksDBLogStorage;
import com.alipay.sofa.jraft.util.StorageOptionsFactory;
import java.io.IOException;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.ColumnFamilyDescriptor;
import org.rocksdb.ColumnFamilyOptions;
import org.rocksdb.CompressionType;
import org.rocksdb.DBOptions;
import org.rocksdb.Options;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/** JRaft's RocksDB log, tuned, and taught to tell damage from a disk that is full or failing. */
final class RocksLog extends RocksDBLogStorage {
  static {
    // Small memtables flush in short bursts, and recycled files sync faster.
    StorageOptionsFactory.registerRocksDBOptions(
        RocksDBLogStorage.class,
        StorageOptionsFactory.getDefaultRocksDBOptions()
            .setRecycleLogFileNum(4)
            .setMaxTotalWalSize(64L << 20)
            .setKeepLogFileNum(2)
            .setMaxLogFileSize(8L << 20));
    StorageOptionsFactory.registerRocksDBColumnFamilyOptions(
        RocksDBLogStorage.class,
        new ColumnFamilyOptions()
            .setWriteBufferSize(4L << 20)
            .setMaxWriteBufferNumber(6)
            .setCompressionType(CompressionType.NO_COMPRESSION));
  }

  private final ReplicaFolder folder;
  private volatile boolean open;

  RocksLog(ReplicaFolder folder, RaftOptions options) {
    super(folder.log().toString(), options);
    this.folder = folder;
  }

  /**
   * Reads the whole log before JRaft opens it, because JRaft hides why a log will not open.
   *
   * @throws DamagedDataException if the log is not what was written
   */
  static void verify(ReplicaFolder folder) throws IOException {
    if (!Files.exists(folder.log().resolve("CURRENT"))) {
      if (Files.exists(folder.vote())) {
        throw new DamagedDataException("the log is missing");
      }
      return;
    }
    String path = folder.log().toString();
    try (Options listing = new Options();
        DBOptions options = new DBOptions();
        ColumnFamilyOptions familyOptions = new ColumnFamilyOptions()) {
      // JRaft keeps the group's members in a column family of their own.
      List<ColumnFamilyDescriptor> families = new ArrayList<>();
      families.add(new ColumnFamilyDescriptor(RocksDB.DEFAULT_COLUMN_FAMILY, familyOptions));
      RocksDB.listColumnFamilies(listing, path).stream()
          .filter(name -> !Arrays.equals(name, RocksDB.DEFAULT_COLUMN_FAMILY))
          .forEach(name -> families.add(new ColumnFamilyDescriptor(name, familyOptions)));
      try (RocksDB db = RocksDB.openReadOnly(options, path, families, new ArrayList<>())) {
        db.verifyChecksum();
      }
    } catch (RocksDBException e) {
      if (isDamage(e)) {
        throw new DamagedDataException("the log cannot be read", e);
      }
      throw new IOException(e);
    }
  }

  private static boolean isDamage(RocksDBException e) {
    Status status = e.getStatus();
    return status == null
        || status.getCode() != Status.Code.IOError
        || String.valueOf(status.getState()).contains("No such file");
  }

  @Override
  protected boolean onInitLoaded() {
    open = true;
    return true;
  }

  boolean isOpen() {
    return open;
  }

  @Override
  protected byte @Nullable [] getValueFromRocksDB(byte[] key) {
    try {
      return super.getValueFromRocksDB(key);
    } catch (RocksDBException e) {
      throw folder.stop(
          "Could not read the log",
          isDamage(e) ? new DamagedDataException("an entry cannot be read", e) : e);
    }
  }

  /**
   * JRaft's own reset destroys the database and then writes an entry of term 0. A crash in the
   * middle, or a restart before the next entry, would leave a log that it cannot use.
   */
  @Override
  public boolean reset(long nextIndex) {
    return (getLastLogIndex() < nextIndex || truncateSuffix(nextIndex - 1))
        && truncatePrefix(nextIndex);
  }
}
