package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.util.Arrays;
import java.util.function.BiPredicate;
import java.util.function.IntPredicate;
import org.jspecify.annotations.Nullable;

/**
 * Every entity's latest record. Workers may read it.
 *
 * <p>Replay stores only what an intent changed, as a record of its own. Protobuf reads records that
 * are joined end to end as one, with the last version and all their parts in order.
 */
public final class Records {
  private final Storage storage;
  private final IntPredicate isListed;
  private final Outlines outlines = new Outlines();

  Records(Storage storage, IntPredicate isListed) {
    this.isListed = isListed;
    this.storage = storage;
  }

  /**
   * An entity that was never written has version 0 and no parts. Those of a removed database are
   * left out.
   */
  public StoredRecord read(String entity) {
    byte[] joined = storage.get(Table.RECORDS, entity.getBytes(UTF_8));
    return joined == null
        ? StoredRecord.getDefaultInstance()
        : EventTokens.joined(onlyListed(latest(joined)));
  }

  /**
   * The same, but only the values that are needed can be trusted. Any other may be zeros, of the
   * right size.
   */
  public StoredRecord read(String entity, IntPredicate needsValue) {
    StoredRecord outline = outlineOf(entity, needsValue);
    if (outline != null) {
      return outline;
    }
    byte[] joined = storage.get(Table.RECORDS, entity.getBytes(UTF_8));
    return joined == null ? StoredRecord.getDefaultInstance() : noted(entity, joined, needsValue);
  }

  /** The same, or null if that might take a read of the disk. */
  public @Nullable StoredRecord readIfInMemory(String entity, IntPredicate needsValue) {
    StoredRecord outline = outlineOf(entity, needsValue);
    if (outline != null) {
      return outline;
    }
    byte[] joined = storage.recordIfInMemory(entity.getBytes(UTF_8));
    return joined == null ? null : noted(entity, joined, needsValue);
  }

  private @Nullable StoredRecord outlineOf(String entity, IntPredicate needsValue) {
    StoredRecord outline =
        outlines.find(entity, () -> storage.recordVersion(entity.getBytes(UTF_8)), needsValue);
    return outline == null ? null : EventTokens.joined(onlyListed(outline));
  }

  private StoredRecord noted(String entity, byte[] joined, IntPredicate needsValue) {
    StoredRecord whole = onlyListed(latest(joined));
    outlines.note(entity, whole, needsValue);
    return EventTokens.joined(whole);
  }

  /** It reads no file. */
  long versionOf(String entity) {
    return storage.recordVersion(entity.getBytes(UTF_8));
  }

  /** Visits those from the cursor up to that key hash. Returns whether it reached their end. */
  public boolean readFrom(
      RecordCursor from, long untilHash, BiPredicate<String, StoredRecord> visitor) {
    byte[] after = from.getAfterBytes().toByteArray();
    return storage.scanRecords(
        from.getHash(),
        untilHash,
        (key, joined) -> {
          String entity = new String(key, UTF_8);
          boolean done =
              KeyHash.of(entity) == from.getHash() && Arrays.compareUnsigned(key, after) <= 0;
          return done || visitor.test(entity, EventTokens.joined(latest(joined)));
        });
  }

  /** False, and changes nothing, unless the intent follows the entity's current version. */
  boolean amend(Intent intent) {
    RecordDraft change = new RecordDraft(StoredRecord.getDefaultInstance());
    for (Step step : intent.getStepsList()) {
      for (StepPart part : step.getPartsList()) {
        change.putChange(step.getToken(), part);
      }
    }
    StoredRecord changed = change.build();
    boolean follows =
        intent.getSteps(0).getToken() > intent.getBaseVersion()
            && storage.amend(
                intent.getEntity().getBytes(UTF_8),
                intent.getBaseVersion(),
                change.version(),
                changed.toByteArray(),
                joined -> onlyListed(latest(joined)).toByteArray());
    if (follows) {
      outlines.amend(intent.getEntity(), intent.getBaseVersion(), changed);
    }
    return follows;
  }

  /** Lets the storage win back the room of removed databases' parts, also in idle records. */
  void dropUnlistedParts() {
    storage.prune(
        change -> {
          StoredRecord stored = latest(change);
          StoredRecord kept = onlyListed(stored);
          return kept.getPartsCount() == stored.getPartsCount() ? change : kept.toByteArray();
        });
  }

  private StoredRecord onlyListed(StoredRecord record) {
    for (int i = record.getPartsCount() - 1; i >= 0; i--) {
      if (!isListed.test(EventTokens.databaseOf(record.getParts(i)))) {
        record = record.toBuilder().removeParts(i).build();
      }
    }
    return record;
  }

  private static StoredRecord latest(byte[] joined) {
    // Nobody changes these bytes, so the values need not be copied out of them.
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(joined).newCodedInput();
    input.enableAliasing(true);
    try {
      return RecordDraft.withoutReplacedParts(StoredRecord.parseFrom(input));
    } catch (IOException e) {
      throw new IllegalStateException("A stored record cannot be read", e);
    }
  }
}
