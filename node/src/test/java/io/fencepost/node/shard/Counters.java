package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.Maps;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.fencepost.core.request.Caller;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Saved;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/**
 * Keeps counting up some entities, each from a thread of its own that repeats a write until it is
 * saved. So every answer must be one more than the last: no write is lost, and none counts twice.
 */
public final class Counters implements AutoCloseable {
  private static final int ENTITIES = 24;
  private static final int WRITES_BETWEEN_STEPS = 20;
  private static final ByteString INCREMENT =
      ByteString.copyFromUtf8("[{\"op\": \"increment\", \"path\": \"/count\", \"value\": 1}]");
  private static final ByteString BEGIN =
      ByteString.copyFromUtf8("[{\"op\": \"add\", \"path\": \"\", \"value\": {\"count\":1}}]");

  public record Answer(CompletableFuture<Response> response) implements Caller {
    @Override
    public void answer(Response given) {
      response.complete(given);
    }

    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public String name() {
      return "counter";
    }
  }

  private final LocalShards cluster;
  private final ExecutorService threads = Executors.newFixedThreadPool(ENTITIES);
  private final List<Counter> counters;
  private final List<CompletableFuture<Void>> runs;
  private volatile boolean stopping;

  Counters(LocalShards cluster) {
    this.cluster = cluster;
    counters = IntStream.range(0, ENTITIES).mapToObj(n -> new Counter("patient/" + n)).toList();
    runs = counters.stream().map(it -> CompletableFuture.runAsync(it::run, threads)).toList();
  }

  /** Of every entity, and so of every shard. */
  void awaitMoreWrites() {
    Map<Counter, Integer> before = Maps.toMap(counters, counter -> counter.count);
    await("more writes")
        .atMost(LocalShards.PATIENCE)
        .until(
            () ->
                runs.stream().anyMatch(CompletableFuture::isDone)
                    || before.entrySet().stream()
                        .allMatch(it -> it.getKey().count >= it.getValue() + WRITES_BETWEEN_STEPS));
    runs.forEach(run -> run.getNow(null));
  }

  /** The first write's receipt has gone with its entity, and the last write has been delivered. */
  void stopAndCheck() {
    awaitMoreWrites();
    stopping = true;
    runs.forEach(CompletableFuture::join);
    try (StoreClient database = new StoreClient(cluster.database.address())) {
      for (Counter counter : counters) {
        assertThat(counter.save(1).getVersion()).isEqualTo(counter.firstVersion);
        await(counter.entity)
            .atMost(LocalShards.PATIENCE)
            .pollInterval(Duration.ofMillis(10))
            .until(() -> database.get(counter.entity).getToken() == counter.version);
        assertThat(database.get(counter.entity).getValue()).isEqualTo(value(counter.count));
      }
    }
  }

  @Override
  public void close() {
    stopping = true;
    threads.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(threads);
  }

  public static Request write(String entity, int number) {
    Part part =
        Part.newBuilder()
            .setDatabase(LocalShards.DATABASE)
            .setValue(number == 1 ? BEGIN : INCREMENT)
            .build();
    Patch.Builder patch =
        Patch.newBuilder().addParts(part).setReturnParts(true).setIdempotencyKey("n" + number);
    return Request.newBuilder().setId(number).setEntity(entity).setPatch(patch).build();
  }

  private static ByteString value(int count) {
    return ByteString.copyFromUtf8("{\"count\":" + count + "}");
  }

  private final class Counter {
    final String entity;
    volatile int count;
    long firstVersion;
    long version;
    private String node = "a";

    Counter(String entity) {
      this.entity = entity;
    }

    void run() {
      while (!stopping) {
        Saved saved = save(count + 1);
        assertThat(saved.getVersion()).isGreaterThan(version);
        // The answer to a second copy comes from the receipt, which holds no values.
        assertThat(saved.getPartsList()).allMatch(part -> part.getValue().equals(value(count + 1)));
        version = saved.getVersion();
        firstVersion = count == 0 ? version : firstVersion;
        count = count + 1;
      }
    }

    Saved save(int number) {
      Request request = write(entity, number);
      long startNanos = System.nanoTime();
      while (System.nanoTime() - startNanos < LocalShards.PATIENCE.toNanos()) {
        Optional<Response> response = cluster.on(node).map(shards -> send(shards, request));
        if (response.filter(Response::hasSaved).isPresent()) {
          return response.get().getSaved();
        }
        tryElsewhere(response.map(Response::getFailure).orElse(Failure.getDefaultInstance()));
      }
      throw new AssertionError("Write " + number + " of " + entity + " was never saved");
    }

    private Response send(Shards shards, Request request) {
      Answer answer = new Answer(new CompletableFuture<>());
      shards.submit(request, answer);
      return answer.response().orTimeout(LocalShards.PATIENCE.toSeconds(), TimeUnit.SECONDS).join();
    }

    private void tryElsewhere(Failure failure) {
      assertThat(failure.getCode())
          .as(failure.getDetail())
          .isIn(
              Code.CODE_UNSPECIFIED,
              Code.NOT_LEADER,
              Code.OUTCOME_UNKNOWN,
              Code.NO_QUORUM,
              Code.BUSY);
      List<String> nodes = LocalShards.NODES;
      node =
          failure.hasLeader()
              ? failure.getLeader().getNode()
              : nodes.get((nodes.indexOf(node) + 1) % nodes.size());
      Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(5));
    }
  }
}
