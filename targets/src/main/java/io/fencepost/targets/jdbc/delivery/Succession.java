package io.fencepost.targets.jdbc.delivery;

import static java.util.stream.Collectors.toSet;

import com.google.common.collect.Sets;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.EventStatements;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.Rounds;
import io.fencepost.targets.jdbc.RowChanges;
import io.fencepost.targets.jdbc.SideEffects;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.sql.Savepoint;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Gives a transaction's writes the effects that they would have one after another. For each in turn
 * it checks that the row is still the one that was judged, advances the token, writes the part,
 * reads it back and runs the events. Those of a deletion run before it, while their row is there.
 * All of that is only queued, and fails when the answers come.
 *
 * <p>The department's code for one write is done before that for the next begins, whatever has been
 * declared, since code can pass values through its session. So only neighbours without events or
 * child rows may take those steps together, in {@link Rounds}, where the table's {@link
 * SideEffects} allow it. See journal/no-interleaving.md. A {@link Lean} transaction leaves most of
 * the reading to its end.
 */
final class Succession {
  /** Asking about a table's triggers takes as long as reading so many rows one by one. */
  private static final int READS_WORTH_A_QUESTION = 16;

  private final Connection connection;
  private final LockedTokens tokens;
  private final RowChanges rows;
  private final Restores restores;
  private final EventStatements events;
  private final SideEffects sideEffects;

  /** The writes whose verdicts rest on their rows, in order. */
  private final List<Write> judged = new ArrayList<>();

  private final Set<Write> refused = Sets.newIdentityHashSet();
  private final Set<Write> withData = Sets.newIdentityHashSet();

  /** Whether an entity's row has been read since the last statement that might change it. */
  private Predicate<String> isJustRead = entity -> true;

  private boolean putsOffReading;
  private boolean takesRowsAsGiven;
  private boolean foresees;

  Succession(
      Connection connection,
      LockedTokens tokens,
      RowChanges rows,
      Restores restores,
      EventStatements events,
      SideEffects sideEffects) {
    this.connection = connection;
    this.tokens = tokens;
    this.rows = rows;
    this.restores = restores;
    this.events = events;
    this.sideEffects = sideEffects;
  }

  void addPassed(Write write, boolean changesData) {
    judged.add(write);
    if (changesData) {
      withData.add(write);
    }
  }

  /** Its row is in its way, and must still be so when its turn comes. */
  void addRefused(Write write) {
    Write own = write.toBuilder().build(); // The same object may pass later in the batch.
    judged.add(own);
    refused.add(own);
  }

  List<Write> passed() {
    return passedAmong(judged);
  }

  /**
   * @param inAnyOrder whether the writes of different entities may change places
   * @param isIndependent whether the operator has said so of the department's code too
   */
  void run(boolean inAnyOrder, boolean isIndependent) throws SQLException {
    if (judged.isEmpty()) {
      return;
    }
    sideEffects.begin();
    boolean isLean = Lean.of(connection).isOn();
    boolean tokensMayGoAhead = isLean && isIndependent && !sideEffects.mayCommit();
    foresees = isLean && !sideEffects.mayCommit();
    List<List<Write>> stretches = stretches();
    Sql.Reply<Boolean> mayShare =
        rows.table()
            .filter(
                table ->
                    inAnyOrder
                        && !rows.hasChildTables()
                        && stretches.stream().anyMatch(this::couldShare))
            .map(sideEffects::allowSharing)
            .orElse(() -> false);
    tokens.makeFirstRows(connection, passed());
    if (tokensMayGoAhead && !tokens.areWithValues() && !passed().isEmpty()) {
      advance(Rounds.of(passed()).get(0));
    }
    boolean shares = mayShare.get();
    Sql.Action all = shares ? () -> runSharing(stretches) : () -> runSingly(judged);
    if (tokensMayGoAhead || (isLean && !(shares && judged.stream().allMatch(this::isSharable)))) {
      askAboutTriggers();
      runLean(all);
    } else {
      all.run();
    }
  }

  private void askAboutTriggers() throws SQLException {
    takesRowsAsGiven =
        rows.table().isPresent()
            && withData.stream().filter(it -> it.getEventsCount() > 0).count()
                >= READS_WORTH_A_QUESTION
            && sideEffects.takesRowsAsGiven(rows.table().get());
  }

  private void runLean(Sql.Action all) throws SQLException {
    if (rows.table().isEmpty()) {
      all.run();
      return;
    }
    putsOffReading = true;
    rows.putOffReading(sideEffects.countsWrites());
    sideEffects.writeUnwatched(rows.table().get(), all, rows::rowsWritten);
    rows.readBackTheRest();
  }

  /** What will probably be noted goes with the token, which spares the fence a second write. */
  private void advance(List<Write> passing) throws SQLException {
    tokens.advance(
        connection,
        passing,
        write -> foresees && withData.contains(write) ? rows.foresee(write) : Optional.empty());
  }

  private void runSharing(List<List<Write>> stretches) throws SQLException {
    for (List<Write> stretch : stretches) {
      if (couldShare(stretch)) {
        sideEffects.writeAlone(() -> runInRounds(stretch), rows::rowsWritten);
      } else {
        runSingly(stretch);
      }
    }
  }

  /**
   * In place of {@link #run}: runs each write alone, and takes it back. No entity comes twice.
   *
   * @return the refusals, by entity
   */
  Map<String, SQLException> sift(Predicate<SQLException> isRefusal) throws SQLException {
    Map<String, SQLException> refusals = new HashMap<>();
    Savepoint untouched = connection.setSavepoint();
    for (Write write : passed()) {
      try {
        isJustRead = entity -> true;
        runTogether(List.of(write));
        Sql.flush(connection);
      } catch (SQLException failure) {
        if (!isRefusal.test(failure)) {
          throw failure;
        }
        refusals.put(write.getEntity(), failure);
      }
      try {
        connection.rollback(untouched);
      } catch (SQLException failure) {
        throw new Sieve.Torn(failure);
      }
    }
    return refusals;
  }

  /** Neighbours of which either all or none are sharable. */
  private List<List<Write>> stretches() {
    List<List<Write>> stretches = new ArrayList<>();
    for (int from = 0, until = 1; from < judged.size(); until++) {
      if (until == judged.size() || isSharable(judged.get(until)) != isSharable(judged.get(from))) {
        stretches.add(judged.subList(from, until));
        from = until;
      }
    }
    return stretches;
  }

  private boolean couldShare(List<Write> stretch) {
    return stretch.size() > 1 && isSharable(stretch.get(0));
  }

  private boolean isSharable(Write write) {
    return write.getEventsCount() == 0 && !refused.contains(write);
  }

  private void runInRounds(List<Write> writes) throws SQLException {
    for (List<Write> round : Rounds.of(writes)) {
      runTogether(round);
    }
  }

  private void runSingly(List<Write> writes) throws SQLException {
    for (Write write : writes) {
      runTogether(List.of(write));
      if (judged.size() > 1) {
        sideEffects.putSettingsBack();
      }
    }
  }

  private void runTogether(List<Write> writes) throws SQLException {
    requireUnchanged(writes);
    List<Write> passing = passedAmong(writes);
    advance(passing);
    runEvents(passing, Succession::isDeletion);
    write(writes);
    runEvents(passing, write -> !isDeletion(write));
  }

  private void requireUnchanged(List<Write> writes) throws SQLException {
    List<Write> unsure = writes.stream().filter(it -> !isJustRead.test(it.getEntity())).toList();
    rows.requireUnchanged(unsure);
    restores.requireUnchanged(unsure);
  }

  private void write(List<Write> writes) throws SQLException {
    List<Write> changing = writes.stream().filter(withData::contains).toList();
    if (!changing.isEmpty()) {
      rows.write(changing);
      isJustRead =
          putsOffReading
              ? entity -> false
              : changing.stream().map(Write::getEntity).collect(toSet())::contains;
    }
  }

  private void runEvents(List<Write> passing, Predicate<Write> isDue) throws SQLException {
    for (Write write : passing) {
      if (write.getEventsCount() > 0 && isDue.test(write)) {
        readBackBeforeEvents();
        events.run(connection, write);
        isJustRead = entity -> false;
      }
    }
  }

  /** An event could undo what a trigger has done to a part, and so hide that from a later read. */
  private void readBackBeforeEvents() throws SQLException {
    boolean mayHide = !sideEffects.countsWrites() && !takesRowsAsGiven;
    if (putsOffReading && (mayHide || rows.hasChildTables())) {
      rows.readBackTheRest();
    }
  }

  static boolean isDeletion(Write write) {
    return write.getValue().isEmpty() && write.getKind() != Write.Kind.TOKEN_ONLY;
  }

  static boolean deletesAfterEvents(Write write) {
    return isDeletion(write) && write.getEventsCount() > 0;
  }

  private List<Write> passedAmong(List<Write> writes) {
    return writes.stream().filter(it -> !refused.contains(it)).toList();
  }
}
