package io.fencepost.harness.check;

import com.google.protobuf.ByteString;
import io.fencepost.client.EntityRecord;
import io.fencepost.protocol.RunningHash;
import java.util.List;
import java.util.Optional;

/**
 * Eight bytes that stand for all the parts of a record. It is a sum with one term for each part, so
 * the checker can follow it from version to version.
 */
public final class RecordDigest {
  private RecordDigest() {}

  public static long of(EntityRecord record, List<String> databases) {
    long digest = 0;
    List<String> only = record.only().orElse(null);
    for (int database = 0; database < databases.size(); database++) {
      if (only != null && !only.contains(databases.get(database))) {
        continue;
      }
      Optional<ByteString> part = record.partBytes(databases.get(database));
      if (part.isPresent()) {
        digest += term(database, RunningHash.ofValue(part.get()));
      }
    }
    return digest;
  }

  static long term(int database, long valueHash) {
    return RunningHash.next(0, database + 1, valueHash);
  }
}
