package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Write;
import java.util.Optional;
import java.util.function.BiPredicate;

/**
 * What a database should hold for one entity.
 *
 * @param token of the committed part
 * @param valueToken the one that came with its value, or 0. The updates since had only events
 * @param value of the committed part; empty if that is deleted
 * @param adopted whether the part began as a row without a token, and so may replace one
 * @param confirmed a token that the database had already confirmed, and so must have reached
 * @param awaitsChange whether the oldest queued update began from a part, and so from its row
 */
public record Expected(
    String entity,
    long token,
    long valueToken,
    ByteString value,
    boolean adopted,
    long confirmed,
    boolean awaitsChange,
    Optional<ParkedChain> parked) {

  /**
   * Judges a row that was read after this was made. {@code AHEAD} of the part and {@code DIFFERENT}
   * are only suspicions, since the entity may have been updated, or its update given up, in
   * between.
   */
  public Standing standingOf(HeldRow row, BiPredicate<ByteString, ByteString> matches) {
    long held = row.getToken();
    if (held > token) {
      return Standing.AHEAD;
    }
    // Earlier versions took a row that read as null for a deletion, which no update ever made.
    // An entity that has had only events knows as little of its row.
    if (hasNeverHadValue() && !row.getValue().isEmpty()) {
      return Standing.UNADOPTED;
    }
    if (held == token) {
      return !row.hasValue() || matches.test(value, row.getValue())
          ? Standing.IN_STEP
          : Standing.DIFFERENT;
    }
    if (isUnadopted(row, matches)) {
      return Standing.UNADOPTED;
    }
    if (held < confirmed) {
      return Standing.BEHIND;
    }
    if (parked.filter(chain -> isForeign(held, chain)).isPresent()) {
      return Standing.AHEAD;
    }
    boolean differs = held >= valueToken && row.hasValue() && !matches.test(value, row.getValue());
    return differs ? Standing.DIFFERENT : whileQueued();
  }

  /** How it stands if the database lacks only what is queued. */
  public Standing whileQueued() {
    return parked.isPresent() ? Standing.PARKED : Standing.LAGGING;
  }

  /** A database may have a token whose confirmation is still on the way. */
  public Expected withReached(long held) {
    return new Expected(
        entity, token, valueToken, value, adopted, Math.max(confirmed, held), awaitsChange, parked);
  }

  /**
   * Whether a database that has all that it confirmed holds a row, which a queued update is to
   * replace or delete.
   */
  public boolean isOwnAndOutdated() {
    return confirmed > 0 && awaitsChange && hasQueuedPart();
  }

  /** Otherwise at most events are queued, and those will not write the row. */
  public boolean hasQueuedPart() {
    return valueToken > confirmed;
  }

  /** As if nothing were queued. A value that is still queued keeps its later token. */
  public Expected asConfirmed() {
    return new Expected(entity, confirmed, valueToken, value, adopted, confirmed, false, parked);
  }

  /** The same, where the queued updates are to go on from that part. */
  public Expected asConfirmed(ByteString part) {
    return new Expected(entity, confirmed, confirmed, part, adopted, confirmed, false, parked);
  }

  public boolean hasNeverHadValue() {
    return valueToken == 0 && value.isEmpty();
  }

  public Write toRestore() {
    return Write.newBuilder()
        .setKind(Write.Kind.RESTORE)
        .setEntity(entity)
        .setToken(token)
        .setValue(value)
        .build();
  }

  /** A row that has only lost its token, and still holds the part, has nothing to lose. */
  private boolean isUnadopted(HeldRow row, BiPredicate<ByteString, ByteString> matches) {
    return row.getToken() == 0
        && !row.getValue().isEmpty()
        && !adopted
        && (confirmed == 0 || !matches.test(value, row.getValue()));
  }

  /** A token below the part's may still be none of the chain's. The courier has looked. */
  private static boolean isForeign(long held, ParkedChain chain) {
    return chain.getReason() == ParkedChain.Reason.DATABASE_AHEAD
        && chain.getDatabaseToken() == held;
  }
}
