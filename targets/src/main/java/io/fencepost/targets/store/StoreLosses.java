package io.fencepost.targets.store;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import io.fencepost.protocol.RepairTrace;
import io.fencepost.protocol.Write;
import java.io.IOException;
import java.util.List;
import org.rocksdb.ColumnFamilyHandle;
import org.rocksdb.RocksDB;
import org.rocksdb.RocksDBException;
import org.rocksdb.WriteBatch;

/** The runs of each entity's updates that repairs have noted as lost. */
record StoreLosses(RocksDB rocks, ColumnFamilyHandle family) {
  private static final byte[] PREFIX = {(byte) 0xfd};

  static boolean owns(byte[] key) {
    return key.length > 0 && key[0] == PREFIX[0];
  }

  /** Takes one entity's latest writes. */
  void note(List<Write> writes, WriteBatch batch) throws RocksDBException {
    List<RepairTrace.Run> lost =
        writes.stream().flatMap(write -> write.getRepairTrace().getLostList().stream()).toList();
    if (!lost.isEmpty()) {
      String entity = writes.get(0).getEntity();
      RepairTrace all = RepairTrace.newBuilder().addAllLost(of(entity)).addAllLost(lost).build();
      batch.put(family, placeOf(entity), all.toByteArray());
    }
  }

  List<RepairTrace.Run> of(String entity) {
    try {
      byte[] note = rocks.get(family, placeOf(entity));
      return note == null ? List.of() : RepairTrace.parseFrom(note).getLostList();
    } catch (RocksDBException | IOException e) {
      throw new IllegalStateException("Cannot read the store's files: " + e.getMessage(), e);
    }
  }

  private static byte[] placeOf(String entity) {
    return Bytes.concat(PREFIX, entity.getBytes(UTF_8));
  }
}
