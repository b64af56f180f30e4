package io.fencepost.core.compare;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.core.courier.Courier;
import io.fencepost.core.courier.ProgressLog;
import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.core.state.GivenUp;
import io.fencepost.core.state.QueueEntry;
import io.fencepost.core.state.RecordDraft;
import io.fencepost.core.state.RepairNotes;
import io.fencepost.core.state.ShardState;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.ListLossesRequest;
import io.fencepost.protocol.LossPage;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedPage;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.RecordCursor;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.Supplier;

/**
 * Says what databases should hold, for one reign. The shard's thread calls it and completes its
 * answers, but only fetchers read. Every answer fails with {@link Unanswerable} if the reign ends
 * first, because a split may have taken records away under the reader.
 */
public final class Expectations {
  /** Of whole records, since a part's value keeps its record in memory. */
  private static final int MAX_PAGE_BYTES = 4 << 20;

  /** They fit one {@code QueueControl}, even with the longest keys. */
  public static final int LOSSES_PER_PAGE = 1_000;

  /**
   * @param records how many were read, with a part for the database or without
   * @param predatesMapping see {@link ApplyQueue#predatesMapping}
   */
  public record Page(
      Database database,
      List<Expected> expected,
      int records,
      RecordCursor next,
      LongPredicate predatesMapping) {}

  /**
   * @param valueToken as in {@link Expected}
   * @param givenUp present if the database was meant to get this token without its data
   */
  public record Latest(long token, long valueToken, Optional<GiveUp> givenUp) {}

  private static final class Parts {
    final Map<String, StoredPart> byEntity = new LinkedHashMap<>();
    int records;
    long bytes;
    String last = "";
    RecordCursor next = RecordCursor.getDefaultInstance();

    /** Returns whether there is room for more. */
    boolean add(String entity, StoredRecord record, int database) {
      partOf(record, database).ifPresent(part -> byEntity.put(entity, part));
      last = entity;
      records++;
      bytes += record.getSerializedSize();
      return bytes < MAX_PAGE_BYTES;
    }
  }

  private final ShardState state;
  private final Ports ports;
  private final ProgressLog log;
  private final long term;
  private final LongConsumer raiseTokens;
  private final Function<ApplyQueue, Courier> couriers;
  private final Set<CompletableFuture<?>> unanswered = new LinkedHashSet<>();

  /** No callback of the ports may come once the reign has ended. */
  public Expectations(
      ShardState state,
      Ports ports,
      ProgressLog log,
      long term,
      Function<ApplyQueue, Courier> couriers,
      LongConsumer raiseTokens) {
    this.raiseTokens = raiseTokens;
    this.couriers = couriers;
    this.state = state;
    this.ports = ports;
    this.log = log;
    this.term = term;
  }

  /**
   * Reads the records, then the line, then the backlog. An update passes them in that order, so one
   * that is in a record and in neither of the others has been confirmed.
   */
  public CompletableFuture<Page> page(
      String database, RecordCursor from, long untilHash, int mostRecords) {
    ApplyQueue queue = queue(database);
    requireOwned(from.getHash());
    long until = Math.min(untilHash, state.range().getUntil());
    Database described = queue.database();
    CompletableFuture<Page> answer = promise();
    ports
        .fetchers()
        .run(
            () -> readParts(described.getId(), from, until, mostRecords),
            parts -> readQueue(queue, parts, answer));
    return answer;
  }

  /**
   * The same for those entities, or for as many of the first as fit. That is the page's number of
   * records, and it has no next.
   */
  public CompletableFuture<Page> pageOf(String database, List<String> entities) {
    ApplyQueue queue = queue(database);
    entities.forEach(entity -> requireOwned(KeyHash.of(entity)));
    int id = queue.database().getId();
    CompletableFuture<Page> answer = promise();
    ports.fetchers().run(() -> readParts(id, entities), parts -> readQueue(queue, parts, answer));
    return answer;
  }

  /**
   * The token of each entity's part, if it has one. A majority confirms this leader first, so no
   * token that any courier had delivered before this call is above these.
   */
  public CompletableFuture<Map<String, Latest>> latest(String database, List<String> entities) {
    ApplyQueue queue = queue(database);
    int id = queue.database().getId();
    entities.forEach(entity -> requireOwned(KeyHash.of(entity)));
    CompletableFuture<Map<String, Latest>> answer = promise();
    Supplier<Map<String, Latest>> read = () -> readLatest(id, queue.givenUp(), entities);
    ports.log().confirm(term, () -> ports.fetchers().run(read, it -> fulfil(answer, it)));
    return answer;
  }

  /**
   * The entities whose token in the database is none of their chain's: a queued update follows an
   * older one, and is itself newer. That stays true whatever has been delivered since.
   */
  public CompletableFuture<Set<String>> foreign(String database, Map<String, Long> held) {
    ApplyQueue queue = queue(database);
    held.keySet().forEach(entity -> requireOwned(KeyHash.of(entity)));
    List<QueueEntry> line = queue.line().between(0, queue.line().end());
    CompletableFuture<Set<String>> answer = promise();
    ports.fetchers().run(() -> findForeign(queue, line, held), it -> fulfil(answer, it));
    return answer;
  }

  /**
   * One for each search, or for as many of the first as fit. A repair may then use their tokens.
   */
  public CompletableFuture<List<NextUpdate>> nextUpdates(
      String database, List<NextUpdate.Search> searches) {
    ApplyQueue queue = queue(database);
    searches.forEach(search -> requireOwned(KeyHash.of(search.entity())));
    List<QueueEntry> line = queue.line().between(0, queue.line().end());
    CompletableFuture<List<NextUpdate>> answer = promise();
    ports
        .fetchers()
        .run(
            () -> NextUpdate.findEach(queue, line, searches, MAX_PAGE_BYTES),
            found -> {
              found.stream()
                  .flatMap(next -> next.update().stream())
                  .forEach(update -> couriers.apply(queue).expectRestores(update.token()));
              fulfil(answer, found);
            });
    return answer;
  }

  /**
   * Whatever the database has lost by now is that resync's to repair.
   *
   * @return where the shard's keys end
   */
  public CompletableFuture<Long> beginResync(String database, long hash, long resync) {
    ApplyQueue queue = queue(database);
    requireOwned(hash);
    QueueControl begins =
        QueueControl.newBuilder().setDatabase(database).setResyncBegins(resync).build();
    CompletableFuture<Long> answer = promise();
    afterWitnesses(
        queue, answer, () -> log.add(begins, () -> fulfil(answer, state.range().getUntil())));
    return answer;
  }

  /** Whether the database has lost nothing more since that resync began, up to this call. */
  public CompletableFuture<Boolean> isUndisturbed(String database, long resync) {
    ApplyQueue queue = queue(database);
    CompletableFuture<Boolean> answer = promise();
    afterWitnesses(queue, answer, () -> fulfil(answer, queue.witnesses().isUndisturbed(resync)));
    return answer;
  }

  /** The page, or its beginning, with what waits behind each of its chains. */
  public CompletableFuture<ParkedPage> withStakes(String database, ParkedPage page) {
    ApplyQueue queue = queue(database);
    List<QueueEntry> line = queue.line().between(0, queue.line().end());
    CompletableFuture<ParkedPage> answer = promise();
    ports.fetchers().run(() -> Stakes.addTo(page, queue, line), found -> fulfil(answer, found));
    return answer;
  }

  /** A majority confirms this leader first, so that no entity which was saved before is missing. */
  public CompletableFuture<KeysPage> keys(ListKeysRequest request) {
    requireOwned(request.getFrom().getHash());
    KeyScan scan = new KeyScan(request, state);
    CompletableFuture<KeysPage> answer = promise();
    ports.log().confirm(term, () -> ports.fetchers().run(scan::run, it -> fulfil(answer, it)));
    return answer;
  }

  /** A majority confirms this leader first, so that none which was logged before is missing. */
  public CompletableFuture<LossPage> losses(ListLossesRequest request) {
    RepairNotes notes = queue(request.getDatabase()).repairNotes();
    requireOwned(request.getFromHash());
    HashRange rest = state.range().toBuilder().setFrom(request.getFromHash()).build();
    CompletableFuture<LossPage> answer = promise();
    Supplier<LossPage> read =
        () ->
            LossPage.newBuilder()
                .setNextHash(rest.getUntil())
                .addAllLosses(
                    request.hasAfter()
                        ? notes.lossesAfter(request.getAfter(), rest.getUntil(), LOSSES_PER_PAGE)
                        : notes.losses(rest, LOSSES_PER_PAGE))
                .build();
    ports.log().confirm(term, () -> ports.fetchers().run(read, it -> fulfil(answer, it)));
    return answer;
  }

  /** It may only begin to reserve them, so ask until a grant's token is above that one. */
  public CompletableFuture<Void> outbid(long token) {
    if (token < Limits.ROW_TOKEN_LIMIT) {
      raiseTokens.accept(token);
    }
    return CompletableFuture.allOf();
  }

  public void end() {
    List.copyOf(unanswered).forEach(it -> it.completeExceptionally(Unanswerable.notLeader()));
  }

  private void afterWitnesses(ApplyQueue queue, CompletableFuture<?> answer, Runnable then) {
    Consumer<String> refuse =
        why -> {
          unanswered.remove(answer);
          answer.completeExceptionally(new Unanswerable(why));
        };
    if (queue.rewinds().isUnderWay()) {
      refuse.accept("The database is being rewound.");
      return;
    }
    couriers
        .apply(queue)
        .readWitnessesBack(
            failure ->
                failure.map("The database did not answer: "::concat).ifPresentOrElse(refuse, then));
  }

  private Parts readParts(int database, RecordCursor from, long untilHash, int mostRecords) {
    Parts parts = new Parts();
    boolean reachedEnd =
        state
            .records()
            .readFrom(
                from,
                untilHash,
                (entity, record) ->
                    parts.add(entity, record, database) && parts.records < mostRecords);
    RecordCursor.Builder next = RecordCursor.newBuilder().setHash(untilHash);
    if (!reachedEnd) {
      next.setHash(KeyHash.of(parts.last)).setAfter(parts.last);
    }
    parts.next = next.build();
    return parts;
  }

  private Parts readParts(int database, List<String> entities) {
    Parts parts = new Parts();
    for (String entity : entities) {
      if (!parts.add(entity, state.records().read(entity), database)) {
        break;
      }
    }
    return parts;
  }

  /** An update that the database has confirmed is not offered again, though it is still queued. */
  private void readQueue(ApplyQueue queue, Parts parts, CompletableFuture<Page> answer) {
    couriers.apply(queue).afterProgress(() -> readTrimmedQueue(queue, parts, answer));
  }

  private void readTrimmedQueue(ApplyQueue queue, Parts parts, CompletableFuture<Page> answer) {
    List<QueueEntry> line = queue.line().between(0, queue.line().end());
    boolean onDisk = queue.backlogCount() > 0 || queue.parked() > 0;
    ports
        .fetchers()
        .run(
            () -> expect(queue, parts.byEntity, line, onDisk),
            expected -> {
              expected.stream()
                  .filter(part -> part.confirmed() < part.token())
                  .forEach(part -> couriers.apply(queue).expectRestores(part.token()));
              fulfil(
                  answer,
                  new Page(
                      queue.database(),
                      expected,
                      parts.records,
                      parts.next,
                      queue::predatesMapping));
            });
  }

  /** The oldest entry that the queue holds of an entity names the last that was confirmed. */
  private static List<Expected> expect(
      ApplyQueue queue, Map<String, StoredPart> parts, List<QueueEntry> line, boolean onDisk) {
    Map<String, QueueEntry> oldest = new HashMap<>();
    line.stream()
        .filter(entry -> parts.containsKey(entry.entity()))
        .forEach(entry -> keepOldest(oldest, entry));
    List<Expected> expected = new ArrayList<>();
    parts.forEach(
        (entity, part) -> {
          if (onDisk) {
            queue
                .backlog()
                .readChain(
                    entity,
                    0,
                    shelved -> {
                      keepOldest(oldest, shelved);
                      return false;
                    });
          }
          QueueEntry next = oldest.get(entity);
          long reached = Math.min(part.getToken(), next == null ? Long.MAX_VALUE : next.previous());
          Optional<ParkedChain> parked =
              onDisk && reached < part.getToken()
                  ? queue.backlog().parkedChain(entity)
                  : Optional.empty();
          expected.add(
              new Expected(
                  entity,
                  part.getToken(),
                  RecordDraft.valueTokenOf(part),
                  part.getValue(),
                  RecordDraft.isFromUnfencedRow(part),
                  reached,
                  reached < part.getToken() && next != null && !next.first(),
                  parked,
                  reached < part.getToken()
                      ? queue.resumptions().above(entity, reached)
                      : Optional.empty(),
                  next == null ? ByteString.EMPTY : baseOf(queue, next),
                  next != null && buildsOnRow(queue, next)));
        });
    return expected;
  }

  /** A part replaces a table's whole row, so only events and statements build on what is there. */
  private static boolean buildsOnRow(ApplyQueue queue, QueueEntry update) {
    return update.keepsValue() || queue.database().getJdbc().hasStatements();
  }

  private static ByteString baseOf(ApplyQueue queue, QueueEntry oldest) {
    ByteString part = oldest.replaces();
    return part == null || !buildsOnRow(queue, oldest) || queue.givenUp().hasAnyOf(oldest.entity())
        ? ByteString.EMPTY
        : part;
  }

  private static Set<String> findForeign(
      ApplyQueue queue, List<QueueEntry> line, Map<String, Long> held) {
    List<QueueEntry> entries = new ArrayList<>(line);
    held.forEach(
        (entity, token) ->
            queue
                .backlog()
                .readChain(
                    entity,
                    token,
                    next -> {
                      entries.add(next);
                      return false;
                    }));
    Set<String> foreign = new LinkedHashSet<>();
    for (QueueEntry entry : entries) {
      Long token = held.get(entry.entity());
      if (token != null && entry.previous() < token && token < entry.token()) {
        foreign.add(entry.entity());
      }
    }
    return foreign;
  }

  private static void keepOldest(Map<String, QueueEntry> oldest, QueueEntry queued) {
    oldest.merge(
        queued.entity(), queued, (one, other) -> one.previous() <= other.previous() ? one : other);
  }

  private Map<String, Latest> readLatest(int database, GivenUp givenUp, List<String> entities) {
    Map<String, Latest> latest = new HashMap<>();
    for (String entity : entities) {
      partOf(state.records().read(entity), database)
          .map(
              part ->
                  new Latest(
                      part.getToken(),
                      RecordDraft.valueTokenOf(part),
                      givenUpOf(givenUp, entity, part)))
          .ifPresent(found -> latest.put(entity, found));
    }
    return latest;
  }

  /** Later events do not bring the value that was given up, and giving them up leaves it. */
  private static Optional<GiveUp> givenUpOf(GivenUp givenUp, String entity, StoredPart part) {
    return givenUp.find(entity, RecordDraft.valueTokenOf(part));
  }

  private static Optional<StoredPart> partOf(StoredRecord record, int database) {
    return record.getPartsList().stream().filter(it -> it.getDatabase() == database).findAny();
  }

  private ApplyQueue queue(String database) {
    ApplyQueue queue = state.queues().named(database);
    if (queue == null) {
      throw new Unanswerable(Failures.unknownDatabase(database).getDetail());
    }
    return queue;
  }

  private void requireOwned(long hash) {
    if (!KeyHash.contains(state.range(), hash)) {
      throw Unanswerable.notLeader();
    }
  }

  private <T> CompletableFuture<T> promise() {
    CompletableFuture<T> answer = new CompletableFuture<>();
    unanswered.add(answer);
    return answer;
  }

  private <T> void fulfil(CompletableFuture<T> answer, T value) {
    unanswered.remove(answer);
    answer.complete(value);
  }
}
