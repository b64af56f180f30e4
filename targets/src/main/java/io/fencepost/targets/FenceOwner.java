package io.fencepost.targets;

import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.Witness;
import java.util.List;
import java.util.Optional;

/** The cluster, as the target of one of its databases sees it. */
@FunctionalInterface
public interface FenceOwner {
  /** Asked whenever the fence table is missed, on a thread that may wait a few seconds. */
  Usage usage();

  /**
   * The same, but rows that were imported do not count, and a leader from before stamps is taken to
   * have offered nothing.
   */
  default Usage usageByUpdates() {
    return usage();
  }

  /** Whether a leader that is known not to be deposed says that it is not paused. It may wait. */
  default boolean isResumed() {
    return true;
  }

  /**
   * Writes that the database has confirmed, from every shard that answers. Empty if none does. It
   * may wait.
   *
   * @param afterRewind as in {@code Write}, or 0
   */
  default Optional<List<Witness>> witnesses(long afterRewind) {
    return Optional.of(List.of());
  }

  /** The fence table was still missing after {@link #usage} had said that it was made. */
  default void fenceIsMissing() {}

  /** Empty for a tool, which may use any fence. */
  default Optional<FenceStamp> stamp() {
    return Optional.empty();
  }

  /** Whether the database may have written its tokens before fences were stamped. */
  default boolean predatesStamps() {
    return false;
  }

  /** Whether the cluster once had a database with that id, and has removed it. */
  default boolean hasRemoved(int database) {
    return false;
  }

  /** Whether this database was imported from the fence of that one, which has been removed. */
  default boolean isHeirOf(int database) {
    return false;
  }

  /**
   * Whether every update will follow the token that the fence holds, and lie above it. It may wait.
   */
  default boolean adoptsTokens() {
    return false;
  }

  /** Whether the cluster was restored, and is yet to take over from one that left such a stamp. */
  default boolean succeeds(FenceStamp other) {
    return false;
  }

  /** A call was refused, because the fence is another's. */
  default void fenceIsForeign() {}
}
