package io.fencepost.core.base;

import com.google.common.base.Ascii;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;

/** Builds failures, and keeps apart those that settle a write from those that do not. */
public final class Failures {
  /** The import command then looks whether the node is behind, or it is itself. */
  public static final String OTHER_DESCRIPTION =
      "This node has another description of the database.";

  public static final Failure NOT_LEADER =
      ofThisCopy(Code.NOT_LEADER, "This node does not lead the entity's shard. Try its leader.");

  public static final Failure OUTCOME_UNKNOWN =
      ofThisCopy(
          Code.OUTCOME_UNKNOWN,
          "The leader was lost while the write was in flight. Send the same request again to find"
              + " out whether it was saved.");

  private static final int MAX_QUOTED_NAME = 128;

  private Failures() {}

  /** Says that this copy of a request did nothing, and nothing about any other copy. */
  public static Failure ofThisCopy(Code code, String detail) {
    return Failure.newBuilder().setCode(code).setDetail(detail).build();
  }

  /**
   * Only for a leader that a majority confirmed after the request arrived, for a receipt, or for
   * bytes that no node takes.
   */
  public static Failure forGood(Code code, String detail) {
    return Failure.newBuilder().setCode(code).setDetail(detail).setSettled(true).build();
  }

  public static Failure busy(String why) {
    return ofThisCopy(Code.BUSY, why + " Try again shortly.");
  }

  public static Failure unknownDatabase(String name) {
    return ofThisCopy(
        Code.UNKNOWN_DATABASE,
        "No database named '"
            + Ascii.truncate(name, MAX_QUOTED_NAME, "...")
            + "' takes updates. See `fencepost database list`.");
  }
}
