package io.fencepost.targets;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.tls.Tls;
import io.fencepost.targets.jdbc.JdbcTarget;
import io.fencepost.targets.store.DividedStore;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Knows every kind of target, by its address. */
public final class Targets {
  /** How calls are gathered for a caller that does not say. */
  public static final Executor IN_A_MOMENT =
      CompletableFuture.delayedExecutor(2, TimeUnit.MILLISECONDS, Runnable::run);

  private Targets() {}

  /** For a caller outside any cluster, which makes whatever table is missing. */
  public static Target connect(Database database) {
    return connect(database, () -> Usage.NEW);
  }

  /** Returns at once. The database need not be up yet. */
  public static Target connect(Database database, FenceOwner owner) {
    return connect(database, owner, Tls.ofProcess(), IN_A_MOMENT);
  }

  static Target connect(
      Database database, FenceOwner owner, Optional<Tls> tls, Executor gathering) {
    if (DatabaseSpec.isJdbc(database.getAddress())) {
      return OwnedTarget.of(new JdbcTarget(database, owner), owner, gathering);
    }
    return DividedStore.connect(database.getAddress(), owner, tls, gathering);
  }
}
