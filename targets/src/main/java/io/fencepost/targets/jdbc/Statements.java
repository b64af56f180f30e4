package io.fencepost.targets.jdbc;

import static io.fencepost.targets.jdbc.delivery.Restores.setsState;

import com.fasterxml.jackson.core.JsonPointer;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Finding;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.OwnStatements;
import io.fencepost.protocol.Write;
import io.fencepost.targets.Findings;
import io.fencepost.targets.jdbc.delivery.Arrivals;
import io.fencepost.targets.jdbc.delivery.ReadGuard;
import io.fencepost.targets.jdbc.delivery.RowVerdict;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Step;
import io.fencepost.targets.jdbc.ties.Foresight;
import io.fencepost.targets.jdbc.ties.TyingFields;
import io.fencepost.targets.jdbc.values.PartDigest;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The department's own SQL does the writing. Unless it reads too, only tokens come back. */
final class Statements implements WriteStrategy {
  private static final String UNREADABLE =
      "Its tokens can be read back. To import or verify its parts, add the statements read and keys.";
  private static final String NEEDS_A_WORD =
      "Its statements have no read, so an update could overwrite someone else's change unseen, and none is delivered. Add read and keys to them, with `fencepost database set`. If nobody else changes what they write, or they only add rows, add \"unguarded\": true instead.";
  private static final String CANNOT_COUNT =
      "Under useAffectedRows=true, nothing shows whether an unguarded UPDATE has met its row, so no update is delivered. Add read and keys in place of \"unguarded\", or take that parameter out of the URL, or CALL a procedure that checks for the row.";
  private static final String UNGUARDED =
      "It is unguarded, so updates overwrite changes from outside. After a restore of the cluster, a row that lacks fields of its part is adopted only if the read statement itself names each field that it gives.";
  private static final String WITHHOLDS =
      "The read statement leaves out fields that parts have within arrays. After a restore of the cluster, a row in which such an array has changed cannot be adopted. Let it give those fields, or move them out of the array.";
  private static final int FIRST_KEYS = 1_000;

  private final StatementRunner runner;
  private final Dialect dialect;
  private final FenceTable fence;
  private final WrittenParts written;
  private final NamedStatement write;
  private final @Nullable NamedStatement delete;
  private final @Nullable NamedStatement restore;
  private final @Nullable OwnReads reads;
  private final boolean isGuarded;

  /** Those of the statements that do nothing where they find no row. */
  private final List<NamedStatement> updates;

  private final CountedUpdates counted;
  private final boolean hasTyingFields;

  Statements(Dialect dialect, String fenceName, OwnStatements own, boolean hasTyingFields) {
    this.hasTyingFields = hasTyingFields;
    this.dialect = dialect;
    runner = new StatementRunner(dialect);
    counted = new CountedUpdates(dialect);
    fence = dialect.fenceTable(fenceName, false);
    written = new WrittenParts(fence);
    write = NamedStatement.parse(dialect, own.getWrite());
    delete = own.getDelete().isBlank() ? null : NamedStatement.parse(dialect, own.getDelete());
    restore = own.getRestore().isBlank() ? null : NamedStatement.parse(dialect, own.getRestore());
    reads = own.getRead().isBlank() ? null : new OwnReads(dialect, own);
    isGuarded = !own.getUnguarded();
    updates = Stream.of(write, restore).filter(it -> it != null && it.isUpdate(dialect)).toList();
  }

  @Override
  public FenceTable fence() {
    return fence;
  }

  @Override
  public void requireUsable() throws SQLException {
    if (lacksGuard()) {
      throw new SQLException(NEEDS_A_WORD);
    }
    if (lacksCount()) {
      throw new SQLException(CANNOT_COUNT);
    }
  }

  private boolean lacksCount() {
    return !isGuarded && !updates.isEmpty() && !dialect.countsRowsMet();
  }

  private boolean lacksGuard() {
    return reads == null && isGuarded;
  }

  @Override
  public List<String> definition() {
    return fence.definitionsWithApplied();
  }

  @Override
  public List<String> alterations(Connection connection) throws SQLException {
    return keepsNotes() && fence.isReadable(connection) ? written.migration(connection) : List.of();
  }

  @Override
  public boolean mayAwaitAlterations() {
    return keepsNotes() && written.mayLackColumn();
  }

  @Override
  public Optional<Foresight.Notes> notesOn(TyingFields tying) {
    return !hasTyingFields || tying.anyRowTies()
        ? Optional.empty()
        : Optional.of(
            (entity, noted) ->
                WrittenParts.digestIn(Map.of(entity, noted), entity)
                    .filter(it -> !it.equals(PartDigest.UNKNOWN) && !it.equals(PartDigest.DELETED))
                    .map(digest -> part -> PartDigest.agreeIn(tying.fields(), digest, part)));
  }

  /** Only these give a use to what was written. */
  private boolean keepsNotes() {
    return reads != null || delete != null || hasTyingFields;
  }

  @Override
  public List<String> writing() {
    return Stream.concat(
            WriteStrategy.super.writing().stream(),
            Stream.of(write, delete, restore, reads == null ? null : reads.read())
                .filter(Objects::nonNull)
                .map(NamedStatement::sql))
        .toList();
  }

  @Override
  public RowChanges changes(Connection connection, LockedTokens tokens, List<Write> writes)
      throws SQLException {
    Optional<WrittenParts.Notes> notes =
        keepsNotes() ? written.begin(connection, writes) : Optional.empty();
    Arrivals arrivals = new Arrivals(reads);
    CountedUpdates.Inquiry inquiry = counted.begin(connection, arrivals);
    // The guard reads first, so that it also notices a change after any of the other reads.
    ReadGuard guard =
        reads != null && isGuarded
            ? new ReadGuard(connection, reads, arrivals, notes, tokens, writes)
            : null;
    List<String> firsts =
        writes.stream()
            .filter(it -> it.getFirst() && tokens.of(it.getEntity()) == 0)
            .map(Write::getEntity)
            .toList();
    Set<String> withRows =
        reads == null || firsts.isEmpty() ? Set.of() : reads.present(connection, firsts);
    Set<String> baseless = withoutImportedRow(connection, tokens, writes);
    return new RowChanges() {
      /** Each entity's last write, where no guard keeps it. */
      private final Map<String, Write> lastUnguarded = new LinkedHashMap<>();

      @Override
      public Set<String> doubted() {
        return Sets.union(
            Sets.union(withRows, baseless), guard == null ? Set.of() : guard.doubted());
      }

      @Override
      public Optional<Answer> refusal(Write each, long heldToken) {
        return heldToken == 0 && baseless.contains(each.getEntity())
            ? Optional.of(
                Answer.newBuilder()
                    .setVerdict(Answer.Verdict.ROW_CHANGED)
                    .setMessage(RowVerdict.LACKS_PART)
                    .build())
            : Optional.ofNullable(guard).flatMap(it -> it.refusal(each, heldToken));
      }

      /** A row need not show the fields, so the part that was last written counts. */
      @Override
      public Optional<Predicate<Write>> keeping(List<JsonPointer> fields) {
        return Optional.of(
            each ->
                fields.isEmpty()
                    || notes
                        .flatMap(it -> it.digestOf(each.getEntity()))
                        .or(() -> WrittenParts.importedPartOf(each).map(PartDigest::of))
                        .or(() -> Optional.of(PartDigest.DELETED).filter(it -> each.getFirst()))
                        .filter(digest -> PartDigest.agreeIn(fields, digest, each.getValue()))
                        .isPresent());
      }

      @Override
      public boolean hasRow(String entity) {
        return withRows.contains(entity);
      }

      @Override
      public void requireUnchanged(List<Write> some) throws SQLException {
        if (guard != null) {
          guard.requireUnchanged(some);
          return;
        }
        for (Write each : some) {
          String entity = each.getEntity();
          if (reads != null
              && each.getFirst()
              && each.getPrevious() == 0
              && tokens.of(entity) == 0
              && reads.present(connection, List.of(entity)).contains(entity) != hasRow(entity)) {
            throw new Entangled(Entangled.By.ROW);
          }
        }
      }

      @Override
      public void write(List<Write> withData) throws SQLException {
        for (Write each : withRestoresApart(withData)) {
          if (each.getValue().isEmpty()
              && setsState(each)
              && reads == null
              && notes.isPresent()
              && notes.get().isDeleted(each.getEntity())) {
            continue;
          }
          if (guard == null && reads != null && !setsState(each)) {
            notes
                .flatMap(it -> it.digestOf(each.getEntity()))
                .or(() -> WrittenParts.importedPartOf(each).map(PartDigest::of))
                .ifPresent(digest -> arrivals.noteEarlierPart(each.getEntity(), digest));
          }
          notes.ifPresent(it -> it.add(each));
          NamedStatement needed = statementFor(each);
          boolean mustMeetRow =
              guard == null
                  && updates.contains(needed)
                  && !each.getValue().isEmpty()
                  && (!each.getAlsoRestores() || needed.equals(restore));
          Step.CountCheck met =
              mustMeetRow ? rows -> arrivals.noteRowsMet(each, needed, rows) : any -> {};
          runner.run(
              connection, List.of(new StatementRunner.Run(needed, needed.arguments(each), met)));
          if (mustMeetRow) {
            inquiry.after(each, needed);
          }
        }
        if (guard != null) {
          guard.readBack(withData);
        } else {
          judgeUnguarded(withData);
        }
      }

      @Override
      public void readBackAgain() throws SQLException {
        if (guard != null) {
          guard.readBackAgain();
        } else {
          judgeUnguarded(List.copyOf(lastUnguarded.values()));
        }
      }

      private void judgeUnguarded(List<Write> some) throws SQLException {
        if (reads != null) {
          for (Write each : some) {
            lastUnguarded.put(each.getEntity(), each);
            reads.queue(
                connection, List.of(each.getEntity()), (any, row) -> arrivals.judge(each, row));
          }
        }
      }

      @Override
      public void requireNoneChangedMeanwhile() throws SQLException {
        if (guard != null) {
          guard.requireNoneChangedMeanwhile();
        }
      }

      /** Its notes have a form of their own. */
      @Override
      public SortedMap<String, Applied> finish(List<Write> passed) throws SQLException {
        Sql.afterQueued(
            connection,
            () -> {
              inquiry.requireAsked();
              arrivals.requireAll();
            });
        if (notes.isPresent()) {
          notes.get().store(passed);
        }
        runner.finish(connection);
        return Collections.emptySortedMap();
      }
    };
  }

  /** Only the restore statement is bound to be right whatever the state was. */
  @Override
  public boolean deletesStrangers() {
    return delete == null;
  }

  @Override
  public List<HeldRow> read(Connection connection, List<String> entities, boolean withValues)
      throws SQLException {
    List<HeldRow> tokens = fence.readEach(connection, entities, false);
    return withValues && reads != null
        ? written.judge(connection, withValues(connection, tokens), reads.hash())
        : tokens;
  }

  @Override
  public void beginReading(Connection connection) throws SQLException {
    if (reads != null) {
      dialect.forbidWrites(connection);
    }
  }

  @Override
  public Optional<Step> queryOfValues() {
    return Optional.ofNullable(reads).flatMap(OwnReads::ofNoEntity);
  }

  @Override
  public List<String> ownKeys(Connection connection, String after, int most) throws SQLException {
    return reads == null ? List.of() : reads.keysAfter(connection, after, most);
  }

  @Override
  public boolean hasUnfencedRows(Connection connection, boolean hasFence) throws SQLException {
    List<String> keys = ownKeys(connection, "", FIRST_KEYS);
    return hasFence
        ? fence.readEach(connection, keys, false).stream().anyMatch(row -> row.getToken() == 0)
        : !keys.isEmpty();
  }

  @Override
  public boolean matches(ByteString part, ByteString held) {
    return OwnReads.matches(part, held);
  }

  @Override
  public List<HeldRow> page(Connection connection, String after, int mostRows, boolean withValues)
      throws SQLException {
    List<HeldRow> tokens = fence.page(connection, after, mostRows, false);
    return withValues ? withValues(connection, tokens) : tokens;
  }

  @Override
  public List<Finding> check(Connection connection) throws SQLException {
    List<Finding> findings =
        runner.check(
            connection,
            "mapping",
            Stream.of(write, delete, restore).filter(Objects::nonNull).toList());
    if (restore == null) {
      findings.add(
          Findings.warning(
              "mapping", "There is no restore statement. Add one, or a resync will not work."));
    }
    findings.addAll(
        reads == null
            ? List.of(
                lacksGuard()
                    ? Findings.problem("reading", NEEDS_A_WORD)
                    : Findings.good("reading", UNREADABLE))
            : new OwnReadsCheck(dialect, reads).run(connection));
    if (lacksCount()) {
      findings.add(Findings.problem("reading", CANNOT_COUNT));
    }
    if (reads != null && !isGuarded) {
      findings.add(Findings.warning("reading", UNGUARDED));
    } else if (reads != null && withholdsWithinArrays(connection, reads)) {
      findings.add(Findings.warning("reading", WITHHOLDS));
    }
    return findings;
  }

  /** Judged by the first tokens alone. */
  private boolean withholdsWithinArrays(Connection connection, OwnReads own) throws SQLException {
    return fence.isReadable(connection)
        && written
            .judge(connection, fence.page(connection, "", FIRST_KEYS, false), own.hash())
            .stream()
            .anyMatch(row -> row.getWithheld().getArraysCount() > 0);
  }

  private List<HeldRow> withValues(Connection connection, List<HeldRow> tokens)
      throws SQLException {
    return reads == null ? tokens : reads.withValues(connection, tokens);
  }

  /** No token shows that an imported row has gone, or gone back. Returns such entities. */
  private Set<String> withoutImportedRow(
      Connection connection, LockedTokens tokens, List<Write> writes) throws SQLException {
    Set<String> lacking = new HashSet<>();
    for (Write each : writes) {
      boolean buildsOnRow = each.getEventsCount() > 0 || !each.getValue().isEmpty();
      if (reads != null
          && each.hasReplaces()
          && each.getPrevious() == 0
          && tokens.of(each.getEntity()) == 0
          && buildsOnRow
          && !setsState(each)) {
        HeldRow named = HeldRow.newBuilder().setEntity(each.getEntity()).build();
        ByteString row = reads.withValues(connection, List.of(named)).get(0).getValue();
        if (row.isEmpty() || (each.getRowMayBeOlder() && !matches(each.getReplaces(), row))) {
          lacking.add(each.getEntity());
        }
      }
    }
    return lacking;
  }

  /** The restore follows the update that owes it, unless it would run the same statement. */
  private List<Write> withRestoresApart(List<Write> writes) throws RejectedValue {
    List<Write> steps = new ArrayList<>(writes.size());
    for (Write each : writes) {
      steps.add(each);
      if (each.getAlsoRestores()) {
        Write state = each.toBuilder().setKind(Write.Kind.RESTORE).build();
        if (!statementFor(state).equals(statementFor(each))) {
          steps.add(state);
        }
      }
    }
    return steps;
  }

  private NamedStatement statementFor(Write each) throws RejectedValue {
    NamedStatement usual = setsState(each) ? restore : write;
    if (usual == null) {
      throw new RejectedValue("This database has no restore statement. Add one to its options.");
    }
    return each.getValue().isEmpty() && delete != null ? delete : usual;
  }
}
