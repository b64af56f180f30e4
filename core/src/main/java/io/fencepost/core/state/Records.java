package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.StoredRecord;

/** Every entity's latest record. Workers may read it. */
public final class Records {
  private final Storage storage;

  Records(Storage storage) {
    this.storage = storage;
  }

  /** An entity that was never written has version 0 and no parts. */
  public StoredRecord read(String entity) {
    byte[] bytes = storage.get(Table.RECORDS, entity.getBytes(UTF_8));
    return bytes == null
        ? StoredRecord.getDefaultInstance()
        : Stored.parse(StoredRecord.parser(), bytes);
  }

  void write(String entity, StoredRecord record) {
    storage.put(Table.RECORDS, entity.getBytes(UTF_8), record.toByteArray());
  }
}
