package io.fencepost.harness.sim;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.Shard;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.core.request.Caller;
import io.fencepost.core.request.RequestCheck;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.QueueControl;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Write;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Two replicas of a shard on a faultless log. The database "up" answers, and "down" does not. */
final class ShardPair implements Databases, Log, Workers, Caller {
  private static final HashRange ALL_KEYS = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();
  private static final List<Database> DATABASES =
      List.of(
          Database.newBuilder().setId(1).setName("up").build(),
          Database.newBuilder().setId(2).setName("down").build());
  private static final long BUDGET_BYTES = 2_000;

  private final Queue<Runnable> events = new ArrayDeque<>();
  private final Map<String, Long> appliedTokens = new HashMap<>();
  private final List<MemoryStorage> storages = List.of(new MemoryStorage(), new MemoryStorage());
  private final List<Shard> replicas = storages.stream().map(this::replicaOn).toList();
  private long nowNanos;
  private int term;
  private int listVersion;
  private int unanswered;

  ShardPair() {
    changeLeader();
  }

  void send(Request request) {
    if (RequestCheck.problemWith(request).isEmpty()) {
      unanswered += request.hasCancel() ? 0 : 1;
      leader().handle(Call.of(request, this));
    }
  }

  void control(QueueControl control) {
    unanswered++;
    leader().control(control, failure -> unanswered--);
  }

  /** "down" is removed, and another database is added under its name. */
  void replaceDatabase() {
    advance(0);
    listVersion++;
    Database next = DATABASES.get(1).toBuilder().setId(2 + listVersion).build();
    leader().adoptDatabases(listVersion, List.of(DATABASES.get(0), next));
    advance(1);
  }

  /** As thousands of overrides would. The second time, it uses them all up. */
  void skipHalfOfAllTokens() {
    advance(0);
    leader().beganLeading(term, Limits.TOKEN_LIMIT / 2);
    advance(1);
  }

  /** Lets that much time pass at one stroke, and then runs whatever is due. */
  void advance(long millis) {
    nowNanos += millis * 1_000_000;
    do {
      while (!events.isEmpty()) {
        events.remove().run();
      }
      leader().tick();
    } while (!events.isEmpty());
  }

  /** The other replica takes over, after a restart from its own image. */
  void changeLeader() {
    advance(0);
    leader().stoppedLeading();
    term++;
    leader().restore(leader().image().get());
    leader().beganLeading(term, 0);
    advance(1);
  }

  ShardImage image() {
    return leader().image().get();
  }

  void restore(ShardImage image) {
    replicas.forEach(replica -> replica.restore(image));
  }

  void assertReplicasAgreeAndEveryRequestWasAnsweredOnce() {
    assertThat(leader().isServing()).isTrue();
    changeLeader();
    assertThat(unanswered).isZero();
    assertThat(replicas.get(0).image().get()).isEqualTo(replicas.get(1).image().get());
    assertThat(storages.get(0).fingerprint()).isEqualTo(storages.get(1).fingerprint());
    assertReceiptsAreCountedAsTheyAreStored();
  }

  /** A replica that is given no counts makes them from its table. */
  private void assertReceiptsAreCountedAsTheyAreStored() {
    ShardImage counted = image();
    ShardImage.Builder uncounted = counted.toBuilder();
    uncounted.getReceiptsBuilder().clearBytesByKeyPeriod();
    restore(uncounted.build());
    assertThat(image()).isEqualTo(counted);
  }

  @Override
  public void propose(long proposedTerm, LogEntry entry) {
    try {
      LogEntry stored = LogEntry.parseFrom(entry.toByteArray());
      events.add(() -> replicas.forEach(replica -> replica.replay(stored)));
    } catch (InvalidProtocolBufferException unreadable) {
      throw new UncheckedIOException(unreadable);
    }
  }

  @Override
  public void confirm(long confirmedTerm, Runnable confirmed) {
    events.add(confirmed);
  }

  @Override
  public <T> void run(Supplier<T> work, Consumer<T> done) {
    events.add(() -> done.accept(work.get()));
  }

  @Override
  public void answer(Response response) {
    unanswered--;
  }

  @Override
  public boolean isGone() {
    return false;
  }

  @Override
  public String name() {
    return "fuzzer";
  }

  private Shard leader() {
    return replicas.get(term % 2);
  }

  private Shard replicaOn(MemoryStorage storage) {
    Ports ports =
        new Ports(
            () -> nowNanos,
            () -> 0,
            this,
            storage,
            this,
            this,
            this,
            (split, child) -> {},
            () -> BUDGET_BYTES);
    return new Shard(ALL_KEYS, DATABASES, Settings.DEFAULTS, ports);
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    events.add(() -> failed.accept("It cannot be read."));
  }

  @Override
  public void offer(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    if (database.getName().equals("up")) {
      events.add(() -> answered.accept(writes.stream().map(this::apply).toList()));
    } else {
      events.add(() -> failed.accept("It is down."));
    }
  }

  private Answer apply(Write write) {
    long held = appliedTokens.getOrDefault(write.getEntity(), 0L);
    if (write.getToken() <= held) {
      return Answer.newBuilder().setVerdict(Answer.Verdict.STALE).setToken(held).build();
    }
    assertThat(write.getPrevious()).isEqualTo(held);
    appliedTokens.put(write.getEntity(), write.getToken());
    return Answer.newBuilder()
        .setVerdict(Answer.Verdict.APPLIED)
        .setToken(write.getToken())
        .build();
  }
}
