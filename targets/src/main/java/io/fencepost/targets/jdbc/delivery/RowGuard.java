package io.fencepost.targets.jdbc.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.collect.Maps;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.FenceRule;
import io.fencepost.targets.jdbc.Applied;
import io.fencepost.targets.jdbc.Baseline;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.LockedRows;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.RowChanges;
import io.fencepost.targets.jdbc.values.RowDigest;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * Keeps one transaction's updates from destroying what someone else has put into their rows. An
 * update passes if each column holds either what Fencepost last applied, or what the update brings.
 * A restore is an operator's decision, and always passes. See journal/changed-rows.md.
 */
public final class RowGuard implements RowChanges {
  private final LockedRows rows;
  private final boolean beganEmpty;
  private final LockedTokens tokens;
  private final Map<String, RowVerdict> looks = new HashMap<>();
  private final Set<String> read = new HashSet<>();

  /** Each entity's last write, while its reading back is put off. */
  private final Map<String, Write> putOff = new LinkedHashMap<>();

  private final Set<String> written = new HashSet<>();
  private boolean putsOffReading;

  /**
   * Whether a change by other updates is noticed, although the row is not read before its write.
   */
  private boolean noticesChanges;

  /**
   * Locks the rows that the writes may change. Their tokens are locked already. An update may have
   * been given up for the very reason that its row stays locked, so that row is at most read.
   */
  public RowGuard(LockedRows rows, boolean beganEmpty, LockedTokens tokens, List<Write> writes)
      throws SQLException {
    this.rows = rows;
    this.beganEmpty = beganEmpty;
    this.tokens = tokens;
    Map<String, List<Write>> chains =
        writes.stream()
            .filter(it -> it.getToken() > tokens.of(it.getEntity()) || isRestore(it))
            .collect(groupingBy(Write::getEntity));
    List<String> toWrite = new ArrayList<>();
    List<String> toRead = new ArrayList<>();
    List<String> toFind = new ArrayList<>();
    chains.forEach(
        (entity, chain) -> {
          Applied applied = tokens.applied(entity);
          if (chain.stream().anyMatch(it -> it.getKind() != Write.Kind.TOKEN_ONLY)) {
            toWrite.add(entity);
          } else if (applied == null || chain.stream().anyMatch(RowGuard::renewsDigest)) {
            toRead.add(entity);
          } else if (chain.stream().anyMatch(it -> it.getEventsCount() > 0 && !it.getFirst())
              && !(tokens.areWithValues() && tokens.hashOfValue(entity) != null)) {
            toFind.add(entity);
          } else {
            looks.put(entity, RowVerdict.unread(rows, applied));
          }
        });
    read.addAll(toWrite);
    read.addAll(toRead);
    // Those need only be there, so they are not read again before each event.
    toRead.addAll(toFind);
    LockedRows.Visitor visitor =
        (entity, row) -> looks.put(entity, judge(entity, row, requireNonNull(chains.get(entity))));
    if (!toWrite.isEmpty()) {
      rows.visit(toWrite, /* locking= */ true, visitor);
    }
    if (!toRead.isEmpty()) {
      rows.visit(toRead, /* locking= */ false, visitor);
    }
  }

  @Override
  public Set<String> doubted() {
    return Maps.filterEntries(
            looks,
            it -> it.getValue().refusesAny() || hasRow(it.getKey()) && tokens.of(it.getKey()) == 0)
        .keySet();
  }

  @Override
  public boolean hasRow(String entity) {
    RowVerdict look = looks.get(entity);
    return look != null && look.found().hasRow();
  }

  @Override
  public Set<Write> onceApplied(Set<Write> repeats) throws SQLException {
    Set<Write> known = new HashSet<>();
    for (Write repeat : repeats) {
      Applied applied = tokens.applied(repeat.getEntity());
      if (applied != null && !applied.isGivenUp()) {
        rows.visit(
            List.of(repeat.getEntity()),
            /* locking= */ false,
            (entity, row) -> {
              RowDigest wanted = row.digestWith(repeat.getValue());
              if (Baseline.of(wanted, applied.row(), null, beganEmpty).since()
                  == HeldRow.Since.UNCHANGED) {
                known.add(repeat);
              }
            });
      }
    }
    return known;
  }

  @Override
  public Optional<Answer> refusal(Write write, long heldToken) {
    return Optional.ofNullable(looks.get(write.getEntity()))
        .filter(look -> look.refuses(write))
        .map(look -> RowVerdict.refusal(look.why(), heldToken));
  }

  @Override
  public Optional<Predicate<Write>> keeping(List<JsonPointer> fields) {
    return rows.keeping(fields)
        .map(
            test ->
                write -> test.test(write, requireNonNull(looks.get(write.getEntity())).found()));
  }

  @Override
  public Optional<String> table() {
    return Optional.of(rows.table());
  }

  @Override
  public boolean hasChildTables() {
    return rows.hasChildTables();
  }

  @Override
  public long rowsWritten() {
    return rows.rowsWritten();
  }

  @Override
  public void requireUnchanged(List<Write> writes) throws SQLException {
    List<String> entities = new ArrayList<>();
    List<Write> earlier = new ArrayList<>();
    for (Write write : writes) {
      Write before = putOff.remove(write.getEntity());
      if (before != null) {
        earlier.add(before);
      } else if (read.contains(write.getEntity()) && !mayGoUnread(write)) {
        entities.add(write.getEntity());
      } else {
        rows.doubt(write.getEntity());
      }
    }
    if (!earlier.isEmpty()) {
      rows.readBack(earlier);
    }
    if (entities.isEmpty()) {
      return;
    }
    rows.readAgain(
        entities,
        (entity, row) -> {
          if (!row.cells().equals(lastSeen(entity).cells())) {
            throw new Entangled(Entangled.By.ROW);
          }
        });
  }

  @Override
  public void readBackAgain() throws SQLException {
    rows.readBackAgain();
  }

  @Override
  public Optional<Applied> foresee(Write write) {
    return isPlain(write)
        ? rows.foresee(write).map(row -> new Applied(write.getToken(), write.getToken(), row, 0))
        : Optional.empty();
  }

  @Override
  public void write(List<Write> some) throws SQLException {
    rows.write(some, this::sparedBy);
    if (!putsOffReading) {
      rows.readBack(some);
      return;
    }
    some.forEach(write -> written.add(write.getEntity()));
    Map<Boolean, List<Write>> byLateness = some.stream().collect(partitioningBy(RowGuard::isPlain));
    requireNonNull(byLateness.get(true)).forEach(write -> putOff.put(write.getEntity(), write));
    List<Write> others = requireNonNull(byLateness.get(false));
    if (!others.isEmpty()) {
      rows.readBack(others);
    }
  }

  @Override
  public void putOffReading(boolean isCounted) {
    putsOffReading = true;
    noticesChanges = isCounted || rows.demandsRowsAsLocked();
  }

  @Override
  public void readBackTheRest() throws SQLException {
    if (!putOff.isEmpty()) {
      rows.readBack(List.copyOf(putOff.values()));
      putOff.clear();
    }
  }

  /** Any other write's verdict rests on its row in a way that no demand covers. */
  private boolean mayGoUnread(Write write) {
    return noticesChanges
        && isPlain(write)
        && !written.contains(write.getEntity())
        && !requireNonNull(looks.get(write.getEntity())).refusesAny();
  }

  private static boolean isPlain(Write write) {
    return write.getKind() == Write.Kind.UPDATE
        && !write.getDecision()
        && !write.getValue().isEmpty();
  }

  @Override
  public SortedMap<String, Applied> finish(List<Write> passed) throws SQLException {
    rows.finish();
    SortedMap<String, Applied> applied = new TreeMap<>();
    for (Write write : passed) {
      String entity = write.getEntity();
      RowVerdict look = requireNonNull(looks.get(entity));
      if (write.getKind() == Write.Kind.TOKEN_ONLY) {
        Applied before = applied.containsKey(entity) ? applied.get(entity) : before(entity, look);
        boolean lacksData = before.isGivenUp() || FenceRule.givesUp(write);
        long dataToken = lacksData ? before.dataToken() : write.getToken();
        applied.put(
            entity, new Applied(write.getToken(), dataToken, before.row(), before.deletedFrom()));
      } else {
        RowDigest row = look.toNote(write, lastSeen(entity));
        int deletedFrom = row.hasRow() ? 0 : look.found().table();
        applied.put(entity, new Applied(write.getToken(), write.getToken(), row, deletedFrom));
      }
    }
    return applied;
  }

  /** It was read before the update's events ran, so what they change counts as another's. */
  private RowDigest lastSeen(String entity) {
    RowDigest written = rows.asReadBack(entity);
    return written != null ? written : requireNonNull(looks.get(entity)).found();
  }

  private Applied before(String entity, RowVerdict look) {
    Applied noted = tokens.applied(entity);
    long token = tokens.of(entity);
    return noted == null
        ? new Applied(token, token, look.expected(), 0)
        : new Applied(token, noted.dataToken(), look.expected(), noted.deletedFrom());
  }

  private Set<Integer> sparedBy(Write write) {
    return requireNonNull(looks.get(write.getEntity())).sparedBy(write);
  }

  private RowVerdict judge(String entity, LockedRows.Found row, List<Write> chain)
      throws SQLException {
    return RowVerdict.on(rows, beganEmpty, row, tokens.of(entity), tokens.applied(entity), chain);
  }

  /** The next update will not bring the part again, so the row is compared with it now. */
  private static boolean renewsDigest(Write write) {
    return write.getEventsCount() > 0 && write.hasReplaces();
  }

  private static boolean isRestore(Write write) {
    return write.getKind() == Write.Kind.RESTORE;
  }
}
