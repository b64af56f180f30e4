package io.fencepost.targets.jdbc.delivery;

import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import io.fencepost.targets.jdbc.Applied;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.EventStatements;
import io.fencepost.targets.jdbc.GiveUpTraces;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.ReadBudget;
import io.fencepost.targets.jdbc.RowChanges;
import io.fencepost.targets.jdbc.SideEffects;
import io.fencepost.targets.jdbc.StampTable;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.ties.TyingFields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * One transaction: hold the stamp, lock the fences and the rows, judge the writes, run them in
 * {@link Succession}, note what was applied, commit.
 *
 * <p>Each courier locks the existing rows in one order before it changes any. A first row has no
 * lock to take; the primary key lets one courier make it, and the other begins again.
 */
final class Attempt {
  /** How its writes stand to each other. */
  enum Manner {
    /** Those of different entities may change places, and share statements. */
    IN_ANY_ORDER,
    IN_ORDER,
    /** In order, and those of different entities may write the same rows. */
    TIED,
    /** In order, and with one commit whatever that runs, since a key refuses each of them alone. */
    AS_ONE
  }

  private static final Answer LEFT = Answer.newBuilder().setWaits(true).build();
  private static final Set<Verdict> BY_THE_ROW = Set.of(Verdict.ROW_CHANGED, Verdict.UNADOPTED);

  private final WriteStrategy strategy;
  private final EventStatements events;
  private final StampTable stamps;
  private final RepeatGuard repeatGuard;
  private final Atomicity atomicity;
  private final List<Write> writes;
  private final LockedTokens tokens;
  private final Manner manner;
  private List<Write> begun = List.of();
  private boolean inDoubt;
  private boolean isLean;
  private boolean isIndependent;
  private SideEffects sideEffects = SideEffects.ROW_BY_ROW;
  private Optional<Step> lastCheck = Optional.empty();
  private Optional<WaitWatch> watch = Optional.empty();
  private Optional<TyingFields> leavesTied = Optional.empty();
  private Optional<Predicate<SQLException>> siftsOut = Optional.empty();

  Attempt(
      WriteStrategy strategy,
      EventStatements events,
      StampTable stamps,
      RepeatGuard repeatGuard,
      Atomicity atomicity,
      List<Write> writes,
      Manner manner) {
    this.manner = manner;
    this.events = events;
    this.stamps = stamps;
    this.repeatGuard = repeatGuard;
    this.atomicity = atomicity;
    this.strategy = strategy;
    this.writes = writes;
    tokens = new LockedTokens(strategy, writes);
  }

  /** It runs after all that the department's code writes, and takes no round trip of its own. */
  void checkLast(Step check) {
    lastCheck = Optional.of(check);
  }

  /** It then commits only what that has no doubt about. */
  void watchWith(WaitWatch waits) {
    watch = Optional.of(waits);
  }

  /**
   * @param independent whether the operator has declared the department's code so
   */
  void beLean(boolean independent) {
    isLean = true;
    isIndependent = independent;
  }

  /**
   * It then applies only what is tied to nothing. Any other write that is no repeat gets no
   * verdict, and nor do its entity's later ones.
   */
  void leaveTied(TyingFields tying) {
    leavesTied = Optional.of(tying);
  }

  boolean isLean() {
    return isLean;
  }

  /** It then commits nothing, and ends as {@link Sieve.Sifted}. */
  void onlySift(Predicate<SQLException> isRefusal) {
    siftsOut = Optional.of(isRefusal);
  }

  /** After a failure the caller must roll back. Nothing that was still queued is sent then. */
  List<Answer> commit(Connection connection) throws SQLException {
    try {
      return run(connection);
    } catch (SQLException failure) {
      if (isLean && failure instanceof RejectedValue) {
        throw Lean.surprise(); // A row that is read back late may have been changed by an event.
      }
      boolean mayHaveMet = begun.size() > 1 && !inDoubt && sideEffects.mayBeLeftover(failure);
      throw mayHaveMet ? new Entangled(Entangled.By.COMMIT) : failure;
    } finally {
      Transactions.of(connection).abandon();
    }
  }

  private List<Answer> run(Connection connection) throws SQLException {
    atomicity.requireBeforeWriting(connection);
    if (isLean) {
      boolean hasEvents = writes.stream().anyMatch(it -> it.getEventsCount() > 0);
      Lean.of(connection).begin(/* singly= */ manner != Manner.IN_ANY_ORDER || hasEvents);
    }
    tokens.lookAhead(connection);
    List<StampTable.TokenTable> neverHadRows = stamps.holdFor(connection, writes);
    tokens.lock(connection);
    tokens.requireNonePassedOver(connection);
    RepeatGuard.Look repeats = repeatGuard.look(connection, tokens, stamps.keys(), writes);
    RowChanges rows = strategy.changes(connection, tokens, writes);
    Restores restores = new Restores(strategy, connection, writes);
    Map<String, Long> advanced = new HashMap<>();
    List<Answer> answers = new ArrayList<>(writes.size());
    sideEffects = strategy.fence().sideEffects(connection, events.writingBeside(strategy));
    Succession succession = new Succession(connection, tokens, rows, restores, events, sideEffects);
    Set<String> taken = tokens.takenByRivals(connection, rows.doubted());
    Set<Write> unlike =
        unlikeTheirRows(
            connection,
            writes.stream().filter(it -> FenceRule.seemsRepeated(it, tokenBefore(it))).toList());
    Set<Write> falseRepeats = Sets.difference(unlike, rows.onceApplied(unlike));
    Predicate<Write> isTied =
        leavesTied.isEmpty()
            ? write -> false
            : leavesTied.get().among(writes, rows, strategy, connection);
    Set<String> left = new HashSet<>();
    for (Write write : writes) {
      long held = advanced.getOrDefault(write.getEntity(), tokenBefore(write));
      boolean differs =
          FenceRule.seemsRepeated(write, held)
              ? falseRepeats.contains(write)
              : restores.differs(write);
      boolean isTaken = taken.contains(write.getEntity());
      Answer answer =
          FenceRule.judge(write, held, !isTaken && rows.hasRow(write.getEntity()), differs);
      if (answer.getVerdict() == Verdict.APPLIED && !isTaken) {
        answer = restores.refusal(write, held).or(() -> rows.refusal(write, held)).orElse(answer);
      }
      if (answer.getVerdict() == Verdict.APPLIED) {
        answer = repeats.refusal(write, held).orElse(answer);
      }
      if (leavesTied.isPresent()
          && answer.getVerdict() != Verdict.STALE
          && (answer.getVerdict() != Verdict.APPLIED
              || left.contains(write.getEntity())
              || isTied.test(write))) {
        left.add(write.getEntity());
        answer = LEFT;
      }
      answers.add(withDataToken(answer, write));
      if (answer.getVerdict() == Verdict.APPLIED) {
        advanced.put(write.getEntity(), write.getToken());
        // A resync may find that another has given the entity a token, and so a row.
        Write passing =
            write.getFirst() && held > 0 ? write.toBuilder().clearFirst().build() : write;
        boolean isNeeded = restores.pass(write, held) || tokens.areWithValues();
        isNeeded &= !repeats.hasArrived(write);
        succession.addPassed(passing, isNeeded && write.getKind() != Write.Kind.TOKEN_ONLY);
      } else if (BY_THE_ROW.contains(answer.getVerdict())) {
        succession.addRefused(write);
      }
    }
    if (!succession.passed().isEmpty()) {
      repeatGuard.predecessors().require(connection);
    }
    Map<Long, Integer> copies = repeats.copiesOf(succession.passed());
    atomicity.requireRepeatable(connection, succession.passed());
    if (atomicity.versionsByTransaction() && mayWriteRowTwice(succession.passed())) {
      throw new Entangled(Entangled.By.VERSION);
    }
    begun = succession.passed();
    if (watch.isPresent() && !begun.isEmpty()) {
      watch.get().begin(connection);
    }
    if (siftsOut.isPresent()) {
      throw new Sieve.Sifted(succession.sift(siftsOut.get()));
    }
    List<Write> passed = succession.passed();
    if (!passed.isEmpty()) {
      atomicity.markTransaction(connection);
    }
    write(succession, rows);
    if (!passed.isEmpty()) {
      anticipateCommit(connection, rows);
      if (!atomicity.hasEndedUnseen(connection)) {
        rows.requireNoneChangedMeanwhile();
      } else if (!showsNoRollback(connection)) {
        throw new SQLException(
            "The transaction was rolled back, as in a deadlock, and a handler hid that.", "40001");
      }
    }
    tokens.note(connection, rows.finish(passed));
    events.finish(connection);
    restores.requireRepaired();
    stamps.noteRows(connection, neverHadRows);
    GiveUpTraces.explain(connection, stamps.keys(), writes, answers);
    LostRuns lostRuns = new LostRuns(connection, stamps.keys());
    lostRuns.explain(writes, answers);
    Map<Long, Integer> digits = new HashMap<>(copies);
    digits.putAll(lostRuns.leftBy(passed));
    stamps.keys().note(connection, passed, digits, repeats.slotsOfCopies());
    if (passed.isEmpty()) {
      strategy.fence().syncAtCommit(connection);
    } else {
      atomicity.requireBeforeCommit(connection);
    }
    Sql.flush(connection);
    if (watch.isPresent()) {
      watch.get().requireNoDoubt();
    }
    if (!passed.isEmpty()) {
      atomicity.requireNoneSwallowed(connection);
    }
    inDoubt = !passed.isEmpty();
    repeatGuard.unanswered().committing(begun);
    strategy.fence().commit(connection);
    repeatGuard.unanswered().answered(begun);
    repeatGuard.predecessors().committed(begun);
    inDoubt = false;
    return answers;
  }

  /**
   * A procedure's own COMMIT ends the transaction too, and what has followed that must not be
   * dropped. The tokens tell the two apart, if each was advanced before its update's code ran. A
   * token is only ever advanced from the one before it in the same table, so none hides a loss.
   */
  private boolean showsNoRollback(Connection connection) throws SQLException {
    return begun.stream().allMatch(this::hasTokenBeforeCode) && tokens.areAsAdvanced(connection);
  }

  private boolean hasTokenBeforeCode(Write write) {
    return write.getToken() > tokenBefore(write)
        && !(tokens.areWithValues() && Succession.deletesAfterEvents(write));
  }

  /** A table that keeps its history must not see two updates of one row in one transaction. */
  private void write(Succession succession, RowChanges rows) throws SQLException {
    Sql.Action writing = () -> succession.run(manner == Manner.IN_ANY_ORDER, isIndependent);
    List<Write> passed = succession.passed();
    if (!mayWriteRowTwice(passed) || manner == Manner.AS_ONE) {
      writing.run();
    } else if (rows.table().isPresent() && !hasEntityTwice(passed)) {
      sideEffects.writeOnce(rows.table().get(), writing, rows::rowsWritten);
    } else {
      writing.run();
      sideEffects.requireNoVersioning();
    }
  }

  private boolean mayWriteRowTwice(List<Write> passed) {
    return manner == Manner.TIED ? passed.size() > 1 : hasEntityTwice(passed);
  }

  private static boolean hasEntityTwice(List<Write> passed) {
    return passed.stream().map(Write::getEntity).distinct().count() < passed.size();
  }

  /** The writes whose statements may have been sent. */
  List<Write> begun() {
    return begun;
  }

  /** Whether it failed in its commit, and so may have taken effect. */
  boolean isInDoubt() {
    return inDoubt;
  }

  /** After a failure: whether a row that was missing is there now. */
  boolean lostRace(Connection connection) throws SQLException {
    return tokens.lostRace(connection);
  }

  long tokenBefore(Write write) {
    return tokens.of(write.getEntity());
  }

  private Answer withDataToken(Answer answer, Write write) {
    Applied applied =
        answer.getVerdict() == Verdict.STALE && write.getMayBeRepeat()
            ? tokens.applied(write.getEntity())
            : null;
    return applied == null || applied.token() != answer.getToken()
        ? answer
        : answer.toBuilder().setDataToken(applied.dataToken()).build();
  }

  private void anticipateCommit(Connection connection, RowChanges rows) throws SQLException {
    lastCheck.ifPresent(check -> Sql.queue(connection, check));
    boolean isWorkLeft = sideEffects.awaitCommit();
    if (isWorkLeft) {
      if (writes.size() > 1 && manner != Manner.AS_ONE) {
        throw new Entangled(Entangled.By.COMMIT);
      }
      sideEffects.runDeferredTriggers();
    }
    sideEffects.putSettingsBackIfAllowed();
    if (isWorkLeft) {
      rows.readBackAgain();
      lastCheck.ifPresent(check -> Sql.queue(connection, check));
    }
    boolean hasLockedAll = writes.stream().noneMatch(it -> it.getKind() == Write.Kind.TOKEN_ONLY);
    sideEffects.requireNoRowsHidden(hasLockedAll ? rows.table().orElse("") : "");
  }

  private Set<Write> unlikeTheirRows(Connection connection, List<Write> some) throws SQLException {
    if (some.isEmpty()) {
      return Set.of();
    }
    try {
      List<HeldRow> rows =
          strategy.read(
              connection, Lists.transform(some, Write::getEntity), /* withValues= */ true);
      Set<Write> unlike = new HashSet<>();
      List<String> missing = new ArrayList<>();
      for (int i = 0; i < some.size(); i++) {
        HeldRow row = rows.get(i);
        if (row.hasValue() && strategy.contradicts(some.get(i).getValue(), row.getValue())) {
          unlike.add(some.get(i));
          if (row.getValue().isEmpty()) {
            missing.add(row.getEntity());
          }
        }
      }
      if (!missing.isEmpty()) {
        // A row that is missing, but was never deleted, lies in a table that was mapped before.
        Set<String> neverDeleted = Set.copyOf(strategy.neverDeleted(connection, missing));
        unlike.removeIf(write -> neverDeleted.contains(write.getEntity()));
      }
      return unlike;
    } catch (ReadBudget.Exceeded tooMany) {
      if (some.size() == 1) {
        return Set.copyOf(some); // Several large rows have its key.
      }
      int half = some.size() / 2;
      return Sets.union(
          unlikeTheirRows(connection, some.subList(0, half)),
          unlikeTheirRows(connection, some.subList(half, some.size())));
    }
  }
}
