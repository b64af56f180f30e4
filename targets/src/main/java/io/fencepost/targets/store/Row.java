package io.fencepost.targets.store;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.StoredEntity;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** What the store holds for one entity. On disk: the three numbers, and then the value. */
record Row(long token, long count, long runningHash, ByteString value) {
  static final Row NEVER_WRITTEN = new Row(0, 0, 0, ByteString.EMPTY);

  private static final int NUMBERS_BYTES = 3 * Long.BYTES;

  /** Takes ownership of the array. */
  static Row decode(byte @Nullable [] stored) {
    if (stored == null) {
      return NEVER_WRITTEN;
    }
    checkState(
        stored.length >= NUMBERS_BYTES,
        "A row of the store is damaged. Replace its data folder with a copy.");
    ByteBuffer numbers = ByteBuffer.wrap(stored);
    return new Row(
        numbers.getLong(),
        numbers.getLong(),
        numbers.getLong(),
        UnsafeByteOperations.unsafeWrap(stored, NUMBERS_BYTES, stored.length - NUMBERS_BYTES));
  }

  byte[] encode() {
    ByteBuffer stored = ByteBuffer.allocate(NUMBERS_BYTES + value.size());
    value.copyTo(stored.putLong(token).putLong(count).putLong(runningHash));
    return stored.array();
  }

  Row after(long later, long writeHash, ByteString laterValue) {
    return new Row(later, count + 1, RunningHash.next(runningHash, later, writeHash), laterValue);
  }

  Row withToken(long later) {
    return new Row(later, count, runningHash, value);
  }

  HeldRow held(String entity, boolean withValue) {
    HeldRow.Builder held = HeldRow.newBuilder().setEntity(entity).setToken(token);
    return (withValue ? held.setValue(value) : held).build();
  }

  StoredEntity describe(String entity, boolean withValue) {
    return StoredEntity.newBuilder()
        .setEntity(entity)
        .setToken(token)
        .setCount(count)
        .setRunningHash(runningHash)
        .setValue(withValue ? value : ByteString.EMPTY)
        .build();
  }
}
