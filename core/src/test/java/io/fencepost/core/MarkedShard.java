package io.fencepost.core;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Settings;
import io.fencepost.core.marks.Marking;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.Marks;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.OtherShards;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.MarkChange;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardMark;
import io.fencepost.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A sole leader that keeps marks, and whose log a test can replace by an earlier copy. */
final class MarkedShard implements Log, Databases, Marks, Workers, Caller {
  private static final String SET = "[{\"op\": \"add\", \"path\": \"\", \"value\": {}}]";

  static final class Department {
    final Map<Integer, ShardMark> marks = new TreeMap<>();
    final List<Long> tokens = new ArrayList<>();
    boolean down;
    boolean hung;
    boolean isAnothers;
    boolean isEarlierVersion;
    int markCalls;
    int offeredWrites;
    Answer.Verdict verdict = Answer.Verdict.APPLIED;

    private ShardMark kept(ShardMark mark) {
      return isEarlierVersion ? mark.toBuilder().clearIdleSince().build() : mark;
    }

    private Answer take(Write write) {
      offeredWrites++;
      if (verdict != Answer.Verdict.APPLIED) {
        return Answer.newBuilder().setVerdict(verdict).setToken(write.getPrevious()).build();
      }
      Answer.Builder answer = Answer.newBuilder().setToken(write.getToken());
      if (tokens.contains(write.getToken())) {
        return answer.setVerdict(Answer.Verdict.STALE).build();
      }
      tokens.add(write.getToken());
      return answer.setVerdict(Answer.Verdict.APPLIED).build();
    }
  }

  final Department records = new Department();
  final Department pharmacy = new Department();
  final List<LogEntry> log = new ArrayList<>();
  Shard shard = newShard(true);

  /** As the node's charter has it. */
  long history;

  long wallAheadMillis;
  Consumer<Shard> onStart = fresh -> {};

  private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
  private final Random noise = new Random(1);
  private Response answer = Response.getDefaultInstance();
  private long nowNanos;
  private long term;
  private int keys;

  /** On that log, in a new term. */
  void start(List<LogEntry> disk) {
    start(disk, true);
  }

  /** The same, as a release that kept no marks. */
  void startWithoutMarks(List<LogEntry> disk) {
    start(disk, false);
  }

  private void start(List<LogEntry> disk, boolean keepsMarks) {
    List<LogEntry> copy = List.copyOf(disk);
    tasks.clear();
    log.clear();
    shard = newShard(keepsMarks);
    onStart.accept(shard);
    copy.forEach(this::commit);
    shard.beganLeading(++term, 0);
    pass(0);
  }

  /** Returns the update's token, or 0 if it was not saved. */
  long save(String database) {
    return ask(Requests.patch("key-" + ++keys, Requests.part(database, SET)))
        .getSaved()
        .getVersion();
  }

  Response read() {
    return ask(Request.newBuilder().setEntity(Requests.PATIENT).setRead(Read.getDefaultInstance()));
  }

  void pass(int millis) {
    for (int passed = 0; passed <= millis; passed += 5) {
      nowNanos += 5_000_000;
      for (shard.tick(); !tasks.isEmpty(); shard.tick()) {
        tasks.remove().run();
      }
    }
  }

  @Override
  public void propose(long inTerm, LogEntry entry) {
    tasks.add(() -> commit(entry));
  }

  @Override
  public void confirm(long inTerm, Runnable confirmed) {
    tasks.add(confirmed);
  }

  @Override
  public int shard() {
    return 0;
  }

  @Override
  public long replayedIndex() {
    return log.size();
  }

  @Override
  public void change(
      Database database,
      MarkChange change,
      boolean beforeDelivery,
      Consumer<List<ShardMark>> answered,
      Consumer<String> failed) {
    Department department = departmentOf(database);
    department.markCalls++;
    if (department.down) {
      tasks.add(() -> failed.accept("It is down"));
    } else if (department.isAnothers && beforeDelivery) {
      tasks.add(() -> failed.accept("Its fence is another's"));
    } else if (department.isAnothers) {
      tasks.add(() -> answered.accept(List.of()));
    } else if (!department.hung) {
      department.marks.compute(
          shard(),
          (id, old) ->
              change.getSeen().equals(old == null ? ShardMark.getDefaultInstance() : old)
                  ? department.kept(change.getNext())
                  : old);
      List<ShardMark> held = List.copyOf(department.marks.values());
      tasks.add(() -> answered.accept(held));
    }
  }

  @Override
  public boolean metAnothersStamp(Database database) {
    return departmentOf(database).isAnothers && !departmentOf(database).down;
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    Department department = departmentOf(database);
    if (department.down) {
      tasks.add(() -> failed.accept("It is down"));
      return;
    }
    List<Answer> answers = writes.stream().map(department::take).toList();
    tasks.add(() -> done.accept(answers));
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    HeldRow.Builder row = HeldRow.newBuilder().setValue(ByteString.copyFromUtf8("{}"));
    List<HeldRow> rows = entities.stream().map(it -> row.setEntity(it).build()).toList();
    tasks.add(withValues ? () -> answered.accept(rows) : () -> failed.accept("It cannot be read"));
  }

  @Override
  public <T> void run(Supplier<T> work, Consumer<T> done) {
    tasks.add(() -> done.accept(work.get()));
  }

  @Override
  public void answer(Response response) {
    answer = response;
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return "caller";
  }

  Response ask(Request.Builder request) {
    answer = Response.getDefaultInstance();
    shard.handle(Call.of(request.build(), this));
    pass(10);
    return answer;
  }

  private void commit(LogEntry entry) {
    log.add(entry);
    shard.replay(entry);
  }

  private Department departmentOf(Database database) {
    return database.getId() == 1 ? records : pharmacy;
  }

  private Shard newShard(boolean keepsMarks) {
    Shard made =
        new Shard(
            HashRange.newBuilder().setUntil(KeyHash.SPACE).build(),
            List.of(
                Database.newBuilder().setId(1).setName("records").build(),
                Database.newBuilder().setId(2).setName("pharmacy").build()),
            Settings.DEFAULTS,
            new Ports(
                () -> nowNanos,
                () -> nowNanos / 1_000_000 + wallAheadMillis,
                this,
                new MemoryTables(),
                this,
                this,
                this,
                this,
                (split, child) -> {},
                () -> 1L << 30,
                () -> noise.nextLong(),
                OtherShards.none(() -> 0)));
    if (keepsMarks) {
      made.keepMarks(new Marking(this, () -> history, ceiling -> 0));
    }
    return made;
  }
}
