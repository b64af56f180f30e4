package io.fencepost.targets.jdbc;

import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Usage;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Makes Fencepost's own tables when one is missed, so a user who is given them needs no right to.
 * An empty fence would let every update that is offered again take effect again, so it is made only
 * for a new database, or at an operator's word.
 */
record OwnTables(
    Dialect dialect,
    WriteStrategy strategy,
    StampTable stamps,
    FenceOwner owner,
    boolean takesEvents) {
  static final Set<Usage> NEVER_USED = Set.of(Usage.NEW, Usage.PAUSED);

  /** Outside a transaction, after a failure for want of some table, perhaps the department's. */
  void createMissed(Connection connection, Set<Usage> makesFence) throws SQLException {
    Map<Integer, Long> stamp = stamps.slots(connection);
    connection.rollback();
    Usage usage = usageIfMissing(connection).orElse(null);
    if (usage == null) {
      requireTokensOfEvents(connection, makesFence);
      if (!migrate(connection)) {
        // Not the fence as well, which may be dropped at this very moment.
        dialect.createTables(connection, besideFence(strategy.definition()));
      }
    } else if (makesFence.contains(usage)) {
      // The answer may have grown old, but a first use changes the stamp. Where a CREATE cannot be
      // rolled back, an empty fence may slip through. The stamp then keeps updates out of it.
      dialect.createTables(connection, strategy.definition(), it -> stamps.slots(it).equals(stamp));
      if (!hasFence(connection) && !stamps.slots(connection).equals(stamp)) {
        createMissed(connection, makesFence);
      }
      connection.rollback();
    } else {
      if (usage == Usage.USED) {
        owner.fenceIsMissing();
      }
      throw new SQLException(refusal(usage));
    }
  }

  /** The same for an onlooker of a paused database, which may be half restored. */
  SQLException refuseMissed(Connection connection, String failure) throws SQLException {
    Usage usage = usageIfMissing(connection).orElse(null);
    if (usage == Usage.USED) {
      owner.fenceIsMissing();
      return new SQLException(refusal(usage));
    }
    return new SQLException(
        "It is paused, so no missing table is made. Once its restore has ended, see `fencepost database create-tables --help`. "
            + failure);
  }

  /**
   * Empty if the fence table is there. It is made before the cluster says that it was, so only a
   * look that comes after that answer can show it to be lost.
   */
  Optional<Usage> usageIfMissing(Connection connection) throws SQLException {
    if (hasFence(connection)) {
      return Optional.empty();
    }
    Usage usage = owner.usage();
    return hasFence(connection) ? Optional.empty() : Optional.of(usage);
  }

  void createAll(Connection connection) throws SQLException {
    dialect.createTables(connection, strategy.definition());
    migrate(connection);
  }

  /** Fails as {@link Unmigrated} where a delivery would. */
  void requireMigrated(Connection connection) throws SQLException {
    if (strategy.applied().isPresent()) {
      strategy.applied().get().require(connection, List.of(""), /* locking= */ false);
    }
  }

  /** Gives an earlier version's tables a place for what was applied. False if they have one. */
  private boolean migrate(Connection connection) throws SQLException {
    AppliedTable applied = strategy.applied().orElse(null);
    List<String> migration = applied == null ? List.of() : applied.migration(connection);
    connection.rollback();
    if (applied == null || migration.isEmpty()) {
      return false;
    }
    String why = "The account may not use the new table.";
    try {
      dialect.createTables(connection, migration);
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) == FailureKind.LOST_CONNECTION) {
        throw failure;
      }
      why = String.valueOf(failure.getMessage()).lines().findFirst().orElse("");
    }
    connection.rollback();
    // Another node may have been quicker.
    boolean isDone = applied.migration(connection).isEmpty();
    connection.rollback();
    if (!isDone) {
      throw new SQLException(
          "Its updates are kept until Fencepost's tables are upgraded. If that goes on failing, %s (%s)"
              .formatted(applied.advice(migration), why));
    }
    return true;
  }

  /**
   * A ready-made table may be older than the table for given-up tokens. If that cannot be made,
   * only the updates that need it are to fail, and their failure names it.
   */
  void prepareFor(Connection connection, List<Write> writes) throws SQLException {
    Optional<FenceTable> givenUp = strategy.givenUpTokens();
    if (givenUp.isPresent()
        && writes.stream().anyMatch(LockedTokens::goesBesideValue)
        && !givenUp.get().isReadable(connection)) {
      requireTokensOfEvents(connection, NEVER_USED);
      tryToCreate(givenUp.get(), connection);
    }
  }

  /**
   * Makes that table while it is sure that no event has needed it. Afterwards one that never
   * existed could not be told from one that was lost.
   */
  void prepareForEvents(Connection connection) throws SQLException {
    FenceTable beside = strategy.givenUpTokens().orElse(null);
    if (beside != null
        && !isThere(beside, connection)
        && (takesEvents ? owner.usageByUpdates() == Usage.NEW : owner.isResumed())) {
      tryToCreate(beside, connection);
    }
  }

  private void tryToCreate(FenceTable table, Connection connection) throws SQLException {
    try {
      dialect.createTables(connection, table.definition());
    } catch (SQLException notAllowed) {
      connection.rollback();
    }
  }

  /**
   * The table beside a ready-made one is all that keeps an event without a part from running again.
   */
  private void requireTokensOfEvents(Connection connection, Set<Usage> makesFence)
      throws SQLException {
    FenceTable beside = strategy.givenUpTokens().orElse(null);
    if (!takesEvents || beside == null || isThere(beside, connection)) {
      return;
    }
    Usage usage = owner.usage();
    if (!makesFence.contains(usage) && !isThere(beside, connection)) {
      if (usage == Usage.USED) {
        owner.fenceIsMissing();
      }
      throw new SQLException(refusal(beside, usage));
    }
  }

  private static boolean isThere(FenceTable table, Connection connection) throws SQLException {
    boolean isThere = table.isReadable(connection);
    connection.rollback();
    return isThere;
  }

  /** Of the table beside a ready-made one, which is missing. Empty if it will be tried. */
  Optional<String> whyNotMade(FenceTable beside) {
    Usage usage = takesEvents ? owner.usage() : Usage.NEW;
    return NEVER_USED.contains(usage) ? Optional.empty() : Optional.of(refusal(beside, usage));
  }

  /** Why a missing fence table is not made. */
  String refusal(Usage usage) {
    return refusal(strategy.fence(), usage);
  }

  private static String refusal(FenceTable table, Usage usage) {
    String why =
        switch (usage) {
          case USED -> "Put it back, or see `fencepost database create-tables --help`.";
          case PAUSED -> "It is made once the database is resumed.";
          case NEW, UNKNOWN -> "It is made once every shard has said that it never used it.";
        };
    return "The fence table %s is missing. %s".formatted(table.name(), why);
  }

  boolean hasFence(Connection connection) throws SQLException {
    try {
      strategy.fence().read(connection, List.of(""), false);
      return true;
    } catch (SQLException failure) {
      if (dialect.troubleOf(failure) != FailureKind.MISSING_TABLE) {
        throw failure;
      }
      connection.rollback();
      return false;
    }
  }

  /** The statement that makes the fence comes last. */
  private static List<String> besideFence(List<String> definition) {
    return definition.subList(0, definition.size() - 1);
  }
}
