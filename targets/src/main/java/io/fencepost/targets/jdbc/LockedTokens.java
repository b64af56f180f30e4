package io.fencepost.targets.jdbc;

import static io.fencepost.targets.jdbc.FenceTable.Entry.NONE;

import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.FenceTable.Detail;
import io.fencepost.targets.jdbc.FenceTable.Entry;
import io.fencepost.targets.jdbc.postgres.PostgresPolicies;
import io.fencepost.targets.jdbc.session.Sql;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The tokens of one transaction's entities, as it found them under their locks. */
public final class LockedTokens {
  private final WriteStrategy strategy;
  private final FenceTable fence;
  private final @Nullable FenceTable givenUp;
  private final @Nullable AppliedTable applied;
  private final List<Write> writes;
  private final List<String> entities;
  private final Map<String, Entry> advancedInFence = new HashMap<>();
  private final Map<String, Entry> advancedInGivenUp = new HashMap<>();
  private final Map<String, Applied> notedAhead = new HashMap<>();
  private Map<String, Entry> inFence = Map.of();
  private List<String> soughtInGivenUp = List.of();
  private Map<String, Entry> inGivenUp = Map.of();
  private Map<String, Entry> inApplied = Map.of();
  private List<String> madeInApplied = List.of();

  public LockedTokens(WriteStrategy strategy, List<Write> writes) {
    this.strategy = strategy;
    this.writes = writes;
    fence = strategy.fence();
    givenUp = strategy.givenUpTokens().orElse(null);
    applied = strategy.applied().orElse(null);
    entities = writes.stream().map(Write::getEntity).sorted().distinct().toList();
  }

  /** Before the transaction's first round trip. */
  public void lookAhead(Connection connection) throws SQLException {
    fence.lookAhead(connection);
    if (applied != null && !applied.isFence()) {
      applied.table().lookAhead(connection);
    }
  }

  public void lock(Connection connection) throws SQLException {
    if (applied != null && applied.isFence()) {
      inFence = fence.queueEntries(connection, entities, Detail.APPLIED, /* locking= */ true);
      inApplied = inFence;
      strategy.learnColumns(connection); // It shares the round trip.
      Sql.flush(connection);
      return;
    }
    Detail detail = fence.keepsValues() ? Detail.HASH_OF_VALUE : Detail.NONE;
    Sql.Reply<Map<String, Entry>> locked =
        fence.entries(connection, entities, detail, /* locking= */ true);
    // A write that needs the table has to miss it, so that its failure says so. Any other may be a
    // late copy of an update that was given up, and still follow the fence's own token.
    if (givenUp != null
        && (writes.stream().anyMatch(LockedTokens::goesBesideValue)
            || givenUp.mayShowRows(connection))) {
      soughtInGivenUp = entities;
      inGivenUp = givenUp.entries(connection, entities, Detail.NONE, /* locking= */ true).get();
    }
    inFence = locked.get();
    if (applied != null) {
      inApplied = applied.require(connection, entities, /* locking= */ false);
    }
  }

  /**
   * A lock passes over a row that a policy for UPDATE hides, so its token would pass for a lost
   * one. It asks nothing unless a token is missed.
   */
  public void requireNonePassedOver(Connection connection) throws SQLException {
    Map<String, Long> follows = new HashMap<>();
    writes.forEach(write -> follows.putIfAbsent(write.getEntity(), write.getPrevious()));
    follows.values().removeIf(token -> token == 0);
    List<String> shown = takenByRivals(connection, follows.keySet()).stream().sorted().toList();
    if (!shown.isEmpty()
        && fence.entries(connection, shown, Detail.NONE, /* locking= */ true).get().size()
            < shown.size()) {
      throw PostgresPolicies.unlockable(fence.name());
    }
  }

  public long of(String entity) {
    return Math.max(
        inFence.getOrDefault(entity, NONE).token(), inGivenUp.getOrDefault(entity, NONE).token());
  }

  /** A table beside the fence may still have it when the fence has gone back. */
  public long ofLastNote(String entity) {
    return inApplied.getOrDefault(entity, NONE).token();
  }

  /** Null if the fence has no value for it. */
  public @Nullable String hashOfValue(String entity) {
    return inFence.getOrDefault(entity, NONE).detail();
  }

  /** Null unless it was noted under the token that the entity has. */
  public @Nullable Applied applied(String entity) {
    return Applied.at(of(entity), inApplied.getOrDefault(entity, NONE).detail());
  }

  /**
   * Those of the entities that had no fence row to lock, and have been given a token since. What
   * was seen of their data may be a rival courier's. Making their fence rows will fail, as ever.
   */
  public Set<String> takenByRivals(Connection connection, Collection<String> some)
      throws SQLException {
    List<String> unlocked = some.stream().filter(it -> !inFence.containsKey(it)).toList();
    return unlocked.isEmpty()
        ? Set.of()
        : fence.read(connection, unlocked, /* withValues= */ false).stream()
            .filter(row -> row.getToken() > 0)
            .map(HeldRow::getEntity)
            .collect(Collectors.toSet());
  }

  /** Takes a fact for each entity that has passed, if the way of writing keeps any. */
  public void note(Connection connection, SortedMap<String, Applied> facts) throws SQLException {
    if (applied == null || facts.isEmpty()) {
      return;
    }
    if (!applied.isFence()) {
      applied.table().note(connection, facts);
      return;
    }
    List<Write> notes = new ArrayList<>();
    facts.forEach(
        (entity, fact) -> {
          Entry held = advancedInFence.getOrDefault(entity, inFence.getOrDefault(entity, NONE));
          if (!fact.equals(notedAhead.get(entity))) {
            notes.add(fact.asWrite(entity, held.token()));
          }
        });
    fence.update(connection, notes, Applied.COLUMN);
  }

  /** Whether advancing a token is what writes its value. */
  public boolean areWithValues() {
    return givenUp != null;
  }

  /**
   * Gives each entity that had no row to lock one in a table without values. That is done in one
   * order and before any data is changed, so that rival couriers meet here and cannot deadlock.
   */
  public void makeFirstRows(Connection connection, List<Write> passed) throws SQLException {
    Set<String> seen = new HashSet<>(inFence.keySet());
    List<Write> firsts = passed.stream().filter(it -> seen.add(it.getEntity())).toList();
    if (!areWithValues() && !firsts.isEmpty()) {
      advance(connection, firsts);
      // MariaDB would run the department's statements even if a rival had won a first row.
      Sql.flush(connection);
    } else if (areWithValues() && applied != null) {
      List<Write> unnoted =
          firsts.stream().filter(it -> !inApplied.containsKey(it.getEntity())).toList();
      madeInApplied = unnoted.stream().map(Write::getEntity).toList();
      applied.table().advance(connection, Map.of(), unnoted);
    }
    List<String> rowless =
        passed.stream().filter(LockedTokens::mayLeaveNoRow).map(Write::getEntity).toList();
    if (!rowless.isEmpty()) {
      strategy.keepListed(connection, rowless);
    }
  }

  /** Advances the tokens that are not written with a value. No entity comes twice. */
  public void advance(Connection connection, List<Write> round) throws SQLException {
    if (givenUp == null) {
      List<Write> due = round.stream().filter(it -> !hasItsToken(it)).toList();
      advanceIn(connection, fence, inFence, advancedInFence, due);
    } else {
      List<Write> beside = round.stream().filter(LockedTokens::goesBesideValue).toList();
      advanceIn(connection, givenUp, inGivenUp, advancedInGivenUp, beside);
    }
  }

  /** The same, and notes what is foreseen in the same statement. {@link #note} corrects that. */
  public void advance(
      Connection connection, List<Write> round, Function<Write, Optional<Applied>> foresight)
      throws SQLException {
    if (givenUp == null && applied != null && applied.isFence()) {
      List<Write> notes = new ArrayList<>();
      for (Write write : round) {
        String entity = write.getEntity();
        Entry held = advancedInFence.getOrDefault(entity, inFence.get(entity));
        Applied fact =
            held == null || hasItsToken(write) ? null : foresight.apply(write).orElse(null);
        if (held != null && fact != null) {
          notes.add(fact.asWrite(entity, held.token()));
          notedAhead.put(entity, fact);
          advancedInFence.put(entity, new Entry(write.getToken(), null));
        }
      }
      fence.update(connection, notes, Applied.COLUMN);
    }
    advance(connection, round);
  }

  /** Writes the ready-made table. No entity comes twice. */
  void advanceWithValues(Connection connection, List<Write> round) throws SQLException {
    advanceIn(connection, fence, inFence, advancedInFence, round);
  }

  private boolean hasItsToken(Write write) {
    return new Entry(write.getToken(), null).equals(advancedInFence.get(write.getEntity()));
  }

  private static void advanceIn(
      Connection connection,
      FenceTable table,
      Map<String, Entry> locked,
      Map<String, Entry> advanced,
      List<Write> some)
      throws SQLException {
    Map<String, Entry> before = new HashMap<>();
    for (Write write : some) {
      before.computeIfAbsent(write.getEntity(), it -> advanced.getOrDefault(it, locked.get(it)));
    }
    table.advance(connection, before, some);
    some.forEach(write -> advanced.put(write.getEntity(), new Entry(write.getToken(), null)));
  }

  /** Whether each of the two tables has the very tokens that this transaction has put there. */
  public boolean areAsAdvanced(Connection connection) throws SQLException {
    return has(connection, fence, advancedInFence)
        && (givenUp == null || has(connection, givenUp, advancedInGivenUp));
  }

  private static boolean has(Connection connection, FenceTable table, Map<String, Entry> advanced)
      throws SQLException {
    List<String> sought = advanced.keySet().stream().sorted().toList();
    Map<String, Entry> found =
        table.entries(connection, sought, Detail.NONE, /* locking= */ true).get();
    return advanced.entrySet().stream()
        .allMatch(it -> found.getOrDefault(it.getKey(), NONE).token() == it.getValue().token());
  }

  /** After a failure: whether a row that was missing is there now. */
  public boolean lostRace(Connection connection) throws SQLException {
    return hasAppeared(connection, fence, entities, inFence)
        || (givenUp != null && hasAppeared(connection, givenUp, soughtInGivenUp, inGivenUp))
        || (applied != null && hasAppeared(connection, applied.table(), madeInApplied, Map.of()));
  }

  private static boolean hasAppeared(
      Connection connection, FenceTable table, List<String> sought, Map<String, Entry> found)
      throws SQLException {
    List<String> missing = sought.stream().filter(each -> !found.containsKey(each)).toList();
    return !missing.isEmpty() && !table.read(connection, missing, false).isEmpty();
  }

  public static boolean isGivenUp(Write write) {
    return write.getKind() == Write.Kind.TOKEN_ONLY
        && write.getEventsCount() == 0
        && !write.getRepair();
  }

  /**
   * Whether its token goes into the second table, where the fence holds values. A decision with
   * events goes into both, so that it meets a courier with the same events even if the entity has
   * no row to lock.
   */
  static boolean goesBesideValue(Write write) {
    return write.getKind() == Write.Kind.TOKEN_ONLY
        || write.getDecision() && write.getEventsCount() > 0;
  }

  /** Any other entity has a row, or was listed when it got its first token or lost its row. */
  private static boolean mayLeaveNoRow(Write write) {
    return isGivenUp(write)
        || write.getKind() == Write.Kind.TOKEN_ONLY && write.getFirst() && write.getPrevious() == 0;
  }
}
