package io.fencepost.targets.jdbc.delivery;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.SeenRows;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Keeps one transaction's repairs from repeating what has taken effect, and from replacing what
 * they have not seen. It reads the values once the fences and rows are locked, since a rival resync
 * or the department may have written them after the comparison. For a transaction without repairs
 * it reads nothing.
 */
public final class Restores {
  private final WriteStrategy strategy;
  private final Connection connection;

  /** Of the entities to restore, as of the writes that have passed. Empty if it is not known. */
  private final Map<String, ByteString> values;

  /** The same as they were found, where no digest guards them, until their turn has come. */
  private final Map<String, ByteString> unguarded;

  /** What was held by the rows that are written again under the token that they have. */
  private final Map<String, ByteString> repaired = new HashMap<>();

  Restores(WriteStrategy strategy, Connection connection, List<Write> writes) throws SQLException {
    this.strategy = strategy;
    this.connection = connection;
    values =
        read(
            writes.stream()
                .filter(it -> setsState(it) || it.hasSeen())
                .map(Write::getEntity)
                .toList());
    unguarded = new HashMap<>(strategy.applied().isEmpty() ? values : Map.of());
  }

  /**
   * Before a transaction's first statement. A department's {@code read} locks nothing, so only the
   * isolation can keep what it gives true until the write.
   */
  static void isolate(
      Connection connection, Dialect dialect, WriteStrategy strategy, List<Write> writes)
      throws SQLException {
    if (writes.stream().anyMatch(it -> needsIsolation(strategy, it))) {
      Transactions.of(connection).begin(dialect.againstLostUpdates());
    }
  }

  /**
   * Whether they are repairs whose reads lock the gaps between rows. Two such batches that insert
   * rows deadlock again and again.
   */
  public static boolean lockGaps(Dialect dialect, WriteStrategy strategy, List<Write> writes) {
    return dialect.againstLostUpdates() == Session.Isolation.SERIALIZABLE
        && writes.stream().allMatch(it -> needsIsolation(strategy, it));
  }

  private static boolean needsIsolation(WriteStrategy strategy, Write write) {
    return !write.getSeen().getValueHash().isEmpty() && strategy.applied().isEmpty();
  }

  /** The answer to a write that has passed the fence, if its row is no longer as it was seen. */
  Optional<Answer> refusal(Write write, long heldToken) {
    return SeenRows.refusal(write, heldToken, values.get(write.getEntity()), strategy::matches);
  }

  /** Whether the write only sets the state, and the database is known to hold another value. */
  boolean differs(Write write) {
    ByteString held = setsState(write) ? values.get(write.getEntity()) : null;
    return held != null && !strategy.matches(write.getValue(), held);
  }

  /**
   * Takes note of a write that has passed the fence.
   *
   * @return false for a restore that has only its token to bring
   */
  boolean pass(Write write, long heldToken) throws SQLException {
    boolean differs = differs(write);
    if (differs && write.getValue().isEmpty() && write.getToken() == heldToken) {
      requireDeletedBefore(write.getEntity());
    }
    ByteString before = values.get(write.getEntity());
    if (before != null && write.getKind() != Write.Kind.TOKEN_ONLY) {
      values.put(write.getEntity(), write.getValue());
      repaired.remove(write.getEntity());
      if (write.getToken() == heldToken) {
        repaired.put(write.getEntity(), before);
      }
    }
    if (!setsState(write)) {
      return true;
    }
    boolean isNeeded = before == null || differs;
    return write.getValue().isEmpty()
        ? strategy.deletesStrangers()
            || (isNeeded && (heldToken > 0 || differs || write.getMayBeHeld()))
        : isNeeded;
  }

  /** As {@link RowChanges#requireUnchanged}, for a department's own statements. */
  void requireUnchanged(List<Write> writes) throws SQLException {
    List<String> due =
        writes.stream().map(Write::getEntity).filter(unguarded::containsKey).toList();
    for (Map.Entry<String, ByteString> now : read(due).entrySet()) {
      if (!unguarded.remove(now.getKey(), now.getValue())) {
        throw new Entangled(Entangled.By.ROW);
      }
    }
  }

  /** Otherwise every resync would fire the triggers of a row whose column rounds its value. */
  void requireRepaired() throws SQLException {
    Map<String, ByteString> now = read(List.copyOf(repaired.keySet()));
    if (repaired.entrySet().stream().anyMatch(now.entrySet()::contains)) {
      throw new RejectedValue(
          "Writing the part again leaves the row as it is. A column or a trigger alters the value.");
    }
  }

  /** An earlier version adopted some rows as deletions, under the token that they had. */
  private void requireDeletedBefore(String entity) throws SQLException {
    if (!strategy.neverDeleted(connection, List.of(entity)).isEmpty()) {
      throw new RejectedValue(
          "Its part is deleted, but no deletion was ever delivered, so the row is kept. An earlier import may have misread it. Copy the row into the part with an update.");
    }
  }

  private Map<String, ByteString> read(List<String> entities) throws SQLException {
    Map<String, ByteString> found = new HashMap<>();
    if (!entities.isEmpty()) {
      strategy.read(connection, entities, true).stream()
          .filter(HeldRow::hasValue)
          .forEach(row -> found.put(row.getEntity(), row.getValue()));
    }
    return found;
  }

  public static boolean setsState(Write write) {
    return write.getKind() == Write.Kind.RESTORE
        || (write.getKind() == Write.Kind.UPDATE && write.getDecision());
  }
}
