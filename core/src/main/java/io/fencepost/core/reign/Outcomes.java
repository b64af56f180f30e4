package io.fencepost.core.reign;

import com.google.protobuf.UnknownFieldSet;
import io.fencepost.core.base.Failures;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Digest;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.WriteId;
import java.util.List;

/** Between writes and their receipts. */
final class Outcomes {
  static final Failure TOO_OLD =
      Failures.ofThisCopy(
          Code.TOO_OLD,
          "The write is older than the oldest receipt, so it is unknown whether an earlier copy was"
              + " saved. This copy did nothing. Look for its parts in the entity, and for its events in their database.");

  static final Failure RECORD_TOO_LARGE =
      Failures.ofThisCopy(
          Code.TOO_LARGE,
          "The record's parts would come to over 8 MiB. Make some of them smaller.");

  static final Failure LOG_FULL = Failures.busy("The shard's log is behind.");

  private static final Failure REUSED =
      Failures.forGood(
          Code.REQUEST_REUSED,
          "This token or idempotency key was already used for a different write. Use a new one.");

  private Outcomes() {}

  static Failure diskFull(List<String> nodes) {
    return Failures.ofThisCopy(
        Code.BUSY,
        "The disk of %s is nearly full, so writes are refused. Free or add space there, and try again."
            .formatted(String.join(" and ", nodes)));
  }

  static Failure unknownPart(String database) {
    return Failures.ofThisCopy(
        Code.UNKNOWN_PART,
        "This grant did not know the part for '%s', which is being imported. Leave that part out, or release the lock and take it again once the database answers."
            .formatted(database));
  }

  static Failure hiddenPart(String database) {
    return Failures.ofThisCopy(
        Code.UNKNOWN_PART,
        "This grant was not shown the part for '%s', which its certificate may not read. To replace that part unseen, take a lock whose `only` leaves it out."
            .formatted(database));
  }

  /** The write's receipt, with all but its outcome. */
  static Receipt.Builder receiptFor(Call write) {
    Receipt.Builder receipt =
        Receipt.newBuilder()
            .setEntityHash((int) KeyHash.of(write.entity()))
            .setDigest(write.digest());
    Patch patch = write.request().getPatch();
    if (patch.hasWriteId()) {
      return receipt.setWriteId(writeIdOf(patch));
    }
    if (!patch.hasIdempotencyKey()) {
      return receipt.setToken(write.request().getCommit().getToken());
    }
    long compact = Digest.CURRENT.ofCompact(patch);
    if (compact != write.digest()) {
      receipt.setCompactDigest(compact);
    }
    return receipt.setIdempotencyKey(patch.getIdempotencyKey());
  }

  /** Just what a receipt is filed by. Fields of a newer client would make one id look like two. */
  static WriteId writeIdOf(Patch patch) {
    WriteId id = patch.getWriteId();
    return id.getUnknownFields().equals(UnknownFieldSet.getDefaultInstance())
        ? id
        : id.toBuilder().setUnknownFields(UnknownFieldSet.getDefaultInstance()).build();
  }

  static Receipt.Builder refusedReceiptFor(Call patch, Failure refusal) {
    String advice =
        patch.request().getPatch().hasIdempotencyKey()
            ? " To try again, use a new idempotency key."
            : "";
    return receiptFor(patch)
        .setRefused(refusal.toBuilder().setDetail(refusal.getDetail() + advice));
  }

  /** A receipt is durable, so anyone may answer from it without asking a majority. */
  static Response.Builder answerFrom(Receipt receipt, Call write) {
    Response.Builder response = Response.newBuilder();
    if (!hasContentOf(receipt, write) || !isOfEntity(receipt, write)) {
      return response.setFailure(REUSED);
    }
    return receipt.hasSaved()
        ? response.setSaved(receipt.getSaved())
        : response.setFailure(receipt.getRefused());
  }

  /** A key may be repeated by another process, over another protocol. */
  private static boolean hasContentOf(Receipt receipt, Call write) {
    Patch patch = write.request().getPatch();
    Digest kind = receipt.hasDigest() ? Digest.CURRENT : Digest.OLD;
    long kept = receipt.hasDigest() ? receipt.getDigest() : receipt.getOldDigest();
    long given = receipt.hasDigest() ? write.digest() : kind.of(write.request());
    long compact = receipt.hasCompactDigest() ? receipt.getCompactDigest() : kept;
    return kept == given || (patch.hasIdempotencyKey() && compact == kind.ofCompact(patch));
  }

  static boolean isOfEntity(Receipt receipt, Call write) {
    return receipt.getEntityHash() == (int) KeyHash.of(write.entity());
  }
}
