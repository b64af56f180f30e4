package io.fencepost.client;

import static io.fencepost.harness.timeline.Timeline.MILLISECOND;
import static io.fencepost.harness.timeline.Timeline.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Application servers with round trips of 2 to 10 ms, whose calls all count on one entity. */
final class Crowd {
  static final String BUSY = "patient/7";

  final SimulatedLeader world;
  final List<SimulatedServer> servers = new ArrayList<>();

  private final long endMicros;
  private final List<Calls> streams = new ArrayList<>();

  /** What came of one stream of calls. */
  final class Calls {
    private final List<Long> waitsMillis = new ArrayList<>();
    private long lastSavedMicros = world.nowMicros();
    int begun;
    int saved;
    int savedMeanwhile;
    int mostRuns;
    long longestGapMillis;

    /** A call that failed has waited for ever. */
    long waitMillis(double quantile) {
      int index = (int) (quantile * begun);
      return index < saved
          ? waitsMillis.stream().sorted().skip(index).findFirst().orElseThrow()
          : Long.MAX_VALUE;
    }

    int failed() {
      return begun - saved;
    }

    private void track(CompletableFuture<Result> call) {
      long beganMicros = world.nowMicros();
      begun++;
      var unused = call.thenRun(() -> saved(beganMicros));
    }

    private void saved(long beganMicros) {
      long nowMicros = world.nowMicros();
      saved++;
      savedMeanwhile += nowMicros <= endMicros ? 1 : 0;
      waitsMillis.add((nowMicros - beganMicros) / MILLISECOND);
      longestGapMillis = Math.max(longestGapMillis, (nowMicros - lastSavedMicros) / MILLISECOND);
      lastSavedMicros = nowMicros;
    }

    @Override
    public String toString() {
      return "%d calls, %d failed, p50 %d ms, p99 %d ms, a gap of %d ms, %d runs at most"
          .formatted(begun, failed(), waitMillis(0.5), waitMillis(0.99), longestGapMillis, mostRuns)
          .replace(Long.MAX_VALUE + " ms", "endless");
    }
  }

  Crowd(long seed, int servers, long commitMillis, long seconds) {
    world = new SimulatedLeader(seed, commitMillis * MILLISECOND);
    for (int i = 0; i < servers; i++) {
      this.servers.add(new SimulatedServer(world, "server-" + i, world.between(2_000, 10_000)));
    }
    world.runFor(SECOND);
    endMicros = world.nowMicros() + seconds * SECOND;
  }

  /** Takes the first few servers out of {@link #servers}. */
  List<SimulatedServer> setApart(int count) {
    List<SimulatedServer> apart = List.copyOf(servers.subList(0, count));
    servers.subList(0, count).clear();
    return apart;
  }

  LongSupplier millis(long least, long most) {
    return () -> world.between(least * MILLISECOND, most * MILLISECOND);
  }

  Calls updates(List<SimulatedServer> from, double aSecond) {
    return updates(from, aSecond, () -> 0);
  }

  Calls updates(List<SimulatedServer> from, double aSecond, LongSupplier thinkMicros) {
    Calls calls = newCalls();
    arrive(from, aSecond, calls, server -> update(server, BUSY, thinkMicros, calls));
    return calls;
  }

  Calls locks(List<SimulatedServer> from, double aSecond, LongSupplier thinkMicros) {
    Calls calls = newCalls();
    arrive(
        from,
        aSecond,
        calls,
        server ->
            server
                .client
                .lockAsync(BUSY)
                .thenCompose(
                    grant -> count(grant.record(), thinkMicros).thenCompose(grant::commitAsync)));
    return calls;
  }

  /** Each of another entity of the shard. */
  void updatesElsewhere(List<SimulatedServer> from, double aSecond) {
    Calls calls = new Calls();
    arrive(from, aSecond, calls, server -> update(server, "" + world.anyLong(), () -> 0, calls));
  }

  /** Until every call has ended. No update may then be lost. */
  void run() {
    world.runFor(
        endMicros - world.nowMicros() + 2 * Options.DEFAULTS.timeout().toSeconds() * SECOND);
    CompletableFuture<EntityRecord> read = servers.get(0).client.getAsync(BUSY);
    world.runFor(SECOND);
    assertThat(countIn(read.getNow(null)))
        .isBetween(
            streams.stream().mapToInt(calls -> calls.saved).sum(),
            streams.stream().mapToInt(calls -> calls.begun).sum());
  }

  private Calls newCalls() {
    Calls calls = new Calls();
    streams.add(calls);
    return calls;
  }

  private void arrive(
      List<SimulatedServer> from,
      double aSecond,
      Calls calls,
      Function<SimulatedServer, CompletableFuture<Result>> call) {
    double chance = world.between(1, SECOND) / (double) SECOND;
    world.after(
        (long) (-StrictMath.log(chance) * SECOND / aSecond),
        () -> {
          if (world.nowMicros() < endMicros) {
            calls.track(call.apply(world.pick(from)));
            arrive(from, aSecond, calls, call);
          }
        });
  }

  private CompletableFuture<Result> update(
      SimulatedServer server, String entity, LongSupplier thinkMicros, Calls calls) {
    int[] runs = {0};
    long micros = thinkMicros.getAsLong();
    return server.client.updateComposeAsync(
        entity,
        record -> {
          calls.mostRuns = Math.max(calls.mostRuns, ++runs[0]);
          assertThat(record.isPreview() && runs[0] > 1).isFalse();
          return count(record, () -> micros);
        });
  }

  private CompletableFuture<Change> count(EntityRecord record, LongSupplier thinkMicros) {
    CompletableFuture<Change> change = new CompletableFuture<>();
    Change next = Change.put(SimulatedLeader.DATABASE, Integer.toString(countIn(record) + 1));
    world.after(thinkMicros.getAsLong(), () -> change.complete(next));
    return change;
  }

  private static int countIn(EntityRecord record) {
    return record.part(SimulatedLeader.DATABASE).map(Integer::parseInt).orElse(0);
  }
}
