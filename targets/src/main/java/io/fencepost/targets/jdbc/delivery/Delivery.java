package io.fencepost.targets.jdbc.delivery;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import com.google.common.math.IntMath;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Write;
import io.fencepost.targets.NotStamped;
import io.fencepost.targets.jdbc.Alterations;
import io.fencepost.targets.jdbc.Atomicity;
import io.fencepost.targets.jdbc.Dialect;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.EventStatements;
import io.fencepost.targets.jdbc.FailureKind;
import io.fencepost.targets.jdbc.Lean;
import io.fencepost.targets.jdbc.Probes;
import io.fencepost.targets.jdbc.StampTable;
import io.fencepost.targets.jdbc.UnansweredWrites;
import io.fencepost.targets.jdbc.WriteStrategy;
import io.fencepost.targets.jdbc.session.DatabaseCalls;
import io.fencepost.targets.jdbc.ties.KeyCatalogue;
import io.fencepost.targets.jdbc.ties.KnownTies;
import io.fencepost.targets.jdbc.ties.Ties;
import io.fencepost.targets.jdbc.ties.TyingFields;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.math.RoundingMode;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Answers one batch, in one transaction if all goes well. If that fails for a reason that lies with
 * some of its writes, each half is tried in a transaction of its own, until those writes stand
 * alone. Many such go through the {@link Sieve}. A failure that looks like an outage makes {@link
 * Suspects} of them instead. Writes that a key refuses get {@link SecondTries}, and those that are
 * {@link Entangled} are run further apart. Those that a {@link WaitWatch} doubts get {@link
 * Probes}.
 *
 * <p>A batch in the order of commits takes effect in that order. A write that is locked or failing
 * keeps its {@link Precedence}, until it passes or is refused. One of {@link Lanes} applies only
 * what is tied to nothing.
 */
public final class Delivery {
  /** Well within MariaDB's and MySQL's default packet. */
  private static final int FULL_BYTES = 2 << 20;

  /** So often may the ties be searched anew with no commit in between. Then the call fails. */
  private static final int MOST_SEARCHES = 10;

  /** After this long, what is settled is reported, or a slow batch might fail for ever. */
  private static final long PATIENCE_NANOS =
      TimeUnit.SECONDS.toNanos(DatabaseCalls.DEADLINE_SECONDS) / 2;

  /** Live updates may be waiting for the same connection, or for one of the same entities. */
  private static final long BACKLOG_NANOS = TimeUnit.SECONDS.toNanos(2);

  /** Nothing that is known to be slow is begun, if it would end later than this. */
  private static final long LATEST_END_NANOS = PATIENCE_NANOS * 9 / 5;

  /** Each division of a piece that raised doubt may cost a whole wait, so there must be few. */
  private static final int PARTS_OF_DOUBTED = 8;

  private static final String OUTLASTS_WAIT =
      "It took as long as a wait for a lock, so a procedure or trigger may have met one.";

  private static final long LOCK_WAIT_NANOS = TimeUnit.SECONDS.toNanos(Dialect.LOCK_WAIT_SECONDS);
  private static final long LOCK_POLL_NANOS = 20_000_000;

  private static final long CONFLICT_PAUSE_NANOS = 4_000_000;

  /** A conflict that comes this often in a row is no accident. */
  private static final int MAX_CONFLICTS = 20;

  private static final int CONFLICTS_OF_A_HALF = 5;

  /**
   * If this many entities fail and none passes, they all may be waiting for one and the same row.
   */
  private static final int MAX_FAILURES_IN_A_ROW = 256;

  private static final int MAX_FAILED_REHEARSALS = 4;

  /**
   * What all the deliveries to one database have in common.
   *
   * @param words describes a failure without quoting data
   */
  public record Shared(
      Dialect dialect,
      WriteStrategy strategy,
      EventStatements events,
      Atomicity atomicity,
      StampTable stamps,
      BatchSizer batchSizer,
      Suspects suspects,
      LockWaits lockWaits,
      Sieve.Memory sifting,
      Lean.Memory lean,
      KnownTies ties,
      UnansweredWrites unanswered,
      Function<Throwable, String> words) {
    /**
     * A transaction with this write would have to be halved again and again to find it once more.
     */
    public boolean isTroubled(Write write) {
      return lockWaits.wasLocked(write) || suspects.isSuspect(write);
    }

    Attempt attempt(
        List<Write> writes, RepeatGuard repeats, Attempt.Manner manner, boolean isRehearsal) {
      Atomicity commits = isRehearsal ? new Rehearsal(atomicity) : atomicity;
      return new Attempt(strategy, events, stamps, repeats, commits, writes, manner);
    }
  }

  private final Shared shared;
  private final RepeatGuard repeats;
  private final Dialect dialect;
  private final List<Write> batch;
  private final BooleanSupplier mayLead;
  private final BatchAnswers answers;
  private final ArrayDeque<Suspects.Turn> turns;

  /** What is left of the first turn. A piece lists places in the batch. */
  private final ArrayDeque<List<Integer>> pieces = new ArrayDeque<>();

  /** The writes that have thrown an unchecked exception while they stood alone. */
  private final Set<Integer> threwOnce = new HashSet<>();

  /** Likewise those that the server has refused. A handler may have reworded a deadlock so. */
  private final Set<Integer> refusedOnce = new HashSet<>();

  private final SecondTries secondTries;
  private final Precedence precedence;
  private final Sieve sieve;
  private final Probes probes;
  private final boolean inOrder;
  private final Optional<TyingFields> lane;

  /** Those by which its batch was divided. It stops if they prove to be others. */
  private final Optional<Ties> reliedOn;

  /** Null until the first connection. */
  private volatile @Nullable Ties ties;

  /** Whether a write of a batch in order is stuck for what may be an outage. */
  private boolean mayBeOutage;

  /** Whether it has gone on to rehearse the writes that wait for that one, to find out. */
  private boolean isRehearsing;

  private boolean othersPass;

  /**
   * The place of the write that is being tried, if running out of time would be proof against it.
   */
  private volatile int onLastTry = -1;

  private List<Answer> withdrawn = List.of();
  private final long startNanos = System.nanoTime();
  private boolean waitsForLocks;
  private long waitedNanos;
  private boolean mayShareStatements = true;
  private boolean wasSurprised;
  private boolean hasRenewedTies;
  private boolean hasMetLock;
  private boolean hasCommitted;
  private int conflicts;
  private int searchesSinceCommit;
  private int failuresInARow;

  public Delivery(
      Shared shared,
      RepeatGuard repeats,
      List<Write> batch,
      BooleanSupplier mayLead,
      Lanes.Role role) {
    this.shared = shared;
    lane = role.lane();
    reliedOn = role.ties();
    ties = reliedOn.orElse(null);
    othersPass = role.othersPass();
    this.repeats = repeats;
    this.batch = batch;
    this.mayLead = mayLead;
    dialect = shared.dialect();
    answers = new BatchAnswers(batch);
    secondTries = new SecondTries(batch, answers);
    sieve = new Sieve(shared.sifting(), batch);
    precedence = new Precedence(shared, batch);
    inOrder = batch.get(0).getCommittedUs() != 0 || precedence.isOutOfTurn();
    turns = new ArrayDeque<>(shared.suspects().turnsFor(batch, inOrder, this::noteFailed));
    if (inOrder) {
      holdThoseThatRest();
    }
    waitsForLocks = shared.lockWaits().shouldWait();
    probes = new Probes(shared.lockWaits().shouldProbe());
    beginTurn();
  }

  /** Run again after a failure, it goes on from the transaction that failed. */
  public List<Answer> run(Connection connection) throws SQLException {
    shared.strategy().requireUsable();
    requireLastApplied(connection);
    if (ties == null) {
      ties = shared.ties().forBatch(connection, batch.size());
    }
    if (!lacksOrder()) {
      askStandInIfAlone(connection);
    }
    while (!turns.isEmpty()) {
      while (!pieces.isEmpty() && !shouldReport()) {
        if (!mayLead.getAsBoolean()) {
          throw new SQLException("The shard's leader is out of touch with its majority.");
        }
        settleNext(connection);
      }
      if (answers.needSync()) {
        shared.strategy().fence().syncAtCommit(connection);
        shared.strategy().fence().commit(connection);
        answers.synced();
      }
      turns.removeFirst();
      if (turns.isEmpty() && !shouldReport()) {
        furtherTurn(ties).ifPresent(turns::add);
      }
      beginTurn();
    }
    // A courier heeds no verdict beside this. So if there are some, its next batch is told.
    List<Answer> given = keepingPlaces(answers.all());
    if (lacksOrder()
        && given.stream().allMatch(it -> it.getVerdict() == Answer.Verdict.VERDICT_UNSPECIFIED)) {
      return withFirst(given, first -> first.setNeedsOrder(true));
    }
    if (!inOrder) {
      return given;
    }
    boolean isWell = !mayBeOutage || othersPass || precedence.isOutOfTurn();
    List<Answer> all = isWell ? precedence.mark(given) : given;
    return ties.needOrder() ? all : withFirst(all, first -> first.setUntied(true));
  }

  /** A courier lets others pass a write that has failed. A retry's has been passed already. */
  private List<Answer> keepingPlaces(List<Answer> given) {
    boolean mayBeTied = ties == null || ties.needOrder();
    return mayBeTied && (inOrder || batch.get(0).getCouldBeOrdered())
        ? Precedence.withoutFailures(given)
        : given;
  }

  private void noteFailed(int place, String words) {
    answers.failed(place, words);
    if (inOrder) {
      precedence.noteStuck(place);
    }
  }

  /** Whether the courier has yet to learn that these writes must come in order. */
  private boolean lacksOrder() {
    return requireNonNull(ties).needOrder()
        && batch.get(0).getCouldBeOrdered()
        && !(precedence.isOutOfTurn() && shared.ties().tyingFields(ties).isPresent());
  }

  private void holdThoseThatRest() {
    Set<Integer> inTurns = new HashSet<>();
    turns.forEach(turn -> inTurns.addAll(turn.places()));
    for (int place : answers.stillOpen(IntStream.range(0, batch.size()).boxed().toList())) {
      if (!inTurns.contains(place)) {
        hold(place, shared.suspects().wordsOf(batch.get(place)));
        mayBeOutage = true;
      }
    }
  }

  private void hold(int place, String words) {
    answers.leftOpen(List.of(place), words);
    precedence.noteStuck(place);
  }

  /** It runs no events. Where order matters, several entities that all fail are an outage. */
  private void askStandInIfAlone(Connection connection) throws SQLException {
    if (shared.suspects().wantStandIn(batch)
        && batch.stream().allMatch(write -> write.getEventsCount() == 0)
        && (!inOrder || batch.stream().map(Write::getEntity).distinct().count() == 1)
        && new StandIn(shared, repeats).passesFor(batch, connection)) {
      shared.suspects().othersPass(/* waited= */ false);
      othersPass = true;
    }
  }

  private Optional<Suspects.Turn> furtherTurn(Ties known) {
    if (!precedence.holdsAny()) {
      return secondTries.next(shared.ties().deferral().mayHelp(known));
    }
    if (!mayBeOutage || isRehearsing || precedence.isOutOfTurn()) {
      return Optional.empty();
    }
    List<Integer> waiting = new ArrayList<>(precedence.firstsThatWait());
    if (waiting.isEmpty() && othersPass) {
      shared.suspects().othersPass(/* waited= */ false);
    }
    waiting.sort(Comparator.comparing(it -> shared.suspects().hasFailedAlone(batch.get(it))));
    isRehearsing = true;
    othersPass &= waiting.isEmpty();
    failuresInARow = 0;
    return Optional.of(new Suspects.Turn(waiting, false, Suspects.Split.ONE_BY_ONE));
  }

  /**
   * A new connection may lead to a standby that lacks it. The courier takes a batch's last write as
   * a witness for those before it, so the batch must end there.
   */
  private void requireLastApplied(Connection connection) throws SQLException {
    Write last = answers.lastApplied();
    if (last == null) {
      return;
    }
    HeldRow held =
        shared
            .strategy()
            .read(connection, List.of(last.getEntity()), /* withValues= */ false)
            .get(0);
    connection.rollback();
    if (held.getToken() < last.getToken()) {
      throw new SQLException("The database lacks an update that it has just committed.");
    }
  }

  private static List<Answer> withFirst(List<Answer> all, UnaryOperator<Answer.Builder> change) {
    List<Answer> changed = new ArrayList<>(all);
    changed.set(0, change.apply(all.get(0).toBuilder()).build());
    return changed;
  }

  /** What was settled before the call failed, if anything was. Any thread may ask. */
  public Optional<List<Answer>> salvage(String why) {
    shared.ties().forget();
    int proven = onLastTry;
    if (proven >= 0) {
      answers.failed(proven, why);
    }
    return answers.salvage(why).map(this::keepingPlaces);
  }

  private void beginTurn() {
    pieces.clear();
    sieve.beginTurn();
    if (!turns.isEmpty()) {
      pieces.add(turns.getFirst().places());
    }
  }

  private void settleNext(Connection connection) throws SQLException {
    List<Integer> piece = nextPiece(connection);
    List<Integer> toSift = mayChangePlaces() ? sieve.take(piece) : List.of();
    if (!toSift.isEmpty()) {
      Set<Integer> taken = Set.copyOf(toSift);
      pieces.addFirst(piece.stream().filter(place -> !taken.contains(place)).toList());
      settle(connection, toSift, /* onlySifts= */ true);
    } else if (!piece.isEmpty()) {
      settle(connection, piece, /* onlySifts= */ false);
    }
  }

  private void settle(Connection connection, List<Integer> piece, boolean onlySifts)
      throws SQLException {
    List<Write> writes = writesOf(piece);
    Attempt attempt = shared.attempt(writes, repeats, manner(), isRehearsing);
    shared.ties().backstop().check(requireNonNull(ties)).ifPresent(attempt::checkLast);
    lane.ifPresent(attempt::leaveTied);
    if (onlySifts) {
      attempt.onlySift(this::isRefusal);
    } else if (piece.size() > 1 && !wasSurprised && shared.lean().isWorthTrying()) {
      attempt.beLean(shared.ties().isCodeDeclared());
    }
    if (piece.size() == 1
        && !isRehearsing
        && shared.suspects().isOnLastTry(writes.get(0), inOrder)) {
      onLastTry = piece.get(0);
    }
    WaitWatch watch = watchFor(piece, onlySifts);
    if (!isRehearsing) {
      attempt.watchWith(watch);
    }
    long sentNanos = System.nanoTime();
    try {
      Restores.isolate(connection, dialect, shared.strategy(), writes);
      if (!waitsForLocks) {
        dialect.waitForLocks(connection, 0);
      }
      withdrawn = answers.withdraw(piece);
      boolean areAsOne = manner() == Attempt.Manner.AS_ONE;
      shared.ties().deferral().begin(connection, requireNonNull(ties), areAsOne);
      List<Answer> given = shared.batchSizer().time(piece.size(), attempt::commit, connection);
      if (isRehearsing) {
        return; // It wrote nothing, and so shows nothing.
      }
      answers.committed(
          piece,
          Streams.zip(writes.stream(), given.stream(), shared.unanswered()::explain).toList());
      if (inOrder) {
        shared.suspects().forget(writes);
        othersPass |= mayBeOutage && !attempt.begun().isEmpty();
      } else if (lane.isEmpty() || !attempt.begun().isEmpty()) {
        shared.suspects().acquit(writes);
      }
      shared.lockWaits().committed(watch.longestNanos());
      if (attempt.isLean()) {
        shared.lean().committed();
      }
      sieve.noteCommitted(attempt.begun().size());
      hasCommitted = true;
      searchesSinceCommit = 0;
      failuresInARow = 0;
      conflicts = 0;
    } catch (NotStamped notAboutTheWrites) {
      pieces.addFirst(piece);
      throw notAboutTheWrites;
    } catch (SQLException failure) {
      recover(connection, piece, attempt, watch, failure, System.nanoTime() - sentNanos);
    } catch (OutOfMemoryError notAboutTheWrites) {
      throw notAboutTheWrites;
    } catch (RuntimeException | Error thrown) {
      recoverFromUnchecked(piece, attempt, thrown);
    } finally {
      watch.end();
      onLastTry = -1;
      if (attempt.isInDoubt()) {
        answers.mayHaveCommitted(piece);
        shared.unanswered().add(attempt.begun());
      }
    }
  }

  private WaitWatch watchFor(List<Integer> piece, boolean onlySifts) {
    boolean isProbe =
        !onlySifts
            && turns.getFirst().split() != Suspects.Split.NEVER
            && probes.isDue(piece, !waitsForLocks);
    int waits = piece.size() == 1 ? shared.lockWaits().waitsOfOneWrite() : 1;
    return new WaitWatch(dialect, shared.lockWaits(), waitsForLocks ? 1 : 0, isProbe ? 0 : waits);
  }

  private Attempt.Manner manner() {
    if (turns.getFirst().split() == Suspects.Split.NEVER) {
      return Attempt.Manner.AS_ONE;
    }
    if (mayBeTied()) {
      return Attempt.Manner.TIED;
    }
    return mayShareStatements && mayChangePlaces()
        ? Attempt.Manner.IN_ANY_ORDER
        : Attempt.Manner.IN_ORDER;
  }

  private boolean mayChangePlaces() {
    return !inOrder && !mayBeTied() && turns.getFirst().split() != Suspects.Split.NEVER;
  }

  private boolean mayBeTied() {
    return requireNonNull(ties).needOrder() && lane.isEmpty();
  }

  /** As much as one transaction may take, without the entities that can go no further. */
  private List<Integer> nextPiece(Connection connection) throws SQLException {
    List<Integer> open = answers.stillOpen(pieces.getFirst());
    if (!isRehearsing) {
      open = precedence.free(open, requireNonNull(ties), connection);
    }
    pieces.removeFirst();
    if (isRehearsing && othersPass) {
      // The others that fail are still looked for, so that they need not wait one after another.
      open =
          open.stream()
              .dropWhile(it -> shared.suspects().hasPassedRehearsal(batch.get(it)))
              .toList();
    }
    int most =
        switch (turns.getFirst().split()) {
          case AS_NEEDED -> Math.min(apartFromLocked(open), shared.batchSizer().writes());
          case ONE_BY_ONE -> Math.min(open.size(), 1);
          case NEVER -> open.size();
        };
    int until = 0;
    for (long bytes = 0; until < most && bytes < FULL_BYTES; until++) {
      bytes += bytesOf(batch.get(open.get(until)));
    }
    if (until < open.size()) {
      pieces.addFirst(open.subList(until, open.size()));
    }
    return open.subList(0, until);
  }

  /**
   * How many of them may share a transaction. One that has been waited for in vain goes alone, and
   * is not waited for again, since all later batches would wait too.
   */
  private int apartFromLocked(List<Integer> open) {
    int locked =
        inOrder ? Iterables.indexOf(open, it -> shared.lockWaits().wasLocked(batch.get(it))) : -1;
    waitsForLocks &= locked != 0;
    return locked < 0 ? open.size() : Math.max(1, locked);
  }

  private static long bytesOf(Write write) {
    return write.getValue().size()
        + write.getEventsList().stream().mapToLong(QueuedEvent::getSerializedSize).sum();
  }

  private void recover(
      Connection connection,
      List<Integer> piece,
      Attempt attempt,
      WaitWatch watch,
      SQLException failure,
      long nanos)
      throws SQLException {
    FailureKind trouble = troubleOf(failure);
    if (trouble != FailureKind.LOST_CONNECTION && shared.atomicity().hasLeftEffects(connection)) {
      rejectAsHalfDone(piece, attempt);
      return;
    }
    // In a deadlock the server rolls back by itself, and does not say what it had to leave.
    if (trouble == FailureKind.LOST_CONNECTION
        || trouble == FailureKind.CONFLICT
        || attempt.isInDoubt()
        || connection.isClosed()) {
      shared.atomicity().interrupted(attempt.begun());
    }
    if (failure instanceof Entangled entangled) {
      disentangle(piece, entangled.by());
      connection.rollback();
      return;
    }
    boolean isVerdict =
        failure instanceof WaitWatch.Doubted
            || failure instanceof Sieve.Sifted
            || isRefusal(failure) && piece.size() == 1;
    if (isVerdict && watch.hasDoubt()) {
      recoverFromDoubt(connection, piece, watch, nanos);
      return;
    }
    if (failure instanceof Sieve.Sifted sifted) {
      takeOutRefused(connection, piece, attempt, sifted.refusals());
      return;
    }
    if (failure instanceof Sieve.Torn && trouble != FailureKind.LOST_CONNECTION) {
      pieces.addFirst(piece);
      connection.rollback();
      sieve.noteTorn();
      return;
    }
    if (putsTiesInDoubt(failure)) {
      pieces.addFirst(piece);
      renewTies(connection, unforeseenBy(failure));
      return;
    }
    if (failure instanceof Rehearsal.Passed
        || isRehearsing && (isRefusal(failure) || trouble == FailureKind.LOCK_TIMEOUT)) {
      connection.rollback();
      // A key may refuse it just because it is early, which shows a database that works.
      if (failure instanceof Rehearsal.Passed || shared.ties().noteIfConflict(failure)) {
        shared.suspects().passedRehearsal(batch.get(piece.get(0)));
        othersPass = true;
      }
      return;
    }
    if (Set.of(FailureKind.OUTAGE, FailureKind.LOST_CONNECTION, FailureKind.MISSING_TABLE)
        .contains(trouble)) {
      if (inOrder && attempt.isInDoubt()) {
        // No rehearsal could tell whether another write's commit would fail too.
        pieces.addFirst(piece);
        throw failure;
      }
      try {
        suspect(piece, failure);
      } finally {
        if (attempt.isInDoubt()) {
          shared.suspects().failedInCommit();
        }
      }
      throw new DatabaseCalls.Reconnect();
    }
    try {
      connection.rollback();
      switch (trouble) {
        case LOCK_TIMEOUT -> recoverFromLock(connection, piece, watch, failure, nanos);
        case CONFLICT -> recoverFromConflict(piece, failure);
        default -> {
          if (trouble == FailureKind.DUPLICATE && attempt.lostRace(connection)) {
            pieces.addFirst(piece);
          } else if (turns.getFirst().split() == Suspects.Split.NEVER) {
            abandonGroup(piece);
          } else if (piece.size() == 1 && mayBeAccident(piece.get(0), failure)) {
            pieces.addFirst(piece);
          } else if (piece.size() == 1) {
            refuse(connection, piece.get(0), attempt, failure);
          } else {
            divide(piece, piece.size() / 2);
          }
        }
      }
    } catch (SQLException another) {
      if (another != failure) {
        pieces.addFirst(piece);
      }
      throw another;
    }
  }

  private boolean mayBeAccident(int place, SQLException refusal) {
    return !(refusal instanceof RejectedValue) && refusedOnce.add(place);
  }

  private FailureKind troubleOf(SQLException failure) {
    return failure instanceof RejectedValue ? FailureKind.REJECTION : dialect.troubleOf(failure);
  }

  private boolean isRefusal(SQLException failure) {
    return Set.of(FailureKind.REJECTION, FailureKind.DUPLICATE).contains(troubleOf(failure));
  }

  /** A new key or trigger may refuse a valid write, just because that has come out of order. */
  private boolean putsTiesInDoubt(SQLException failure) {
    return !unforeseenBy(failure).isEmpty() || isRefusal(failure) && mayHaveOldTies();
  }

  private boolean mayHaveOldTies() {
    return (batch.get(0).getCouldBeOrdered() || reliedOn.isPresent()) && !hasRenewedTies;
  }

  private Map<KeyCatalogue.Name, String> unforeseenBy(SQLException failure) {
    return shared.ties().backstop().unforeseenBy(requireNonNull(ties), failure);
  }

  private void renewTies(Connection connection, Map<KeyCatalogue.Name, String> unforeseen)
      throws SQLException {
    connection.rollback();
    ties = shared.ties().renew(connection, unforeseen);
    hasRenewedTies = true;
    precedence.forgetTies();
    if (++searchesSinceCommit > MOST_SEARCHES) {
      throw new SQLException(
          "The tables that an update writes, or their keys and triggers, keep changing.");
    }
  }

  /** The others are then run in earnest. So is any whose refusal may not be its own fault. */
  private void takeOutRefused(
      Connection connection,
      List<Integer> piece,
      Attempt attempt,
      Map<String, SQLException> refusals)
      throws SQLException {
    List<Integer> left = new ArrayList<>(piece);
    pieces.addFirst(left);
    sieve.noteSifted(piece.size(), refusals.size());
    connection.rollback();
    boolean lostRace = attempt.lostRace(connection);
    connection.rollback();
    if (!refusals.isEmpty() && mayHaveOldTies()) {
      renewTies(connection, Map.of());
    }
    if (lostRace || !mayChangePlaces() || hasOtherTies()) {
      return;
    }
    for (Integer place : piece) {
      SQLException refusal = refusals.get(batch.get(place).getEntity());
      if (refusal != null && unforeseenBy(refusal).isEmpty()) {
        refuse(connection, place, attempt, refusal);
        left.remove(place);
      }
    }
  }

  private void refuse(Connection connection, int place, Attempt attempt, SQLException refusal)
      throws SQLException {
    Write write = batch.get(place);
    sieve.noteRefused();
    if (shared.ties().noteIfConflict(refusal)) {
      shared.suspects().forget(List.of(write));
      answers.conflicted(place, attempt.tokenBefore(write), wordsOfRejection(refusal));
      shared.ties().deferral().noteConflict(connection, refusal);
    } else if (!Alterations.mayMend(connection, shared.strategy(), write, refusal)) {
      reject(List.of(place), attempt, wordsOfRejection(refusal));
    } else {
      tryLater(place, Alterations.AWAITED);
    }
  }

  private void disentangle(List<Integer> piece, Entangled.By cause) {
    if (turns.getFirst().split() == Suspects.Split.NEVER && cause != Entangled.By.SURPRISE) {
      abandonGroup(piece);
      return;
    }
    boolean isTied = cause == Entangled.By.VERSION && manner() == Attempt.Manner.TIED;
    switch (isTied ? Entangled.By.COMMIT : cause) {
      case STATEMENT -> {
        mayShareStatements = false;
        pieces.addFirst(piece);
      }
      case SURPRISE -> {
        wasSurprised = true;
        shared.lean().surprised();
        answers.putBack(piece, withdrawn);
        pieces.addFirst(piece);
      }
      case ROW -> divide(piece, piece.size() / 2);
      case VERSION -> divideAtRepeats(piece);
      case COMMIT -> Lists.reverse(piece).forEach(place -> pieces.addFirst(List.of(place)));
    }
  }

  private void divideAtRepeats(List<Integer> piece) {
    Set<String> seen = new HashSet<>();
    int until = piece.size();
    for (int i = until - 1; i >= 0; i--) {
      String entity = batch.get(piece.get(i)).getEntity();
      if (!seen.add(entity)) {
        pieces.addFirst(piece.subList(i + 1, until));
        until = i + 1;
        seen.retainAll(Set.of(entity));
      }
    }
    pieces.addFirst(piece.subList(0, until));
  }

  private void abandonGroup(List<Integer> piece) {
    answers.putBack(piece, withdrawn);
    pieces.clear();
  }

  /** One time-out is all that a batch waits. It finds its locked rows without waiting again. */
  private void recoverFromLock(
      Connection connection, List<Integer> piece, WaitWatch watch, SQLException failure, long nanos)
      throws SQLException {
    if (!hasMetLock || waitsForLocks) {
      shared.stamps().endStalledTransactions(connection);
    }
    hasMetLock = true;
    if (dialect.isTableLocked(connection, failure, nanos)
        && !shared.ties().hasQueueForRow(connection, requireNonNull(ties))) {
      if (watch.hasBegun() && !watch.isProbe() && probes.askWhetherTableIsLocked(piece)) {
        waitedNanos += nanos;
        pieces.addFirst(piece);
        return;
      }
      waitsForLocks = true;
      if (!inOrder && (isLate() || turns.getFirst().isSuspect())) {
        suspect(piece, failure);
        return;
      }
      pieces.addFirst(piece);
      if (isLate()) {
        throw failure;
      }
      return;
    }
    if (waitsForLocks && waitedNanos + nanos < LOCK_WAIT_NANOS) {
      // The server has not waited, so that is made up for here.
      LockSupport.parkNanos(LOCK_POLL_NANOS);
      waitedNanos += nanos + LOCK_POLL_NANOS;
      pieces.addFirst(piece);
      return;
    }
    stopWaiting(piece, watch);
    if (piece.size() == 1) {
      String words = shared.words().apply(failure);
      shared.lockWaits().noteLocked(batch.get(piece.get(0)));
      tryLater(piece.get(0), inOrder ? "A row that it needs is locked: " + words : words);
    } else {
      // An entity's first write is nearly always the one that meets its locked row.
      divide(piece, 1);
    }
  }

  private void stopWaiting(List<Integer> piece, WaitWatch watch) {
    if (waitsForLocks) {
      shared.lockWaits().timedOut();
      waitsForLocks = false;
    }
    if (watch.hasBegun()) {
      shared.lockWaits().metLockBehindCode();
      probes.noteLockBehindCode(piece);
    }
  }

  private void tryLater(int place, String words) {
    if (inOrder) {
      hold(place, words);
    } else {
      fail(place, words);
    }
  }

  /**
   * A write that takes long is either slow or locked. A probe shows its own time, and its wait is
   * made longer than that. If it outlasts that wait too, it is locked.
   */
  private void recoverFromDoubt(
      Connection connection, List<Integer> piece, WaitWatch watch, long nanos) throws SQLException {
    pieces.addFirst(piece);
    connection.rollback();
    boolean hasTime = System.nanoTime() - startNanos + nanos < LATEST_END_NANOS;
    if (watch.isProbe()) {
      probes.noteProbed(piece);
    } else if (turns.getFirst().split() == Suspects.Split.NEVER) {
      abandonGroup(piece);
      return;
    } else if (piece.size() > 1) {
      pieces.removeFirst();
      sieve.allowAgain(piece);
      shared.batchSizer().shrink(piece.size(), watch.longestNanos());
      int size = IntMath.divide(piece.size(), PARTS_OF_DOUBTED, RoundingMode.UP);
      Lists.reverse(Lists.partition(piece, size)).forEach(pieces::addFirst);
    } else if (!probes.askAbout(piece.get(0))) {
      shared.stamps().endStalledTransactions(connection);
      stopWaiting(piece, watch);
      tryLater(piece.get(0), OUTLASTS_WAIT);
      return;
    }
    if (piece.size() == 1 && (watch.isProbe() || !hasTime)) {
      shared.lockWaits().allowFor(watch.longestNanos());
      if (!hasTime) {
        tryLater(piece.get(0), OUTLASTS_WAIT);
      }
    }
  }

  private void recoverFromConflict(List<Integer> piece, SQLException failure) throws SQLException {
    if (++conflicts <= MAX_CONFLICTS) {
      // Under a strict isolation, rivals that began again together would meet again.
      LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(conflicts * CONFLICT_PAUSE_NANOS));
      pieces.addFirst(piece);
    } else if (piece.size() == 1 && inOrder) {
      suspect(piece, failure);
    } else if (piece.size() == 1) {
      fail(piece.get(0), shared.words().apply(failure));
    } else {
      // The write that is left at last may have had no part in the conflicts so far.
      conflicts = MAX_CONFLICTS - CONFLICTS_OF_A_HALF;
      divide(piece, piece.size() / 2);
    }
  }

  /**
   * The driver may have been in the middle of a message, so its connection is not used again. It
   * may also have tripped over a dying connection, so a write is rejected only if it throws twice.
   */
  private void recoverFromUnchecked(List<Integer> piece, Attempt attempt, Throwable thrown)
      throws DatabaseCalls.Reconnect {
    shared.atomicity().interrupted(attempt.begun());
    if (piece.size() == 1 && threwOnce.add(piece.get(0))) {
      pieces.addFirst(piece);
    } else if (!isRehearsing) {
      reject(piece, attempt, "Fencepost cannot write this update: " + shared.words().apply(thrown));
    }
    throw new DatabaseCalls.Reconnect();
  }

  /** Throws the failure, unless the database has been taking other writes. */
  private void suspect(List<Integer> piece, SQLException failure) throws SQLException {
    String words = shared.words().apply(failure);
    long wastedNanos = Math.min(System.nanoTime() - startNanos, 2 * PATIENCE_NANOS);
    boolean hasFailedAlone = shared.suspects().hasFailedAlone(batch.get(piece.get(0)));
    Suspects.Evidence evidence =
        shared.suspects().blame(writesOf(piece), words, wastedNanos, inOrder);
    if (isRehearsing) {
      failuresInARow++; // It gets no verdict before its turn, in which it may pass.
    } else if (evidence == Suspects.Evidence.PROOF) {
      fail(piece.get(0), words);
    } else if (inOrder && hasFailedAlone && piece.size() == 1) {
      hold(piece.get(0), words);
      mayBeOutage = true;
      failuresInARow++;
    } else if (!inOrder
        && (evidence == Suspects.Evidence.OTHERS_PASS
            || hasCommitted && turns.getFirst().isSuspect())) {
      answers.leftOpen(piece, words);
      failuresInARow++;
    } else {
      pieces.addFirst(piece);
      throw failure;
    }
  }

  private void reject(List<Integer> piece, Attempt attempt, String words) {
    if (piece.size() == 1) {
      shared.suspects().forget(writesOf(piece));
      answers.rejected(piece.get(0), attempt.tokenBefore(batch.get(piece.get(0))), words);
    } else {
      divide(piece, piece.size() / 2);
    }
  }

  /** Running any of them again might repeat it, and only the database's owner can tell. */
  private void rejectAsHalfDone(List<Integer> piece, Attempt attempt) {
    List<Integer> held = new ArrayList<>();
    for (int place : piece) {
      Write write = batch.get(place);
      if (piece.size() > 1 && write.getToken() <= attempt.tokenBefore(write)) {
        held.add(place);
      } else {
        reject(List.of(place), attempt, Atomicity.HALF_DONE);
      }
    }
    Lists.reverse(held).forEach(place -> pieces.addFirst(List.of(place)));
  }

  private void fail(int place, String words) {
    noteFailed(place, words);
    failuresInARow++;
  }

  /** Into two with half the entities each, or at the given index if it has only one. */
  private void divide(List<Integer> piece, int withinEntity) {
    List<String> entities = Lists.transform(writesOf(piece), Write::getEntity);
    List<String> distinct = entities.stream().distinct().toList();
    int at =
        distinct.size() == 1 ? withinEntity : entities.indexOf(distinct.get(distinct.size() / 2));
    pieces.addFirst(piece.subList(at, piece.size()));
    pieces.addFirst(piece.subList(0, at));
  }

  private List<Write> writesOf(List<Integer> piece) {
    return piece.stream().map(batch::get).toList();
  }

  private String wordsOfRejection(SQLException rejection) {
    return rejection instanceof RejectedValue
        ? String.valueOf(rejection.getMessage())
        : dialect.wordsOf(rejection);
  }

  /** Once true it stays true, so the answers never skip a write. */
  private boolean shouldReport() {
    boolean hasHadItsTime =
        batch.get(0).getCanWait() ? System.nanoTime() - startNanos > BACKLOG_NANOS : isLate();
    return hasHadItsTime && answers.hasAny()
        || lacksOrder()
        || hasOtherTies()
        || failuresInARow >= MAX_FAILURES_IN_A_ROW
        || isRehearsing && (isLate() || !othersPass && failuresInARow >= MAX_FAILED_REHEARSALS);
  }

  private boolean hasOtherTies() {
    return hasRenewedTies
        && reliedOn.filter(it -> !it.tieTheSameAs(requireNonNull(ties))).isPresent();
  }

  private boolean isLate() {
    return System.nanoTime() - startNanos > PATIENCE_NANOS;
  }
}
