package io.fencepost.harness.sim;

import com.google.protobuf.Message;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Request;
import java.util.ArrayList;
import java.util.List;

/** One commit or patch, over all its copies. */
final class WriteHistory {
  /** A token, a write id or an idempotency key. */
  record Identity(String entity, Object id) {
    static Identity of(Request request) {
      Patch patch = request.getPatch();
      Object id =
          switch (patch.getIdentityCase()) {
            case WRITE_ID -> patch.getWriteId();
            case IDEMPOTENCY_KEY -> patch.getIdempotencyKey();
            case IDENTITY_NOT_SET -> request.getCommit().getToken();
          };
      return new Identity(request.getEntity(), id);
    }

    static Identity of(String entity, Receipt receipt) {
      Object id =
          switch (receipt.getIdentityCase()) {
            case WRITE_ID -> receipt.getWriteId();
            case IDEMPOTENCY_KEY -> receipt.getIdempotencyKey();
            case TOKEN, IDENTITY_NOT_SET -> receipt.getToken();
          };
      return new Identity(entity, id);
    }

    @Override
    public String toString() {
      return "write " + (id instanceof Message m ? Values.describe(m) : id) + " of " + entity;
    }
  }

  final Identity identity;

  /** The first copy to arrive. */
  final Request request;

  /** What the log says. Only a caller's key that has outlived its time can have more than one. */
  final List<Receipt> receipts = new ArrayList<>(1);

  long lastReceiptMillis;

  /** Copies that have reached a node, less those that were said to have done nothing. */
  int liveCopies;

  boolean calledRefused;
  boolean calledUnknown;

  WriteHistory(Identity identity, Request request) {
    this.identity = identity;
    this.request = request;
  }

  boolean isSaved() {
    return receipts.stream().anyMatch(Receipt::hasSaved);
  }

  boolean hasContentOf(Request copy) {
    return request.getCommit().equals(copy.getCommit())
        && request.getPatch().equals(copy.getPatch());
  }
}
