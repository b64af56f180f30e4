package io.fencepost.harness.traffic;

import com.google.common.util.concurrent.RateLimiter;
import com.sun.management.UnixOperatingSystemMXBean;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Draws.Conduct;
import io.fencepost.harness.workload.Range;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ScheduledExecutorService;

/** A share of a workload's application servers, each a client object with its own connections. */
final class Clients implements Callers {
  /** Enough that a client very likely meets the leader of every shard of a small cluster. */
  private static final int GREETINGS = 16;

  /** Thousands at once would overflow the nodes' queues of connections to accept. */
  private static final int CONNECTIONS_A_SECOND = 2_000;

  private static final int OTHER_FILES = 500;

  private final Int2ObjectMap<Fencepost> byNumber = new Int2ObjectOpenHashMap<>();
  private final Beds beds;
  private final ScheduledExecutorService timer;

  Clients(String endpoints, int count, Share share, ScheduledExecutorService timer) {
    this.timer = timer;
    int nodes = endpoints.split(",", -1).length;
    beds = new Beds(share);
    int[] numbers = share.below(count).toArray();
    requireFiles((long) numbers.length * nodes);
    RateLimiter connections = RateLimiter.create(CONNECTIONS_A_SECOND);
    for (int number : numbers) {
      connections.acquire(nodes);
      byNumber.put(number, Fencepost.builder(endpoints).executor(Runnable::run).connect());
    }
  }

  @Override
  public Starter starter(Workload workload, History history, long zeroMicros) {
    var shared =
        new Caller.Shared(new Draws(workload), workload.databaseNames(), history, timer, beds);
    List<Options> optionsByStream = workload.traffic().stream().map(Clients::options).toList();
    return (call, whenEnded) -> {
      Caller caller = new Caller(shared, call, whenEnded);
      Fencepost client = byNumber.get(call.client());
      int stream = WriteIds.stream(call.id());
      if (stream == WriteIds.PRELOAD) {
        caller.update(client, Options.DEFAULTS);
        return;
      }
      Options options = optionsByStream.get(stream);
      if (workload.variants().locksFirstAt((call.dueMicros() - zeroMicros) / 1e6)) {
        options = options.withLockFirst(true);
      }
      switch (call.op()) {
        case READ -> caller.read(client, options);
        case PATCH -> caller.patch(client, options);
        case UPDATE -> update(caller, call, client, options, shared.draws());
      }
    };
  }

  @Override
  public void awaitConnected() {
    for (int entity = 0; entity < GREETINGS; entity++) {
      List<CompletableFuture<?>> reads = new ArrayList<>();
      for (Fencepost client : byNumber.values()) {
        reads.add(client.getAsync(Draws.key(entity)));
      }
      reads.forEach(CompletableFuture::join);
    }
  }

  @Override
  public void close() {
    byNumber.values().forEach(Fencepost::close);
  }

  private static void requireFiles(long connections) {
    if (ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
        && system.getMaxFileDescriptorCount() < connections + OTHER_FILES) {
      throw new IllegalStateException(
          "this machine's clients need %d open files; raise 'ulimit -n'"
              .formatted(connections + OTHER_FILES));
    }
  }

  private static void update(
      Caller caller, Call call, Fencepost client, Options usual, Draws draws) {
    TrafficStream stream = draws.shapeOf(call.id());
    Options options = stream.only() ? usual.withOnly(caller.databasesWritten()) : usual;
    if (call.conduct() != Conduct.NORMAL) {
      caller.freeze(client, options, (long) (stream.stallSeconds() * 1e6));
    } else if (stream.thinkMillis().equals(Range.ZERO)) {
      caller.update(client, options);
    } else {
      caller.updateAfterThinking(client, options, draws.thinkMicros(call.id()));
    }
  }

  private static Options options(TrafficStream stream) {
    Options timed = Options.DEFAULTS.withTimeout(Duration.ofMillis(stream.timeoutMillis()));
    return stream.leaseMillis() == 0
        ? timed
        : timed.withLease(Duration.ofMillis(stream.leaseMillis()));
  }
}
