package io.fencepost.core.reign;

import static java.util.Objects.requireNonNullElse;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.core.compare.RowOverlay;
import io.fencepost.core.state.Fates;
import io.fencepost.core.state.GivenUp;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.Records;
import io.fencepost.core.state.Restored;
import io.fencepost.protocol.AdoptRequest;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Intent;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Adopts one database's rows, in batches: looks at the record, reads the row, and then takes a turn
 * of the entity's lock to look at the record again and log the part.
 *
 * <p>No lock is held while the database is asked, and none need be. No value is delivered for an
 * entity until its record has a part, and a part never goes away. So a row is current however long
 * ago it was read, if the record still has no part when the turn comes.
 *
 * <p>After a restore, a part from the backup counts only once its row is seen not to be ahead of
 * it. That is not logged, since it would cost a write for every part. A row that is ahead replaces
 * those of the part's fields that it holds, unless its data is older. Then it gives only its token.
 * If nothing tells which is older, the part stays unknown until an operator has chosen.
 */
final class Adopter {
  private static final int MAX_CHECKS_IN_FLIGHT = 2;
  private static final int MAX_CHECK_ENTITIES = 512;
  private static final int MAX_BATCHES_IN_FLIGHT = 4;
  private static final int FIRST_BATCH_ROWS = 16;
  private static final int MAX_BATCH_ROWS = 512;
  private static final int FULL_BATCH_BYTES = 1 << 20;
  private static final int MAX_UNREAD = 32_768;
  private static final int MAX_BYTES_BEHIND_LOCKS = 16 << 20;
  private static final long RETRY_MILLIS = 5;
  private static final long PATIENCE_NANOS = 10_000_000_000L;
  private static final Adoption PAUSED = Adoption.unavailable("It is paused.");

  private record Wanted(
      String entity, boolean urgent, long sinceNanos, List<Consumer<Adoption>> waiting) {}

  private record Turn(Wanted wanted, EntityLock lock, HeldRow row) {}

  /**
   * @param previous the token that the entity's next update for this database is to follow
   * @param part null if the record keeps its value
   */
  private record Judged(
      long baseVersion, long previous, @Nullable ByteString part, Adoption adoption) {}

  /** What a request waits for goes before what the import command does. */
  private static final class Lanes {
    final ArrayDeque<Wanted> urgent = new ArrayDeque<>();
    final ArrayDeque<Wanted> bulk = new ArrayDeque<>();

    ArrayDeque<Wanted> of(Wanted wanted) {
      return wanted.urgent() ? urgent : bulk;
    }

    int size() {
      return urgent.size() + bulk.size();
    }

    List<Wanted> take(int most) {
      List<Wanted> taken = new ArrayList<>();
      while (taken.size() < most && size() > 0) {
        taken.add(urgent.isEmpty() ? bulk.removeFirst() : urgent.removeFirst());
      }
      return taken;
    }
  }

  private final Context reign;
  private final Database database;
  private final Records records;
  private final GivenUp givenUp;
  private final Probe probe;

  /**
   * For each entity that the operator has chosen for, whether it keeps its part. Workers read it.
   */
  private final Map<String, Boolean> keepsPart = new ConcurrentHashMap<>();

  private final Map<String, Wanted> open = new HashMap<>();
  private final Set<String> owed = new HashSet<>();

  /** The tokens of those among them that have a part from a backup. */
  private final Map<String, Long> doubted = new HashMap<>();

  private final Lanes unchecked = new Lanes();
  private final Lanes unread = new Lanes();
  private int checksInFlight;
  private int batchesInFlight;
  private long bytesBehindLocks;
  private int batchRows = FIRST_BATCH_ROWS;
  private long bulkRowsDone;
  private long pausesSeen;

  Adopter(Context reign, Database database) {
    this.reign = reign;
    this.database = database;
    records = reign.state().records();
    givenUp = reign.state().queues().withId(database.getId()).givenUp();
    probe = new Probe(reign, database);
  }

  Database database() {
    return database;
  }

  /** As far as is known without asking it. */
  boolean isAway() {
    return isPaused() || probe.isAway();
  }

  /** Whether it is the database that the entity waits for, and not a worker, a lock or the log. */
  boolean owesRow(String entity) {
    return owed.contains(entity);
  }

  /** It may then be in the middle of a restore, and lack any row. */
  boolean isPaused() {
    return reign.state().queues().withId(database.getId()).isPaused();
  }

  void heedChoices(AdoptRequest request) {
    request.getKeepsPartsList().forEach(entity -> keepsPart.put(entity, true));
    request.getKeepsRowsList().forEach(entity -> keepsPart.put(entity, false));
  }

  /** Calls back once, later, unless the reign ends first. */
  void adopt(String entity, boolean urgent, Consumer<Adoption> done) {
    Wanted wanted = open.get(entity);
    if (wanted == null) {
      wanted = new Wanted(entity, urgent, nowNanos(), new ArrayList<>(1));
      open.put(entity, wanted);
      unchecked.of(wanted).add(wanted);
    }
    wanted.waiting().add(done);
  }

  /** The row keeps its place in line, for whoever asks next. */
  void withdraw(String entity, Consumer<Adoption> done) {
    Wanted wanted = open.get(entity);
    if (wanted != null) {
      wanted.waiting().remove(done);
    }
  }

  /** It rises for as long as the import command's rows get anywhere. */
  long bulkRowsDone() {
    return bulkRowsDone;
  }

  /** Sends on what has gathered. */
  void advance() {
    if (isPaused()) {
      pausesSeen++;
      unread.take(unread.size()).forEach(wanted -> finish(wanted, PAUSED));
    }
    while (unchecked.size() > 0 && checksInFlight < MAX_CHECKS_IN_FLIGHT) {
      check(unchecked.take(MAX_CHECK_ENTITIES));
    }
    while (unread.size() > 0 && batchesInFlight < MAX_BATCHES_IN_FLIGHT) {
      read(unread.take(batchRows));
    }
  }

  /** Whatever has been adopted gets no further than this, and so never waits for the database. */
  private void check(List<Wanted> batch) {
    checksInFlight++;
    reign
        .ports()
        .workers()
        .run(
            () -> batch.stream().map(this::partToken).toList(),
            tokens -> {
              checksInFlight--;
              for (int i = 0; i < batch.size(); i++) {
                checked(batch.get(i), tokens.get(i));
              }
            });
  }

  private OptionalLong partToken(Wanted wanted) {
    StoredRecord record = records.read(wanted.entity());
    return Adoption.hasPart(record, database.getId())
        ? OptionalLong.of(new PartTokens(record).of(database.getId()))
        : OptionalLong.empty();
  }

  private void checked(Wanted wanted, OptionalLong partToken) {
    if (partToken.isPresent() && !Restored.mayBeAhead(database, partToken.getAsLong())) {
      finish(wanted, Adoption.HAD_PART);
    } else if (isPaused()) {
      finish(wanted, PAUSED);
    } else if (unread.size() >= MAX_UNREAD) {
      finish(wanted, Adoption.unavailable("Too many rows wait to be read from it."));
    } else {
      owed.add(wanted.entity());
      partToken.ifPresent(token -> doubted.put(wanted.entity(), token));
      unread.of(wanted).add(wanted);
    }
  }

  private void read(List<Wanted> batch) {
    batchesInFlight++;
    long pausesBefore = pausesSeen;
    // Few rows are ahead of a backup, and their tokens tell which.
    boolean withValues = !batch.stream().map(Wanted::entity).allMatch(doubted::containsKey);
    Timers.Timer watch = probe.watchRead();
    reign
        .ports()
        .databases()
        .read(
            database,
            batch.stream().map(Wanted::entity).toList(),
            withValues,
            rows -> {
              reign.timers().cancel(watch);
              probe.answered();
              if (isPaused() || pausesSeen != pausesBefore) {
                batchesInFlight--;
                batch.forEach(wanted -> finish(wanted, PAUSED));
              } else {
                listLosses(rows, () -> takeTurns(batch, rows, withValues));
              }
            },
            error -> {
              reign.timers().cancel(watch);
              probe.suspect();
              readFailed(batch, error);
            });
  }

  /** The rows may only have been too large together, or one of them may be unreadable. */
  private void readFailed(List<Wanted> batch, String error) {
    batchesInFlight--;
    Adoption unreachable = Adoption.unavailable("The row could not be read (" + error + ").");
    if (batch.size() == 1) {
      finish(batch.get(0), unreachable);
    } else {
      batchRows = Math.max(1, Math.min(batchRows, batch.size() / 4));
      Lists.reverse(batch).forEach(wanted -> unread.of(wanted).addFirst(wanted));
      if (!probe.isAway()) {
        return;
      }
    }
    for (ArrayDeque<Wanted> lane : List.of(unread.urgent, unread.bulk)) {
      while (!lane.isEmpty() && isOverdue(lane.getFirst())) {
        finish(lane.removeFirst(), unreachable);
      }
    }
  }

  /** The lost past may have resynced the database, and its list of losses went with it. */
  private void listLosses(List<HeldRow> rows, Runnable then) {
    Fates fates = reign.state().queues().withId(database.getId()).fates();
    long wallMillis = reign.ports().wallClock().getAsLong();
    QueueControl.Builder control = QueueControl.newBuilder().setDatabase(database.getName());
    rows.stream()
        .flatMap(row -> fates.unnoted(row.getEntity(), row.getLostList()).stream())
        .forEach(loss -> control.addLosses(loss.toBuilder().setAtMs(wallMillis)));
    if (control.getLossesCount() == 0) {
      then.run();
    } else {
      reign.proposals().add(control.build(), then, () -> {});
    }
  }

  private void takeTurns(List<Wanted> batch, List<HeldRow> rows, boolean withValues) {
    long rowBytes = rows.stream().mapToLong(HeldRow::getSerializedSize).sum() / rows.size();
    long fitting = Math.max(1, FULL_BATCH_BYTES / Math.max(1, rowBytes));
    batchRows = (int) Math.min(fitting, Math.min(MAX_BATCH_ROWS, batchRows + rows.size()));
    List<Turn> turns = new ArrayList<>();
    for (int i = 0; i < batch.size(); i++) {
      Wanted wanted = batch.get(i);
      owed.remove(wanted.entity());
      Long partToken = doubted.remove(wanted.entity());
      if (partToken != null && !isNewer(rows.get(i), partToken)) {
        finish(wanted, Adoption.HAD_PART);
        continue;
      }
      if (!withValues) {
        owed.add(wanted.entity());
        unread.of(wanted).addFirst(wanted);
        continue;
      }
      if (Adoption.isNoRow(rows.get(i))) {
        finish(wanted, Adoption.NO_ROW);
        continue;
      }
      EntityLock lock = reign.locks().takeIfFree(wanted.entity(), "import");
      if (lock == null) {
        awaitLock(wanted, rows.get(i));
      } else {
        turns.add(new Turn(wanted, lock, rows.get(i)));
      }
    }
    if (turns.isEmpty()) {
      batchesInFlight--;
    } else {
      run(turns);
    }
  }

  private boolean isNewer(HeldRow row, long partToken) {
    return Adoption.isAhead(row, partToken, database)
        && !reign.state().lineage().supersedes(database.getId(), partToken, row.getToken());
  }

  /**
   * It goes before those who wait for the lock. They may be callers who went ahead without the row,
   * and more of those may come for as long as it is not adopted, so the lock may never be free.
   */
  private void awaitLock(Wanted wanted, HeldRow row) {
    Consumer<EntityLock> turn =
        lock -> {
          bytesBehindLocks -= row.getSerializedSize();
          batchesInFlight++;
          run(List.of(new Turn(wanted, lock, row)));
        };
    if (bytesBehindLocks < MAX_BYTES_BEHIND_LOCKS
        && reign.locks().takeNext(wanted.entity(), "import", turn)) {
      bytesBehindLocks += row.getSerializedSize();
    } else {
      retry(wanted, "Too many entities are locked.");
    }
  }

  private void run(List<Turn> turns) {
    reign
        .ports()
        .workers()
        .run(() -> turns.stream().map(this::judge).toList(), judged -> settle(turns, judged));
  }

  /** The lock keeps the record still while a worker reads it. */
  private Judged judge(Turn turn) {
    StoredRecord record = records.read(turn.wanted().entity());
    boolean hasOlderData = Adoption.hasOlderData(turn.row(), record, database);
    if (!hasOlderData && isUndated(turn.row(), record)) {
      Boolean choice = keepsPart.get(turn.wanted().entity());
      if (choice == null) {
        return new Judged(record.getVersion(), turn.row().getToken(), null, Adoption.UNDATED);
      }
      hasOlderData = choice;
    }
    if (hasOlderData) {
      return new Judged(record.getVersion(), turn.row().getToken(), null, Adoption.ADOPTED);
    }
    long own = new PartTokens(record).of(database.getId());
    // Without a part, that is the token of an event, which may still be queued.
    boolean followsRow = own == 0 || Adoption.isAhead(turn.row(), own, database);
    HeldRow row = withRestOfPart(turn.row(), record);
    return new Judged(
        record.getVersion(),
        followsRow ? turn.row().getToken() : own,
        row.getValue(),
        Adoption.of(row, record, database));
  }

  private boolean isUndated(HeldRow row, StoredRecord record) {
    return Adoption.mayHaveOlderData(row, record, database, givenUp)
        && !reign
            .ports()
            .databases()
            .matches(database, new RecordDraft(record).value(database.getId()), row.getValue());
  }

  private HeldRow withRestOfPart(HeldRow row, StoredRecord record) {
    if (!row.hasValue() || !Adoption.hasPart(record, database.getId())) {
      return row;
    }
    ByteString part = new RecordDraft(record).value(database.getId());
    try {
      return row.toBuilder()
          .setValue(
              RowOverlay.of(
                  database,
                  part,
                  reign.ports().databases().spelledAs(database, part, row.getValue()),
                  row.getUnwrittenColumnsList(),
                  Optional.of(row.getWithheld()).filter(any -> row.hasWithheld())))
          .build();
    } catch (IllegalArgumentException unreadable) {
      return row.toBuilder().setUnfit(String.valueOf(unreadable.getMessage())).build();
    }
  }

  private void settle(List<Turn> turns, List<Judged> judged) {
    boolean logged = false;
    for (int i = 0; i < turns.size(); i++) {
      logged |= settle(turns.get(i), judged.get(i));
    }
    if (logged) {
      // The batch keeps its place until it is replayed, so an import goes no faster than the log.
      reign.proposals().addOther(entry -> {}, () -> batchesInFlight--, () -> {});
    } else {
      batchesInFlight--;
    }
  }

  /** Returns whether it goes into the log. */
  private boolean settle(Turn turn, Judged judged) {
    if (judged.adoption().kind() != Adoption.Kind.ADOPTED) {
      finish(turn.wanted(), judged.adoption());

    } else if (reign.proposals().isFull()) {
      finish(turn.wanted(), Adoption.unavailable(reign.proposals().whyFull().getDetail()));
    } else {
      long token = reign.tokens().takeAbove(turn.row().getToken());
      if (token != 0) {
        log(turn, judged, token);
        return true;
      }
      retry(turn.wanted(), "The leader is reserving more tokens.");
    }
    reign.locks().passOn(turn.lock(), LockTable.NO_ENTRY);
    return false;
  }

  private void log(Turn turn, Judged judged, long token) {
    StepPart.Builder part =
        StepPart.newBuilder()
            .setDatabase(database.getId())
            .setAdopted(true)
            .setPrevious(judged.previous())
            .setKeepsValue(judged.part() == null)
            .setValue(requireNonNullElse(judged.part(), ByteString.EMPTY));
    Intent intent =
        Intent.newBuilder()
            .setEntity(turn.wanted().entity())
            .setBaseVersion(judged.baseVersion())
            .addSteps(Step.newBuilder().setToken(token).addParts(part))
            .build();
    reign
        .proposals()
        .add(
            intent,
            entry -> {
              reign.locks().passOn(turn.lock(), entry);
              finish(turn.wanted(), Adoption.ADOPTED);
            },
            () -> {});
  }

  private void retry(Wanted wanted, String why) {
    if (isOverdue(wanted)) {
      finish(wanted, Adoption.unavailable(why));
    } else {
      reign.timers().after(RETRY_MILLIS, () -> unchecked.of(wanted).add(wanted));
    }
  }

  private void finish(Wanted wanted, Adoption adoption) {
    open.remove(wanted.entity());
    doubted.remove(wanted.entity());
    owed.remove(wanted.entity());
    if (!wanted.urgent() && adoption.kind() != Adoption.Kind.UNAVAILABLE) {
      bulkRowsDone++;
    }
    wanted.waiting().forEach(done -> done.accept(adoption));
  }

  private boolean isOverdue(Wanted wanted) {
    return nowNanos() - wanted.sinceNanos() > PATIENCE_NANOS;
  }

  private long nowNanos() {
    return reign.ports().nanoClock().getAsLong();
  }
}
