package io.fencepost.core.state;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.List;

/** A record while the updates of one turn are laid over it. */
public final class RecordDraft {
  private final List<StoredPart> parts;
  private long version;

  public RecordDraft(StoredRecord base) {
    parts = new ArrayList<>(base.getPartsList());
    version = base.getVersion();
  }

  /** The sum of the parts, which is what a record's limit applies to. */
  public static long bytesOf(List<StoredPart> parts) {
    long bytes = 0;
    for (StoredPart part : parts) {
      bytes += part.getValue().size();
    }
    return bytes;
  }

  public long version() {
    return version;
  }

  public long bytes() {
    return bytesOf(parts);
  }

  /** Whether the database has a part, even a deleted one. */
  public boolean has(int database) {
    return indexOf(database) >= 0;
  }

  /** Whether the database has no part, or a blank one. */
  public boolean isFirstFor(int database) {
    return !has(database) || isBlank(parts.get(indexOf(database)));
  }

  public boolean hasPart(int database) {
    return has(database) && isPart(parts.get(indexOf(database)));
  }

  /** Events alone make none, and say nothing of the row. */
  public static boolean isPart(StoredPart part) {
    return valueTokenOf(part) > 0 || !part.getValue().isEmpty();
  }

  /** An earlier version adopted some rows as deletions. Such a part knows nothing of its row. */
  public static boolean isBlank(StoredPart part) {
    return part.getToken() == 0 && part.getValue().isEmpty();
  }

  /** Whether the part began as the database's own row, from before that had a token. */
  public static boolean isFromUnfencedRow(StoredPart part) {
    return (part.getToken() == 0 && !isBlank(part)) || part.getFromUnfencedRow();
  }

  /** Empty if the database has no part. */
  public ByteString value(int database) {
    int index = indexOf(database);
    return index < 0 ? ByteString.EMPTY : parts.get(index).getValue();
  }

  /** 0 if the database has no part. */
  public long token(int database) {
    int index = indexOf(database);
    return index < 0 ? 0 : parts.get(index).getToken();
  }

  /** See {@link #valueTokenOf}. 0 if the database has no part. */
  public long valueToken(int database) {
    int index = indexOf(database);
    return index < 0 ? 0 : valueTokenOf(parts.get(index));
  }

  public void put(long token, StepPart part) {
    version = token;
    if (part.getKeepsValue()) {
      advance(part.getDatabase(), tokenOf(part, token));
      return;
    }
    put(
        StoredPart.newBuilder()
            .setDatabase(part.getDatabase())
            .setToken(tokenOf(part, token))
            .setValue(part.getValue())
            .build());
  }

  /** The same for a draft that holds only what changes, and so lacks the values that stay. */
  void putChange(long token, StepPart part) {
    if (part.getKeepsValue()) {
      version = token;
      put(EventTokens.of(part.getDatabase(), tokenOf(part, token)));
    } else {
      put(token, part);
    }
  }

  /** Gives the database's part a later token, and leaves its value. */
  void advance(int database, long token) {
    StoredPart before =
        has(database) ? parts.get(indexOf(database)) : StoredPart.getDefaultInstance();
    put(
        before.toBuilder()
            .setDatabase(database)
            .setToken(token)
            .setValueToken(valueTokenOf(before))
            .build());
  }

  /** The token that came with the part's value or deletion. Any later update had only events. */
  public static long valueTokenOf(StoredPart part) {
    return part.hasValueToken() ? part.getValueToken() : part.getToken();
  }

  /** What records that were joined end to end come to. */
  public static StoredRecord withoutReplacedParts(StoredRecord joined) {
    RecordDraft draft = new RecordDraft(StoredRecord.getDefaultInstance());
    draft.version = joined.getVersion();
    joined.getPartsList().forEach(draft::put);
    return draft.parts.size() == joined.getPartsCount() ? joined : draft.build();
  }

  public StoredRecord build() {
    return StoredRecord.newBuilder().setVersion(version).addAllParts(parts).build();
  }

  private static long tokenOf(StepPart part, long stepToken) {
    return part.getAdopted() ? part.getPrevious() : stepToken;
  }

  private void put(StoredPart part) {
    int index = indexOf(part.getDatabase());
    if (index < 0) {
      parts.add(part);
    } else if (isFromUnfencedRow(parts.get(index))) {
      parts.set(index, part.toBuilder().setFromUnfencedRow(true).build());
    } else {
      parts.set(index, part);
    }
  }

  private int indexOf(int database) {
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i).getDatabase() == database) {
        return i;
      }
    }
    return -1;
  }
}
