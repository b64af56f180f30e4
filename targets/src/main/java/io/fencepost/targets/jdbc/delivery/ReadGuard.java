package io.fencepost.targets.jdbc.delivery;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.Entangled;
import io.fencepost.targets.jdbc.LockedTokens;
import io.fencepost.targets.jdbc.OwnReads;
import io.fencepost.targets.jdbc.WrittenParts;
import io.fencepost.targets.jdbc.session.SecondConnection;
import io.fencepost.targets.jdbc.session.Session;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.session.Transactions;
import io.fencepost.targets.jdbc.values.PartDigest;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The {@link RowGuard} of a department's own statements. An update passes if each field that {@code
 * read} gives is as it was read back, as it was last written, or as the update brings it. See
 * journal/guarding-own-statements.md.
 */
public final class ReadGuard {
  private static final String NO_SECOND_READ =
      "The read statement could not be run on a second connection, before the commit. A pooler must have a session to spare, and your statements must not lock readers out.";

  private record Refusal(long token, String why) {}

  /**
   * What an entity's next part is judged by.
   *
   * @param parts the digests of the parts that the row may hold
   */
  private record Due(Write write, List<String> parts, Optional<ReadBack> readBack) {}

  private final Connection connection;
  private final OwnReads reads;
  private final Arrivals arrivals;
  private final Optional<WrittenParts.Notes> notes;
  private final Map<String, Refusal> refusals = new HashMap<>();

  /** The hash of each row as it was found, or as its own entity's last write has left it. */
  private final Map<String, String> lastSeen = new HashMap<>();

  private final Map<String, Write> lastWritten = new LinkedHashMap<>();

  /** The hash of each row as it was when its update was judged. */
  private final Map<String, String> judged = new HashMap<>();

  private final Optional<Sql.Reply<List<String>>> commitsBefore;

  /** Reads the rows that the writes may change. Their tokens are locked already. */
  public ReadGuard(
      Connection connection,
      OwnReads reads,
      Arrivals arrivals,
      Optional<WrittenParts.Notes> notes,
      LockedTokens tokens,
      List<Write> writes)
      throws SQLException {
    this.connection = connection;
    this.reads = reads;
    this.arrivals = arrivals;
    this.notes = notes;
    Map<String, Due> due = new LinkedHashMap<>();
    Map<String, Write> needingRows = new LinkedHashMap<>();
    for (List<Write> chain : writes.stream().collect(groupingBy(Write::getEntity)).values()) {
      long held = tokens.of(chain.get(0).getEntity());
      List<Write> following =
          chain.stream()
              .dropWhile(it -> it.getPrevious() != held && it.getKind() != Write.Kind.RESTORE)
              .toList();
      dueAmong(following).ifPresent(it -> due.put(it.write().getEntity(), it));
      following.stream()
          .takeWhile(it -> it.getKind() == Write.Kind.TOKEN_ONLY)
          .filter(this::runsEventsOnRow)
          .findFirst()
          .ifPresent(it -> needingRows.put(it.getEntity(), it));
    }
    commitsBefore = due.isEmpty() ? Optional.empty() : reads.askForCommits(connection);
    reads.queue(
        connection,
        List.copyOf(due.keySet()),
        (entity, row) -> judge(requireNonNull(due.get(entity)), row));
    reads.queue(
        connection,
        List.copyOf(needingRows.keySet()),
        (entity, row) -> {
          if (row.isEmpty()) {
            long token = requireNonNull(needingRows.get(entity)).getToken();
            refusals.put(entity, new Refusal(token, RowVerdict.LACKS_PART));
          }
        });
    Sql.flush(connection);
  }

  public Set<String> doubted() {
    return refusals.keySet();
  }

  public Optional<Answer> refusal(Write write, long heldToken) {
    return Optional.ofNullable(refusals.get(write.getEntity()))
        .filter(
            it -> it.token() == write.getToken() && (isGuarded(write) || runsEventsOnRow(write)))
        .map(it -> RowVerdict.refusal(it.why(), heldToken));
  }

  /** See {@link RowChanges#requireUnchanged}. */
  public void requireUnchanged(List<Write> writes) throws SQLException {
    reads.queue(
        connection,
        writes.stream()
            .filter(it -> it.getKind() != Write.Kind.TOKEN_ONLY)
            .map(Write::getEntity)
            .filter(lastSeen::containsKey)
            .toList(),
        (entity, row) -> {
          if (!ReadBack.hashOf(row).equals(lastSeen.get(entity))) {
            throw new Entangled(Entangled.By.ROW);
          }
        });
  }

  /** It is queued before the updates' events, so what those change counts as another's. */
  public void readBack(List<Write> written) throws SQLException {
    Map<String, Write> byEntity = Maps.uniqueIndex(written, Write::getEntity);
    lastWritten.putAll(byEntity);
    reads.queue(
        connection,
        Lists.transform(written, Write::getEntity),
        (entity, row) -> {
          Write write = requireNonNull(byEntity.get(entity));
          arrivals.judge(write, row);
          note(write, row);
        });
  }

  /** Deferred triggers belong to the write that has set them off. */
  public void readBackAgain() throws SQLException {
    readBack(List.copyOf(lastWritten.values()));
  }

  /**
   * Under READ COMMITTED a write goes on from whatever was committed since its row was judged. What
   * it has replaced is locked by now, and another connection still sees just that.
   */
  public void requireNoneChangedMeanwhile() throws SQLException {
    List<String> written = lastWritten.keySet().stream().filter(judged::containsKey).toList();
    if (written.isEmpty()
        || Transactions.of(connection).isolation() != Session.Isolation.LATEST
        || hasNobodyCommitted()) {
      return;
    }
    Sql.flush(connection);
    Map<String, String> committed =
        SecondConnection.beside(connection).await(it -> hashesOf(it, written), NO_SECOND_READ);
    if (!judged.entrySet().containsAll(committed.entrySet())) {
      throw new SQLException("Someone else has changed the row while it was written.", "40001");
    }
  }

  private boolean hasNobodyCommitted() throws SQLException {
    return commitsBefore.isPresent()
        && reads.askForCommits(connection).orElseThrow().get().equals(commitsBefore.get().get());
  }

  private Map<String, String> hashesOf(Connection another, List<String> entities)
      throws SQLException {
    Map<String, String> hashes = new HashMap<>();
    reads.queue(another, entities, (entity, row) -> hashes.put(entity, ReadBack.hashOf(row)));
    Sql.flush(another);
    return hashes;
  }

  private Optional<Due> dueAmong(List<Write> following) {
    Optional<ReadBack> readBack = following.stream().findFirst().flatMap(this::readBackBefore);
    Write next =
        following.stream()
            .filter(it -> it.getKind() != Write.Kind.TOKEN_ONLY)
            .findFirst()
            .orElse(null);
    if (next == null) {
      return Optional.empty();
    }
    List<String> parts = new ArrayList<>();
    WrittenParts.importedPartOf(following.get(0)).map(PartDigest::of).ifPresent(parts::add);
    notes.flatMap(it -> it.digestOf(next.getEntity())).ifPresent(parts::add);
    parts.removeIf(PartDigest.UNKNOWN::equals);
    return Optional.of(new Due(next, parts, readBack));
  }

  /** Events pass a change of someone else's, but wait for a row that is gone. */
  private boolean runsEventsOnRow(Write write) {
    return write.getKind() == Write.Kind.TOKEN_ONLY
        && write.getEventsCount() > 0
        && !write.hasSeen()
        && notes
            .flatMap(it -> it.readBackOf(write.getEntity()))
            .filter(it -> it.statement().equals(reads.hash()))
            .filter(it -> !it.digest().equals(PartDigest.DELETED))
            .isPresent();
  }

  /** What is presumed is kept in the notes, since a later write will not say it again. */
  private Optional<ReadBack> readBackBefore(Write write) {
    Optional<ReadBack> presumed = ReadBack.presumedBefore(write);
    if (notes.isEmpty()) {
      return presumed;
    }
    presumed.ifPresent(it -> notes.get().presume(write.getEntity(), it));
    return notes.get().readBackOf(write.getEntity());
  }

  private void judge(Due due, ByteString row) {
    Write write = due.write();
    if (Restores.setsState(write)) {
      note(write, row); // It runs no statement if the row is right already.
      return;
    }
    String hash = ReadBack.hashOf(row);
    judged.put(write.getEntity(), hash);
    lastSeen.put(write.getEntity(), hash);
    arrivals.noteBefore(write.getEntity(), due.parts(), row);
    if (isAnothers(due, row)) {
      String why =
          row.isEmpty()
              ? "Someone else has deleted the row."
              : "The update would replace what someone else has put into the row.";
      refusals.put(write.getEntity(), new Refusal(write.getToken(), why));
    }
  }

  private boolean isAnothers(Due due, ByteString row) {
    ReadBack readBack = due.readBack().orElse(null);
    List<String> witnesses = new ArrayList<>(due.parts());
    if (readBack == null ? witnesses.isEmpty() : readBack.exact().equals(ReadBack.hashOf(row))) {
      return false;
    }
    String wanted = PartDigest.of(due.write().getValue());
    // A deletion's events need the row, although the deletion itself does not.
    if (!Succession.deletesAfterEvents(due.write())) {
      witnesses.add(wanted);
    }
    if (readBack == null) {
      return !PartDigest.explain(witnesses, row);
    }
    witnesses.add(readBack.digest());
    boolean isSameRead = readBack.statement().equals(reads.hash());
    if (!PartDigest.explain(witnesses, row)) {
      // After a move, the statements read tables that lack each row until it is written there.
      return !row.isEmpty()
          || isSameRead
          || readBack.isPresumed()
          || readBack.keys().equals(reads.hashOfKeys());
    }
    List<String> missing = PartDigest.broughtBack(due.write().getValue(), readBack.digest(), row);
    return !missing.isEmpty() && (isSameRead || wereRemoved(missing, readBack, row));
  }

  /** The statement that gave those fields may have been another, which gave more. */
  private boolean wereRemoved(List<String> missing, ReadBack readBack, ByteString row) {
    return switch (reads.scope(List.of(), PartDigest.namesIn(row), missing)) {
      case WHOLE_VALUE -> true;
      case SOME_FIELDS -> false;
      case UNKNOWN -> readBack.isPresumed() && !missing.stream().allMatch(reads::subtracts);
    };
  }

  private void note(Write write, ByteString row) {
    ReadBack found = ReadBack.of(reads, write.getValue(), row);
    lastSeen.put(write.getEntity(), found.exact());
    notes.ifPresent(it -> it.addReadBack(write, found));
  }

  /** An operator has allowed a restore, and an update that names the row which it replaces. */
  private static boolean isGuarded(Write write) {
    return write.getKind() == Write.Kind.UPDATE && !write.hasSeen();
  }
}
