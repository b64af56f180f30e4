package io.fencepost.core.reign;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** An entity that is locked. It is in the {@link LockTable} for exactly as long as that lasts. */
final class EntityLock {
  final String entity;

  /** In order of arrival. */
  final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();

  /** The leader's own turns, which come before all waiters. */
  List<Consumer<EntityLock>> ownTurns = List.of();

  /** Who has the turn. */
  String holder = "";

  /** The grant or preview that can still be committed, if there is one. */
  @Nullable Grant grant;

  /**
   * While there are any, only their replay or the end of the reign frees the lock: this is the line
   * that the whole system exists for.
   */
  final AcceptedWrites accepted = new AcceptedWrites();

  /** Its previews last longer than the shard's usual ones while its callers are slow. */
  int lapseDoublings;

  /** Since its last preview left. */
  boolean hadLateCommit;

  EntityLock(String entity) {
    this.entity = entity;
  }

  @Nullable Waiter firstWaiter() {
    return waiters.isEmpty() ? null : waiters.iterator().next();
  }
}
