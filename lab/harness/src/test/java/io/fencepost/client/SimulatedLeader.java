package io.fencepost.client;

import io.fencepost.core.Shard;
import io.fencepost.core.base.Settings;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Workers;
import io.fencepost.core.request.Call;
import io.fencepost.harness.timeline.Timeline;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LeaderReport;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import io.fencepost.protocol.Write;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** A real shard in simulated time, whose every commit takes equally long. */
final class SimulatedLeader extends Timeline implements Log, Databases, Workers {
  static final String ADDRESS = "leader:7400";
  static final String DATABASE = "billing";

  private static final HashRange ALL_KEYS = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  static final ClusterMap MAP =
      ClusterMap.newBuilder()
          .setCharter(
              Charter.newBuilder()
                  .setClusterId("halvard")
                  .setVersion(1)
                  .addMembers(Member.newBuilder().setName("leader").setAddress(ADDRESS))
                  .addShards(
                      ShardLayout.newBuilder().setId(1).setRange(ALL_KEYS).addReplicas("leader")))
          .addLeaders(ShardLeader.newBuilder().setShard(1).setNode("leader").setTerm(1))
          .build();

  private final long commitMicros;
  private final Shard shard;
  private long tickDueMicros = Long.MAX_VALUE;

  SimulatedLeader(long seed, long commitMicros) {
    super(seed, null);
    this.commitMicros = commitMicros;
    shard =
        new Shard(
            ALL_KEYS,
            List.of(Database.newBuilder().setId(1).setName(DATABASE).build()),
            Settings.DEFAULTS,
            new Ports(
                () -> 1_000 * nowMicros(),
                () -> nowMicros() / 1_000,
                this,
                new MemoryTables(),
                this,
                this,
                this,
                (split, child) -> {},
                () -> 1L << 30));
    onShard(0, () -> shard.beganLeading(1, 0));
    runFor(SECOND);
  }

  void handle(long afterMicros, Call call) {
    onShard(afterMicros, () -> shard.handle(call));
  }

  LeaderReport report() {
    return shard.report().orElseThrow();
  }

  @Override
  public void saw(Enum<?> sighting) {}

  @Override
  public void propose(long term, LogEntry entry) {
    onShard(commitMicros, () -> shard.replay(entry));
  }

  /** A round needs no sync, but waits in the same queues. */
  @Override
  public void confirm(long term, Runnable confirmed) {
    onShard(commitMicros / 2, confirmed);
  }

  @Override
  public <T> void run(Supplier<T> work, Consumer<T> done) {
    onShard(0, () -> done.accept(work.get()));
  }

  @Override
  public void offer(
      Database database, List<Write> writes, Consumer<List<Answer>> done, Consumer<String> failed) {
    Answer.Builder applied = Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED);
    List<Answer> answers =
        writes.stream().map(it -> applied.setToken(it.getToken()).build()).toList();
    onShard(MILLISECOND, () -> done.accept(answers));
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    onShard(MILLISECOND, () -> failed.accept("It cannot be read."));
  }

  private void onShard(long afterMicros, Runnable event) {
    after(
        afterMicros,
        () -> {
          event.run();
          tick();
        });
  }

  private void tick() {
    long micros = Math.min(SECOND, Math.max(0, shard.tick()) / 1_000 + 1);
    long dueMicros = nowMicros() + micros;
    if (dueMicros < tickDueMicros) {
      tickDueMicros = dueMicros;
      after(
          micros,
          () -> {
            if (tickDueMicros == dueMicros) {
              tickDueMicros = Long.MAX_VALUE;
              tick();
            }
          });
    }
  }
}
