package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Resumption;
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
 * @param resumption what an earlier repair has noted about the queued updates
 * @param base the part that the oldest queued update builds on, if it does and the queue tells
 * @param buildsOnRow whether that update runs on the row as it finds it, with no guard
 */
public record Expected(
    String entity,
    long token,
    long valueToken,
    ByteString value,
    boolean adopted,
    long confirmed,
    boolean awaitsChange,
    Optional<ParkedChain> parked,
    Optional<Resumption> resumption,
    ByteString base,
    boolean buildsOnRow) {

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
    if (resumptionAt(held).isPresent()) {
      return whileQueued();
    }
    // Earlier versions took a row that read as null for a deletion, which no update ever made.
    // An entity that has had only events knows as little of its row.
    if (hasNeverHadValue() && !row.getValue().isEmpty()) {
      return Standing.UNADOPTED;
    }
    // An import may have adopted the row, and left older updates parked below its token.
    if (parked.filter(chain -> isForeign(held, chain) && chain.getToken() < held).isPresent()) {
      return Standing.AHEAD;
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
    return differs || lacksBase(row, matches) ? Standing.DIFFERENT : whileQueued();
  }

  /** Whether the queued updates would go on from the wrong row. A digest may tell either way. */
  boolean lacksBase(HeldRow row, BiPredicate<ByteString, ByteString> matches) {
    boolean isAsWritten =
        row.getSince() == HeldRow.Since.UNCHANGED && row.getUnwrittenColumnsCount() == 0;
    return hasQueuedPart()
        && row.getToken() == confirmed
        && row.hasValue()
        && (base.isEmpty()
            ? buildsOnRow && row.getSince() == HeldRow.Since.CHANGED
            : !isAsWritten && !matches.test(base, row.getValue()));
  }

  /** How it stands if the database lacks only what is queued. */
  public Standing whileQueued() {
    return parked.isPresent() ? Standing.PARKED : Standing.LAGGING;
  }

  /** Whether the row's value, or else its token, stays wrong until a queued update has come. */
  static boolean awaitsCourier(Resumption note) {
    return note.getPart() > 0 || note.getReason() == ParkedChain.Reason.DATABASE_AHEAD;
  }

  /** The note of a repair that a queued update is to finish, if the database has that token. */
  Optional<Resumption> resumptionAt(long held) {
    return resumption
        .filter(note -> awaitsCourier(note) && held >= confirmed)
        .filter(
            note ->
                held == note.getFollows() || (note.getToken() <= held && held < note.getPart()));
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

  public boolean hasNeverHadValue() {
    return valueToken == 0 && value.isEmpty();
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
