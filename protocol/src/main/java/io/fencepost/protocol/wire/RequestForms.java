package io.fencepost.protocol.wire;

import io.fencepost.protocol.PartNames;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.RequestOrBuilder;
import io.fencepost.protocol.Update;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A node passes over the fields that it does not know, but refuses an operation that it does not
 * know. So a request that an earlier version would carry out only in part travels as an operation
 * of its own. Within a process, every request has the plain form.
 */
public final class RequestForms {
  private RequestForms() {}

  /** Changes the builder, and returns it. */
  public static Request.Builder toSend(Request.Builder plain) {
    if (!needsV2(plain)) {
      return plain;
    }
    return switch (plain.getOperationCase()) {
      case LOCK -> plain.setLockV2(plain.getLock());
      case COMMIT -> plain.setCommitV2(plain.getCommit());
      default -> plain.setPatchV2(plain.getPatch());
    };
  }

  /**
   * One that was not sent in the form that it needs loses its operation, and so is refused. Its
   * sender would otherwise work until it meets an earlier version.
   */
  public static Request received(Request sent) {
    return switch (sent.getOperationCase()) {
      case LOCK_V2 -> sent.toBuilder().setLock(sent.getLockV2()).build();
      case COMMIT_V2 -> sent.toBuilder().setCommit(sent.getCommitV2()).build();
      case PATCH_V2 -> sent.toBuilder().setPatch(sent.getPatchV2()).build();
      default -> needsV2(sent) ? sent.toBuilder().clearOperation().build() : sent;
    };
  }

  /** A refusal's detail, with advice if it is how an earlier version refuses those operations. */
  public static String explained(String detail) {
    return detail.equals("The request names no operation that this node knows.")
        ? detail + " Events and waiting for delivery need a later version. Upgrade every node."
        : detail;
  }

  /** The databases that a lock or an await waits for. */
  public static List<String> waitedForBy(RequestOrBuilder plain) {
    return plain.hasAwait() ? plain.getAwait().getWaitForList() : plain.getLock().getWaitForList();
  }

  /** The parts that a lock, patch or read has named, or null if it wants the usual ones. */
  public static @Nullable PartNames onlyOf(RequestOrBuilder plain) {
    return switch (plain.getOperationCase()) {
      case LOCK -> plain.getLock().hasOnly() ? plain.getLock().getOnly() : null;
      case PATCH -> plain.getPatch().hasOnly() ? plain.getPatch().getOnly() : null;
      case READ -> plain.getRead().hasOnly() ? plain.getRead().getOnly() : null;
      default -> null;
    };
  }

  /** The same, but empty if it has named none. */
  public static List<String> namedByOnly(RequestOrBuilder plain) {
    PartNames only = onlyOf(plain);
    return only == null ? List.of() : only.getDatabasesList();
  }

  private static boolean needsV2(RequestOrBuilder plain) {
    for (Update update : plain.getCommit().getUpdatesList()) {
      if (update.getEventsCount() > 0) {
        return true;
      }
    }
    return plain.getPatch().getEventsCount() > 0 || plain.getLock().getWaitForCount() > 0;
  }
}
