package io.fencepost.targets.jdbc.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.joining;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Applied;
import io.fencepost.targets.jdbc.Baseline;
import io.fencepost.targets.jdbc.LockedRows;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.values.RowDigest;
import io.fencepost.targets.jdbc.values.RowDigest.Cell;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Which of an entity's updates may be written over the row that was found. An update passes if each
 * column holds either what Fencepost last applied, or what the update brings. See
 * journal/changed-rows.md.
 */
public final class RowVerdict {
  private static final int MAX_NAMED_COLUMNS = 5;

  public static final String LACKS_PART =
      "The row lacks the part that this update builds on. `fencepost database resync` brings that back.";

  private final LockedRows rows;
  private final RowDigest found;

  /** By an update's token: the places of the columns that it is to leave as they are. */
  private final Map<Long, Set<Integer>> spared = new HashMap<>();

  private @Nullable RowDigest expected;

  /** The token of the first update that may not pass, or 0. */
  private long refused;

  private String why = "";

  private RowVerdict(LockedRows rows, RowDigest found) {
    this.rows = rows;
    this.found = found;
  }

  /** For a row that no write touches, so that what was noted of it still holds. */
  static RowVerdict unread(LockedRows rows, Applied applied) {
    RowVerdict verdict = new RowVerdict(rows, RowDigest.NO_ROW);
    verdict.expected = applied.row();
    return verdict;
  }

  /**
   * @param held the entity's token in the fence
   * @param applied what is noted beside that token
   * @param chain the entity's writes, in their order
   */
  static RowVerdict on(
      LockedRows rows,
      boolean beganEmpty,
      LockedRows.Found row,
      long held,
      @Nullable Applied applied,
      List<Write> chain)
      throws SQLException {
    RowVerdict verdict = new RowVerdict(rows, row.digest());
    List<Write> following =
        chain.stream().dropWhile(it -> it.getPrevious() != held && !isRestore(it)).toList();
    if (!following.isEmpty() && !isRestore(following.get(0))) {
      verdict.look(beganEmpty, row, applied, following);
    }
    return verdict;
  }

  static Answer refusal(String why, long heldToken) {
    return Answer.newBuilder()
        .setVerdict(Answer.Verdict.ROW_CHANGED)
        .setToken(heldToken)
        .setMessage(why + " The row was left as it is.")
        .build();
  }

  RowDigest found() {
    return found;
  }

  /** What the row would be if only Fencepost had written it. Null if nothing says so. */
  @Nullable RowDigest expected() {
    return expected;
  }

  boolean refusesAny() {
    return refused > 0;
  }

  /** An operator has allowed a restore, and an update that names the row which it replaces. */
  boolean refuses(Write write) {
    return refused == write.getToken() && !isRestore(write) && !write.hasSeen();
  }

  String why() {
    return why;
  }

  /** The places of the columns that the write is to leave as they are. */
  Set<Integer> sparedBy(Write write) {
    return spared.getOrDefault(write.getToken(), Set.of());
  }

  /**
   * The digest to note after the write. A spared column holds another's value, and must still show
   * as changed afterwards.
   */
  RowDigest toNote(Write write, RowDigest readBack) {
    Set<Integer> places = sparedBy(write);
    if (places.isEmpty() || !readBack.hasRow()) {
      return readBack;
    }
    List<Cell> cells = new ArrayList<>(readBack.cells());
    places.forEach(place -> cells.set(place, requireNonNull(expected).cells().get(place)));
    return new RowDigest(readBack.table(), cells);
  }

  private void look(
      boolean beganEmpty, LockedRows.Found row, @Nullable Applied applied, List<Write> following)
      throws SQLException {
    RowDigest noted = applied == null ? null : applied.row();
    Write next = following.stream().dropWhile(LockedTokens::isGivenUp).findFirst().orElse(null);
    if (next != null && beginsWithEvents(next) && lacksPartOf(next, row, applied)) {
      expected = noted;
      refused = next.getToken();
      why = LACKS_PART;
      return;
    }
    if (found.equals(noted)) {
      expected = noted;
      return;
    }
    RowDigest part = lastPart(following.get(0), row);
    if (applied != null && applied.isGivenUp() && !holdsAllOf(part, row)) {
      part = null;
    }
    if (noted != null || part != null) {
      Baseline baseline = Baseline.of(row, noted, part, beganEmpty);
      // A row that a new table still awaits must not be noted as one that is rightly missing.
      expected = baseline.isCertain() ? baseline.expected() : noted;
      judge(baseline, row, following.stream().filter(RowVerdict::isUpdate).toList());
    } else if (following.get(0).getRepair()) {
      // The chain goes on from this row, so it is guarded as it stands.
      expected = found;
    }
    if (noted == null) {
      keepLetters(row, following);
    }
  }

  /**
   * Nothing says which version wrote a row without a digest. If it holds an escape's own letters,
   * the field may mean those or what they stand for, so neither is guessed.
   */
  private void keepLetters(LockedRows.Found row, List<Write> following) {
    Write next = following.stream().filter(RowVerdict::isUpdate).findFirst().orElse(null);
    if (next == null) {
      return;
    }
    List<Integer> places = new ArrayList<>(row.holdingLettersOf(next.getValue()));
    if (!places.isEmpty() && next.hasReplaces()) {
      places.retainAll(row.holdingLettersOf(next.getReplaces()));
    }
    if (!places.isEmpty()) {
      refused = next.getToken();
      why =
          "The field for %s is an escape, and the column holds that escape's own letters, as an earlier version wrote them. `fencepost database reconcile` shows today's spelling of the row."
              .formatted(names(places));
    }
  }

  /** A part that was given up is not in the row. One that was adopted afterwards is. */
  private static boolean holdsAllOf(@Nullable RowDigest part, LockedRows.Found row) {
    return Baseline.of(row, null, part, /* beganEmpty= */ false).since() == HeldRow.Since.UNCHANGED;
  }

  private static @Nullable RowDigest lastPart(Write write, LockedRows.Found row)
      throws SQLException {
    if (write.getAfterGiveUp() || !write.getFirst() && !write.hasReplaces()) {
      return null;
    }
    ByteString part = write.getFirst() ? ByteString.EMPTY : write.getReplaces();
    RowDigest whole = row.digestWith(part);
    // Only an imported part is sure to have had each of its fields in today's columns.
    return write.getPrevious() == 0
        ? whole
        : new RowDigest(whole.table(), whole.cells().stream().map(Cell::unwritten).toList());
  }

  private void judge(Baseline baseline, LockedRows.Found row, List<Write> updates)
      throws SQLException {
    if (baseline.differsInPresence()) {
      if (!updates.isEmpty() && !row.digestWith(updates.get(0).getValue()).equals(found)) {
        refused = updates.get(0).getToken();
        why = "Someone else has %s the row.".formatted(found.hasRow() ? "inserted" : "deleted");
      }
      return;
    }
    List<Integer> changed = new ArrayList<>(baseline.changedColumns());
    for (int i = 0; i < updates.size() && !changed.isEmpty() && refused == 0; i++) {
      RowDigest wanted = row.digestWith(updates.get(i).getValue());
      changed.removeIf(
          it ->
              wanted.valueAt(it) == found.valueAt(it)
                  || !wanted.hasRow() && rows.isBeingAdopted(it));
      List<Integer> lost =
          changed.stream()
              .filter(
                  it ->
                      !rows.isBeingAdopted(it)
                          || wanted.valueAt(it) != baseline.expected().valueAt(it))
              .toList();
      if (lost.isEmpty()) {
        spared.put(updates.get(i).getToken(), Set.copyOf(changed));
      } else {
        refused = updates.get(i).getToken();
        why = "The update would replace what someone else has put into %s.".formatted(names(lost));
      }
    }
  }

  private String names(Collection<Integer> places) {
    return places.stream().limit(MAX_NAMED_COLUMNS).map(rows::nameOfColumn).collect(joining(", "))
        + (places.size() > MAX_NAMED_COLUMNS ? " and other columns" : "");
  }

  /**
   * Events pass a change of someone else's. They wait for a row that is gone, for a column that was
   * never filled, and for an imported row that a restore may have replaced.
   */
  private boolean lacksPartOf(Write events, LockedRows.Found row, @Nullable Applied applied)
      throws SQLException {
    RowDigest noted = applied == null ? null : applied.row();
    boolean knowsPart =
        !events.getReplaces().isEmpty()
            && !events.getAfterGiveUp()
            && (applied == null || !applied.isGivenUp());
    if (events.hasSeen() || events.getFirst()) {
      return false;
    } else if (!found.hasRow() || !knowsPart) {
      return !found.hasRow() && (knowsPart || (noted != null && noted.hasRow()));
    }
    RowDigest part = row.digestWith(events.getReplaces());
    Baseline.Notes notes = new Baseline.Notes(row, found, noted == null ? RowDigest.NO_ROW : noted);
    return IntStream.range(0, found.cells().size())
        .filter(place -> found.valueAt(place) != part.valueAt(place))
        .filter(place -> notes.on(place).isEmpty())
        .anyMatch(place -> found.valueAt(place) == 0 || events.getRowMayBeOlder());
  }

  /** No part is written before such events, so they run on the row that was found. */
  static boolean beginsWithEvents(Write write) {
    return write.getEventsCount() > 0
        && (write.getKind() == Write.Kind.TOKEN_ONLY || Succession.isDeletion(write));
  }

  private static boolean isUpdate(Write write) {
    return write.getKind() == Write.Kind.UPDATE;
  }

  private static boolean isRestore(Write write) {
    return write.getKind() == Write.Kind.RESTORE;
  }
}
