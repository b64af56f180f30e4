package io.fencepost.targets;

import io.fencepost.protocol.Database;
import io.fencepost.targets.jdbc.JdbcTarget;
import io.fencepost.targets.store.DividedStore;

/** Knows every kind of target, by its address. */
public final class Targets {
  private Targets() {}

  /** Returns at once. The database need not be up yet. */
  public static Target connect(Database database) {
    if (DatabaseSpec.isJdbc(database.getAddress())) {
      return new JdbcTarget(database);
    }
    return DividedStore.connect(database.getAddress());
  }
}
