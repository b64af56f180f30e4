package io.fencepost.core.reign;

import java.util.LinkedHashSet;
import org.jspecify.annotations.Nullable;

/** An entity that is locked. It is in the {@link LockTable} for exactly as long as that lasts. */
final class EntityLock {
  final String entity;

  /** In order of arrival. */
  final LinkedHashSet<Waiter> waiters = new LinkedHashSet<>();

  /** Who has the turn. */
  String holder = "";

  /** Null while a grant awaits its confirmation, and while patches have the turn. */
  @Nullable Grant grant;

  EntityLock(String entity) {
    this.entity = entity;
  }

  @Nullable Waiter firstWaiter() {
    return waiters.isEmpty() ? null : waiters.iterator().next();
  }
}
