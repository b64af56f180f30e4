package io.fencepost.targets.jdbc;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.RowDigest.Cell;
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
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one transaction's updates from destroying what someone else has put into their rows. An
 * update passes if each column holds either what Fencepost last applied, or what the update brings.
 * A restore is an operator's decision, and always passes. See journal/changed-rows.md.
 */
final class RowGuard implements RowChanges {
  private static final int MAX_NAMED_COLUMNS = 5;

  /** What was found for one entity. */
  private static final class Look {
    final RowDigest found;

    /** Null if nothing says what the row should be. */
    @Nullable RowDigest expected;

    /** The token of the first update that may not pass, or 0. */
    long refused;

    String why = "";

    /** By an update's token: the places of the columns that it is to leave as they are. */
    final Map<Long, Set<Integer>> spared = new HashMap<>();

    Look(RowDigest found) {
      this.found = found;
    }
  }

  private final LockedRows rows;
  private final boolean beganEmpty;
  private final LockedTokens tokens;
  private final Map<String, Look> looks = new HashMap<>();
  private final List<Write> withData = new ArrayList<>();

  /**
   * Locks the rows that the writes may change. Their tokens are locked already. An update may have
   * been given up for the very reason that its row stays locked, so that row is at most read.
   */
  RowGuard(LockedRows rows, boolean beganEmpty, LockedTokens tokens, List<Write> writes)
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
    chains.forEach(
        (entity, chain) -> {
          Applied applied = tokens.applied(entity);
          if (chain.stream().anyMatch(it -> it.getKind() != Write.Kind.TOKEN_ONLY)) {
            toWrite.add(entity);
          } else if (applied == null || chain.stream().anyMatch(RowGuard::renewsDigest)) {
            toRead.add(entity);
          } else {
            Look unseen = new Look(RowDigest.NO_ROW);
            unseen.expected = applied.row();
            looks.put(entity, unseen);
          }
        });
    LockedRows.Visitor visitor =
        (entity, row) -> looks.put(entity, look(entity, row, requireNonNull(chains.get(entity))));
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
            it -> it.getValue().refused > 0 || hasRow(it.getKey()) && tokens.of(it.getKey()) == 0)
        .keySet();
  }

  @Override
  public boolean hasRow(String entity) {
    Look look = looks.get(entity);
    return look != null && look.found.hasRow();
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
        .filter(look -> look.refused == write.getToken() && !isRestore(write))
        .map(
            look ->
                Answer.newBuilder()
                    .setVerdict(Answer.Verdict.ROW_CHANGED)
                    .setToken(heldToken)
                    .setMessage(look.why + " The row was left as it is.")
                    .build());
  }

  @Override
  public void write(List<Write> some) throws SQLException {
    withData.addAll(some);
    rows.write(some, this::sparedBy);
  }

  @Override
  public SortedMap<String, Applied> finish(List<Write> passed) throws SQLException {
    Map<String, RowDigest> written = withData.isEmpty() ? Map.of() : rows.finish(withData);
    SortedMap<String, Applied> applied = new TreeMap<>();
    for (Write write : passed) {
      String entity = write.getEntity();
      Look look = requireNonNull(looks.get(entity));
      if (write.getKind() == Write.Kind.TOKEN_ONLY) {
        Applied before = applied.containsKey(entity) ? applied.get(entity) : before(entity, look);
        boolean lacksData = before.isGivenUp() || LockedTokens.isGivenUp(write);
        long dataToken = lacksData ? before.dataToken() : write.getToken();
        applied.put(entity, new Applied(write.getToken(), dataToken, before.row()));
      } else {
        RowDigest row = without(sparedBy(write), written.getOrDefault(entity, look.found), look);
        applied.put(entity, new Applied(write.getToken(), write.getToken(), row));
      }
    }
    return applied;
  }

  private Applied before(String entity, Look look) {
    Applied noted = tokens.applied(entity);
    long token = tokens.of(entity);
    return new Applied(token, noted == null ? token : noted.dataToken(), look.expected);
  }

  private Set<Integer> sparedBy(Write write) {
    return requireNonNull(looks.get(write.getEntity()))
        .spared
        .getOrDefault(write.getToken(), Set.of());
  }

  /** A spared column holds another's value, and must still show as changed afterwards. */
  private static RowDigest without(Set<Integer> spared, RowDigest row, Look look) {
    if (spared.isEmpty() || !row.hasRow()) {
      return row;
    }
    List<Cell> cells = new ArrayList<>(row.cells());
    spared.forEach(place -> cells.set(place, requireNonNull(look.expected).cells().get(place)));
    return new RowDigest(row.table(), cells);
  }

  private Look look(String entity, LockedRows.Found row, List<Write> chain) throws SQLException {
    Look look = new Look(row.digest());
    long held = tokens.of(entity);
    List<Write> following =
        chain.stream().dropWhile(it -> it.getPrevious() != held && !isRestore(it)).toList();
    if (following.isEmpty() || isRestore(following.get(0))) {
      return look;
    }
    Applied applied = tokens.applied(entity);
    RowDigest noted = applied == null ? null : applied.row();
    if (look.found.equals(noted)) {
      look.expected = noted;
      return look;
    }
    Baseline.LastPart part =
        applied != null && applied.isGivenUp() ? null : lastPart(following.get(0), row);
    if (noted != null || part != null) {
      Baseline baseline = Baseline.of(look.found, noted, part, beganEmpty);
      look.expected = baseline.expected();
      judge(look, baseline, row, following.stream().filter(RowGuard::isUpdate).toList());
    }
    if (noted == null) {
      keepLetters(look, row, following);
    }
    return look;
  }

  /**
   * Nothing says which version wrote a row without a digest. If it holds an escape's own letters,
   * the field may mean those or what they stand for, so neither is guessed.
   */
  private void keepLetters(Look look, LockedRows.Found row, List<Write> following) {
    Write next = following.stream().filter(RowGuard::isUpdate).findFirst().orElse(null);
    if (next == null) {
      return;
    }
    List<Integer> places = new ArrayList<>(row.holdingLettersOf(next.getValue()));
    if (!places.isEmpty() && next.hasReplaces()) {
      places.retainAll(row.holdingLettersOf(next.getReplaces()));
    }
    if (!places.isEmpty()) {
      look.refused = next.getToken();
      look.why =
          "The field for %s is an escape, and the column holds that escape's own letters, as an earlier version wrote them. `fencepost database reconcile` shows today's spelling of the row."
              .formatted(names(places));
    }
  }

  private static Baseline.@Nullable LastPart lastPart(Write write, LockedRows.Found row)
      throws SQLException {
    if (write.getAfterGiveUp() || !write.getFirst() && !write.hasReplaces()) {
      return null;
    }
    ByteString part = write.getFirst() ? ByteString.EMPTY : write.getReplaces();
    return new Baseline.LastPart(row.digestWith(part), /* isWhole= */ write.getPrevious() == 0);
  }

  private void judge(Look look, Baseline baseline, LockedRows.Found row, List<Write> updates)
      throws SQLException {
    if (baseline.differsInPresence()) {
      if (!updates.isEmpty() && !row.digestWith(updates.get(0).getValue()).equals(look.found)) {
        look.refused = updates.get(0).getToken();
        look.why =
            "Someone else has %s the row.".formatted(look.found.hasRow() ? "inserted" : "deleted");
      }
      return;
    }
    List<Integer> changed = new ArrayList<>(baseline.changedColumns());
    for (int i = 0; i < updates.size() && !changed.isEmpty() && look.refused == 0; i++) {
      RowDigest wanted = row.digestWith(updates.get(i).getValue());
      changed.removeIf(
          it ->
              wanted.valueAt(it) == look.found.valueAt(it)
                  || !wanted.hasRow() && rows.isBeingAdopted(it));
      List<Integer> lost =
          changed.stream()
              .filter(
                  it ->
                      !rows.isBeingAdopted(it)
                          || wanted.valueAt(it) != baseline.expected().valueAt(it))
              .toList();
      if (lost.isEmpty()) {
        look.spared.put(updates.get(i).getToken(), Set.copyOf(changed));
      } else {
        look.refused = updates.get(i).getToken();
        look.why =
            "The update would replace what someone else has put into %s.".formatted(names(lost));
      }
    }
  }

  private String names(Collection<Integer> places) {
    return places.stream().limit(MAX_NAMED_COLUMNS).map(rows::nameOfColumn).collect(joining(", "))
        + (places.size() > MAX_NAMED_COLUMNS ? " and other columns" : "");
  }

  /** The next update will not bring the part again, so the row is compared with it now. */
  private static boolean renewsDigest(Write write) {
    return write.getEventsCount() > 0 && write.hasReplaces();
  }

  private static boolean isUpdate(Write write) {
    return write.getKind() == Write.Kind.UPDATE;
  }

  private static boolean isRestore(Write write) {
    return write.getKind() == Write.Kind.RESTORE;
  }
}
