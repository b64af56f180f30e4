package io.fencepost.core.state;

import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;

/**
 * An update with only events advances a database's token, and must not cost the bytes of its value
 * again. So that token is stored as a part of its own, without a value, under the database's id
 * with its top bit set. The storage treats it as any other part, and readers get the two joined.
 */
final class EventTokens {
  private EventTokens() {}

  static StoredPart of(int database, long token) {
    return StoredPart.newBuilder()
        .setDatabase(database | Integer.MIN_VALUE)
        .setToken(token)
        .build();
  }

  /** Of either kind of stored part. */
  static int databaseOf(StoredPart part) {
    return part.getDatabase() & Integer.MAX_VALUE;
  }

  /** Takes a whole record, without replaced parts. */
  static StoredRecord joined(StoredRecord stored) {
    if (!hasAny(stored)) {
      return stored;
    }
    StoredRecord.Builder values = StoredRecord.newBuilder().setVersion(stored.getVersion());
    for (StoredPart part : stored.getPartsList()) {
      if (!isOne(part)) {
        values.addParts(part);
      }
    }
    RecordDraft record = new RecordDraft(values.build());
    for (StoredPart part : stored.getPartsList()) {
      if (isOne(part) && part.getToken() > record.token(databaseOf(part))) {
        record.advance(databaseOf(part), part.getToken());
      }
    }
    return record.build();
  }

  private static boolean hasAny(StoredRecord stored) {
    for (int i = 0; i < stored.getPartsCount(); i++) {
      if (isOne(stored.getParts(i))) {
        return true;
      }
    }
    return false;
  }

  private static boolean isOne(StoredPart part) {
    return part.getDatabase() < 0;
  }
}
