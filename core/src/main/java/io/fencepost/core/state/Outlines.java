package io.fencepost.core.state;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.HashSet;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The large records that were lately read for their small parts, without their large values. The
 * storage would read a megabyte from its files for each such lock or patch. Any thread may call it.
 *
 * <p>In place of a large value an outline has as many zeros, which take no memory. So sizes, tokens
 * and deletions are all true.
 */
final class Outlines {
  private static final int LARGE_RECORD_BYTES = 64 << 10;
  private static final int LARGE_VALUE_BYTES = 8 << 10;
  private static final int MOST_BYTES = 4 << 20;
  private static final int OVERHEAD_BYTES = 128;
  private static final ByteString ZEROS =
      UnsafeByteOperations.unsafeWrap(new byte[Limits.MAX_PART_BYTES]);

  /**
   * @param lacking the databases whose values are zeros
   */
  private record Outline(StoredRecord record, Set<Integer> lacking, int bytes) {
    boolean serves(IntPredicate needsValue) {
      return lacking.stream().noneMatch(needsValue::test);
    }
  }

  private final Cache<String, Outline> byEntity =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MOST_BYTES)
          .<String, Outline>weigher((entity, outline) -> entity.length() + outline.bytes())
          .build();

  /** Most shards never have one, and then pay no look-up. */
  private volatile boolean isInUse;

  /** Null unless it is of the record's present version, and has the values that are needed. */
  @Nullable StoredRecord find(String entity, LongSupplier version, IntPredicate needsValue) {
    Outline outline = isInUse ? byEntity.getIfPresent(entity) : null;
    return outline != null
            && outline.serves(needsValue)
            && outline.record().getVersion() == version.getAsLong()
        ? outline.record()
        : null;
  }

  /** For a record that has just been read whole. It may be out of date by now. */
  void note(String entity, StoredRecord whole, IntPredicate needsValue) {
    if (RecordDraft.bytesOf(whole.getPartsList()) >= LARGE_RECORD_BYTES
        && whole.getPartsList().stream()
            .noneMatch(it -> isLarge(it) && needsValue.test(it.getDatabase()))) {
      isInUse = true;
      byEntity.put(entity, outlineOf(whole));
    }
  }

  /** The storage has taken that change. */
  void amend(String entity, long baseVersion, StoredRecord change) {
    Outline before = isInUse ? byEntity.getIfPresent(entity) : null;
    if (before != null && before.record().getVersion() == baseVersion) {
      StoredRecord joined = before.record().toBuilder().mergeFrom(change).build();
      byEntity.put(entity, outlineOf(RecordDraft.withoutReplacedParts(joined)));
    }
  }

  /** It copies the small values, which would keep all that they were read with in memory. */
  private static Outline outlineOf(StoredRecord record) {
    StoredRecord.Builder outline = StoredRecord.newBuilder().setVersion(record.getVersion());
    Set<Integer> lacking = new HashSet<>();
    int bytes = OVERHEAD_BYTES;
    for (StoredPart part : record.getPartsList()) {
      ByteString value = part.getValue();
      if (isLarge(part)) {
        lacking.add(part.getDatabase());
        value = ZEROS.substring(0, value.size());
      } else {
        bytes += value.size();
        value = UnsafeByteOperations.unsafeWrap(value.toByteArray());
      }
      bytes += OVERHEAD_BYTES;
      outline.addParts(part.toBuilder().setValue(value));
    }
    return new Outline(outline.build(), lacking, bytes);
  }

  private static boolean isLarge(StoredPart part) {
    return part.getValue().size() >= LARGE_VALUE_BYTES && part.getValue().size() <= ZEROS.size();
  }
}
