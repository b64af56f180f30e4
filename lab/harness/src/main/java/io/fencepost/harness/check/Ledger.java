package io.fencepost.harness.check;

import io.fencepost.protocol.AppliedWrite;
import io.fencepost.protocol.StoredEntity;
import io.fencepost.targets.DatabaseSpec;
import java.util.function.Consumer;

/** A database's own account of what it applied and holds. Nothing may be writing to it. */
public interface Ledger extends AutoCloseable {
  /** In place of each token of a mapped table, whose triggers see none. */
  long NO_TOKEN = -1;

  /** Takes a stand-in store's address, or the URL of a database that has an {@link AuditTable}. */
  static Ledger at(String address) {
    return DatabaseSpec.isJdbc(address) ? new AuditTable(address) : new QuietStore(address);
  }

  /** Where the history ends now. It starts at 0. */
  long position();

  /** Visits each entity's writes in the order that they were applied. */
  void history(long afterPosition, Consumer<AppliedWrite> visitor);

  void scan(Consumer<StoredEntity> visitor);

  /** Whether a scan gives each entity's count and running hash too. */
  boolean keepsSums();

  @Override
  void close();
}
