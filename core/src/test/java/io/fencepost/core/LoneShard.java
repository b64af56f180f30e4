package io.fencepost.core;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.core.request.Digest;
import io.fencepost.protocol.AccessList;
import io.fencepost.protocol.AccessRule;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Cancel;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeysPage;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.ListKeysRequest;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;
import io.fencepost.protocol.Write;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A leader whose log commits at once, on a hand-driven clock. Only "records" is reachable. */
final class LoneShard implements Log, Databases, Workers, Caller {
  private final class Patchers implements Workers {
    @Override
    public <T> void run(Supplier<T> work, Consumer<T> done) {
      (patchersStalled ? heldTurns : tasks)
          .add(
              () -> {
                int readBefore = recordsRead;
                T result = work.get();
                costlyTurns += recordsRead - readBefore;
                done.accept(result);
              });
    }
  }

  private final List<Runnable> heldTurns = new ArrayList<>();
  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final List<Runnable> unsynced = new ArrayList<>();
  private final List<Runnable> heldAnswers = new ArrayList<>();
  private final Map<Long, Response> responses = new HashMap<>();
  private final Set<ByteString> backlogRowsRead = new HashSet<>();
  private int recordsRead;
  private int backlogScans;
  private final MemoryTables tables =
      new MemoryTables() {
        @Override
        public byte @Nullable [] get(Table table, byte[] key) {
          recordsRead += table == Table.RECORDS ? 1 : 0;
          return super.get(table, key);
        }

        @Override
        public boolean scan(Table table, byte[] from, byte[] until, Visitor visitor) {
          backlogScans += table == Table.BACKLOG ? 1 : 0;
          return super.scan(
              table,
              from,
              until,
              (key, row) -> {
                if (table == Table.BACKLOG) {
                  backlogRowsRead.add(ByteString.copyFrom(key));
                }
                return visitor.visit(key, row);
              });
        }
      };
  private final Supplier<Shard> newShard;

  private final List<Write> writesTaken = new ArrayList<>();
  private final List<Integer> entryBytes = new ArrayList<>();
  private final Set<String> rejected = new HashSet<>();
  private final Map<String, Duration> delays = new HashMap<>();
  private final TreeMap<Long, List<Runnable>> answersDue = new TreeMap<>();
  private final Map<List<String>, Long> appliedTokens = new HashMap<>();
  private Shard shard;
  private @Nullable ByteString readValue;
  private HeldRow.Since readSince = HeldRow.Since.SINCE_UNSPECIFIED;
  private boolean isUnlikeReadBack;
  private String troublesome = "";
  private Answer usualAnswer = Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED).build();
  private long nowNanos;
  private long wallErrorMillis;
  private long noise;
  private long readToken = -1;
  private int valuesThatFit = Integer.MAX_VALUE;
  private long diskBudgetBytes = 1L << 30;
  private long lastId;
  private boolean showsApplied;
  private boolean pharmacyUp;
  private boolean stalled;
  private boolean callerGone;
  private boolean syncsStalled;
  private boolean cutOff;
  private boolean answersHeld;
  private boolean patchersStalled;
  private int costlyTurns;
  private int ownRounds;
  private int writesReached = Integer.MAX_VALUE;
  private int newRequestsATick = Integer.MAX_VALUE;
  private List<String> shortOfDisk = List.of();

  /** The default settings, but for these. */
  LoneShard(Map<String, Integer> changes) {
    ObjectMapper mapper = new ObjectMapper();
    ObjectNode settings = mapper.valueToTree(Settings.DEFAULTS);
    changes.forEach(settings::put);
    newShard =
        () ->
            new Shard(
                HashRange.newBuilder().setUntil(1L << 32).build(),
                List.of(
                    Database.newBuilder().setId(1).setName("records").build(),
                    Database.newBuilder().setId(2).setName("pharmacy").build()),
                mapper.convertValue(settings.put("roundMicros", 0), Settings.class),
                new Ports(
                    () -> nowNanos,
                    () -> nowNanos / 1_000_000 + wallErrorMillis,
                    this,
                    tables,
                    this,
                    this,
                    new Patchers(),
                    this,
                    (split, child) -> {},
                    () -> diskBudgetBytes,
                    () -> noise,
                    OtherShards.none(() -> nowNanos / 1_000_000 + wallErrorMillis)));
    shard = newShard.get();
    shard.beganLeading(1, 0);
    settle();
  }

  void draw(long nextNoise) {
    noise = nextNoise;
  }

  void allowBacklogs(long bytes) {
    diskBudgetBytes = bytes;
  }

  void fillDisksOf(String... nodes) {
    shortOfDisk = List.of(nodes);
  }

  @Override
  public List<String> votersShortOfDisk() {
    return shortOfDisk;
  }

  /** The answer, or an empty one if the request has to wait. */
  Response ask(Request.Builder request) {
    return answerTo(send(request));
  }

  /** They arrive within one tick. Returns the id of the last. */
  long send(Request.Builder... requests) {
    for (Request.Builder request : requests) {
      shard.handle(Call.of(request.setId(++lastId).build(), this));
    }
    settle();
    return lastId;
  }

  /** As an older version would take it, which allowed a repeated name. */
  Response askAnOlderLeader(Request.Builder builder) {
    Request request = builder.setId(++lastId).build();
    shard.handle(new Call(request, this, Digest.CURRENT.of(request), null, List.of()));
    settle();
    return answerTo(lastId);
  }

  void cancel(long id, String entity) {
    Request.Builder request = Request.newBuilder().setId(id).setEntity(entity);
    shard.handle(Call.of(request.setCancel(Cancel.getDefaultInstance()).build(), this));
    settle();
  }

  /** The shard's thread runs on, but the log, the workers and the databases answer nothing. */
  void stall() {
    stalled = true;
  }

  /** Until {@link #reconnect}, whoever has sent a request is gone. */
  void hangUp() {
    callerGone = true;
  }

  void reconnect() {
    callerGone = false;
  }

  /** As when its thread is behind. */
  void limitNewRequests(int aTick) {
    newRequestsATick = aTick;
    settle();
  }

  /** No costly patch ends, while all else goes on. */
  void stallPatchers() {
    patchersStalled = true;
  }

  /** How many have run. */
  int costlyTurns() {
    return costlyTurns;
  }

  /** No follower answers. */
  void cutOff() {
    cutOff = true;
    stallSyncs();
  }

  /** No entry is committed, while all else goes on. */
  void stallSyncs() {
    syncsStalled = true;
  }

  /** The databases take what they are offered, but do not answer yet. */
  void holdAnswers() {
    answersHeld = true;
  }

  /** From now on, that database takes so long over a batch. */
  void delayAnswers(String database, Duration delay) {
    delays.put(database, delay);
  }

  /** As a slow database, which reports when its time is up and says nothing of the rest. */
  void reachOnly(int writesOfABatch) {
    writesReached = writesOfABatch;
  }

  void releaseAnswers() {
    answersHeld = false;
    tasks.addAll(heldAnswers);
    heldAnswers.clear();
    settle();
  }

  /** How often the followers were asked for a confirmation alone. */
  int ownRounds() {
    return ownRounds;
  }

  void resume() {
    cutOff = false;
    patchersStalled = false;
    tasks.addAll(heldTurns);
    heldTurns.clear();
    syncsStalled = false;
    tasks.addAll(unsynced);
    unsynced.clear();
    stalled = false;
    settle();
  }

  /** The first entries that waited are committed, late. Any proposed meanwhile are lost. */
  void resumeOnly(int entries) {
    tasks.addAll(unsynced.subList(0, entries));
    settle();
    unsynced.clear();
    syncsStalled = false;
  }

  Response answerTo(long id) {
    return responses.getOrDefault(id, Response.getDefaultInstance());
  }

  void pass(Duration time) {
    for (long millis = 0; millis < time.toMillis(); millis += 10) {
      nowNanos += 10_000_000;
      while (!answersDue.isEmpty() && answersDue.firstKey() <= nowNanos) {
        tasks.addAll(answersDue.pollFirstEntry().getValue());
      }
      settle();
    }
  }

  /** Ticks only when the shard asks for it, as a node does. Returns how often that was. */
  int sleepThrough(Duration time) {
    long endNanos = nowNanos + time.toNanos();
    int wakings = 0;
    for (long nanos = shard.tick(); nowNanos + nanos <= endNanos; nanos = shard.tick()) {
      nowNanos += nanos;
      wakings++;
      settle();
    }
    nowNanos = endNanos;
    return wakings;
  }

  /** The time passes without the shard getting to run. */
  void freeze(Duration time) {
    nowNanos += time.toNanos();
  }

  /** The shard has no leader for that long, and the next one's wall clock is off by that much. */
  void interruptReign(Duration time, Duration wallError) {
    shard.stoppedLeading();
    wallErrorMillis = wallError.toMillis();
    freeze(time);
    shard.beganLeading(2, 0);
    settle();
  }

  /** As after a confirmation that came too late. The term and the log go on. */
  void beginAnotherReign() {
    shard.stoppedLeading();
    shard.beganLeading(1, 0);
  }

  /** Its node has heard of that list. */
  void relist(long version, Database.Builder... databases) {
    shard.adoptDatabases(version, Stream.of(databases).map(Database.Builder::build).toList());
    settle();
  }

  /** Its node has heard of those rights. */
  void setAccess(long version, AccessRule.Builder... rules) {
    AccessList.Builder access = AccessList.newBuilder();
    Stream.of(rules).forEach(access::addRules);
    shard.adoptDatabases(version, shard.databases(), access.build());
    settle();
  }

  /** From a snapshot, on a node that has heard of no list but the first. */
  void restartWithFoundingList() {
    restartFrom(image -> {});
  }

  /** The same, from a snapshot whose image is changed like this. */
  void restartFrom(Consumer<ShardImage.Builder> change) {
    restart(change, () -> {});
  }

  /** From a snapshot. It sees that term's leader, and then leads by a clock that is off so much. */
  void restartAsFollowerIn(long term, Duration wallError) {
    wallErrorMillis = wallError.toMillis();
    restart(image -> {}, () -> shard.sawLeader(term));
  }

  private void restart(Consumer<ShardImage.Builder> change, Runnable beforeLeading) {
    ShardImage.Builder image = shard.image().get().toBuilder();
    change.accept(image);
    backlogRowsRead.clear();
    shard = newShard.get();
    shard.restore(image.build());
    beforeLeading.run();
    shard.beganLeading(3, 0);
    settle();
  }

  /** Why it failed, if it did. */
  Optional<Failure> control(QueueControl.Builder control) {
    return controls(List.of(control.build())).get(0);
  }

  /** They arrive within one tick. The outcomes are in the order in which they come. */
  List<Optional<Failure>> controls(List<QueueControl> controls) {
    List<Optional<Failure>> outcomes = new ArrayList<>();
    controls.forEach(control -> shard.control(control, outcomes::add));
    settle();
    return outcomes;
  }

  /** As after an override of the restart guard. */
  void skipTokens(long tokens) {
    shard.beganLeading(4, tokens);
    settle();
  }

  /** As after an override that went on without a voter. */
  void skipTerms() {
    shard.beganLeading(Shard.FORGOTTEN_TERMS, 0);
    settle();
  }

  /** Gives the keys from that hash on away. Returns why it failed, if it did. */
  Optional<Failure> split(long at) {
    return beginSplit(at).join();
  }

  CompletableFuture<Optional<Failure>> beginSplit(long at) {
    CompletableFuture<Optional<Failure>> done = new CompletableFuture<>();
    shard.split(Split.newBuilder().setAt(at).build(), done::complete);
    settle();
    return done;
  }

  /** The entities of all the writes that a database took. */
  List<String> delivered() {
    return Lists.transform(writesTaken, Write::getEntity);
  }

  List<Write> writesTaken() {
    return writesTaken;
  }

  boolean isAtRest(String database) {
    return shard.isAtRest(Database.newBuilder().setName(database).build());
  }

  KeysPage listKeys(ListKeysRequest.Builder request) {
    CompletableFuture<KeysPage> page = shard.listKeys(request.build());
    settle();
    return page.join();
  }

  LeaderReport report() {
    return shard.report().orElseThrow();
  }

  int recordsRead() {
    return recordsRead;
  }

  int storedRecordBytes() {
    return tables.rows(Storage.Table.RECORDS).values().stream().mapToInt(row -> row.length).sum();
  }

  /** Of each entry so far. */
  List<Integer> entryBytes() {
    return entryBytes;
  }

  int backlogScans() {
    return backlogScans;
  }

  int backlogRows() {
    return tables.rows(Storage.Table.BACKLOG).size();
  }

  /** Since the last restart. Each counts once. */
  int backlogRowsRead() {
    return backlogRowsRead.size();
  }

  QueueReport pharmacyQueue() {
    return shard.report().orElseThrow().getQueues(1);
  }

  /** With it go all others but "records". */
  void takePharmacyDown() {
    pharmacyUp = false;
  }

  void bringPharmacyBack() {
    pharmacyUp = true;
  }

  /** From now on, and with each write's own token. */
  void answerAll(Answer.Builder answer) {
    usualAnswer = answer.build();
  }

  /** From now on the databases can be read, and have that token for every entity. */
  void showToken(long token) {
    readToken = token;
  }

  /** From now on a database that is up can be read, as slowly as it takes a batch. */
  void showAppliedTokens() {
    showsApplied = true;
    readToken = -1;
  }

  /** Of every row, if values are asked for. */
  void showValue(String json) {
    readValue = ByteString.copyFromUtf8(json);
  }

  /** As a database that keeps digests says of the row that it shows. */
  void showSince(HeldRow.Since since) {
    readSince = since;
  }

  void showUnlikeReadBack() {
    isUnlikeReadBack = true;
  }

  void refuseReadsOfMoreThan(int values) {
    valuesThatFit = values;
  }

  void acceptAll() {
    rejected.clear();
  }

  void reject(String... entities) {
    rejected.addAll(List.of(entities));
  }

  /** Its writes get no answer, and a batch of nothing else fails. */
  void troubleOnly(String entity) {
    troublesome = entity;
  }

  int receipts() {
    return tables.rows(Storage.Table.RECEIPTS).size();
  }

  @Override
  public void propose(long term, LogEntry entry) {

    entryBytes.add(entry.getSerializedSize());
    (syncsStalled ? unsynced : tasks).add(() -> shard.replay(entry));
  }

  @Override
  public void confirm(long term, Runnable confirmed) {
    ownRounds++;
    (cutOff ? unsynced : tasks).add(confirmed);
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    Answer.Builder applied = usualAnswer.toBuilder();
    Answer none = Answer.newBuilder().setMessage("A row is locked").build();
    Answer rejection = Answer.newBuilder().setVerdict(Answer.Verdict.REJECTED).build();
    List<Answer> answers =
        writes.stream()
            .map(
                w ->
                    w.getEntity().equals(troublesome)
                        ? none
                        : rejected.contains(w.getEntity())
                            ? rejection
                            : applied.setToken(w.getToken()).build())
            .toList();
    boolean up = isUp(database) && (answers.isEmpty() || !answers.stream().allMatch(none::equals));
    if (up) {
      writes.stream().limit(writesReached).forEach(writesTaken::add);
    }
    List<Answer> given = new ArrayList<>(answers);
    given
        .subList(Math.min(writesReached, given.size()), given.size())
        .replaceAll(it -> Answer.getDefaultInstance());
    for (int i = 0; up && i < given.size(); i++) {
      List<String> row = List.of(database.getName(), writes.get(i).getEntity());
      appliedTokens.merge(row, given.get(i).getToken(), Math::max);
    }
    Runnable answer = up ? () -> done.accept(given) : () -> failed.accept("It is down");
    answerFrom(database, answer, answersHeld);
  }

  private boolean isUp(Database database) {
    return pharmacyUp || database.getName().equals("records");
  }

  private void answerFrom(Database database, Runnable answer, boolean held) {
    Duration delay = delays.get(database.getName());
    if (delay == null) {
      (held ? heldAnswers : tasks).add(answer);
    } else {
      answersDue.computeIfAbsent(nowNanos + delay.toNanos(), it -> new ArrayList<>()).add(answer);
    }
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    List<HeldRow> rows = new ArrayList<>();
    for (String entity : entities) {
      long applied = appliedTokens.getOrDefault(List.of(database.getName(), entity), 0L);
      long token = readToken < 0 ? applied : readToken;
      HeldRow.Builder row = HeldRow.newBuilder().setEntity(entity).setToken(token);
      rows.add(
          (withValues && readValue != null
                  ? row.setValue(readValue).setSince(readSince).setUnlikeReadBack(isUnlikeReadBack)
                  : row)
              .build());
    }
    if (withValues && entities.size() > valuesThatFit) {
      tasks.add(() -> failed.accept("The rows are too large for one read"));
    } else if (readToken >= 0 || (showsApplied && isUp(database))) {
      answerFrom(database, () -> answered.accept(rows), /* held= */ false);
    } else {
      tasks.add(() -> failed.accept("It cannot be read"));
    }
  }

  @Override
  public <T> void run(Supplier<T> work, Consumer<T> done) {
    tasks.add(() -> done.accept(work.get()));
  }

  @Override
  public void answer(Response response) {
    responses.put(response.getId(), response);
  }

  @Override
  public boolean isGone() {
    return callerGone;
  }

  @Override
  public String name() {
    return "caller";
  }

  private void settle() {
    for (shard.tick(newRequestsATick); !stalled && !tasks.isEmpty(); shard.tick(newRequestsATick)) {
      tasks.remove().run();
    }
  }
}
