package io.fencepost.cli;

import static io.fencepost.cli.JavaClientTest.VISIT;
import static io.fencepost.cli.JavaClientTest.count;
import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.harness.cluster.LocalCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Has a cluster to itself, because leaders go on moving for a while after the faults. */
@Timeout(value = 5, unit = TimeUnit.MINUTES)
class JavaClientFailoverTest {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void everyUpdateAndPatchCountsOnceThoughTheLeaderIsKilledAndThenTheNextIsFrozen() {
    String entity = "contended";
    LocalCluster nodes = cluster.processes();
    try (Crowd updates = new Crowd(c -> c.update(entity, JavaClientTest::increment).version());
        Crowd patches = new Crowd(c -> c.patch(entity, VISIT).version())) {
      Runnable awaitProgress = () -> List.of(updates, patches).forEach(Crowd::awaitProgress);
      awaitProgress.run();
      String killed = nodes.leaderOf(entity);
      nodes.kill(killed);
      awaitProgress.run();
      nodes.start(killed);
      nodes.awaitReady();

      String frozen = nodes.leaderOf(entity);
      nodes.pause(frozen);
      try {
        awaitProgress.run();
      } finally {
        nodes.resume(frozen);
      }
      awaitProgress.run();

      List<Long> updated = updates.finish();
      List<Long> patched = patches.finish();
      EntityRecord record = cluster.connect().get(entity);
      assertThat(Stream.concat(updated.stream(), patched.stream())).doesNotHaveDuplicates();
      assertThat(count(record)).isEqualTo(updated.size());
      assertThat(record.part("records")).contains("{\"visits\":" + patched.size() + "}");
    }
  }

  /** Threads on several clients, each of which repeats one write for as long as it succeeds. */
  private final class Crowd implements AutoCloseable {
    private static final int CLIENTS = 3;
    private static final int THREADS_PER_CLIENT = 4;

    private final List<Fencepost> clients =
        Stream.generate(cluster::connect).limit(CLIENTS).toList();
    private final List<CompletableFuture<Void>> writers = new ArrayList<>();
    private final Queue<Long> versions = new ConcurrentLinkedQueue<>();
    private volatile boolean finishing;

    Crowd(ToLongFunction<Fencepost> write) {
      for (int i = 0; i < CLIENTS * THREADS_PER_CLIENT; i++) {
        Fencepost own = clients.get(i % CLIENTS);
        writers.add(
            CompletableFuture.runAsync(
                () -> {
                  while (!finishing) {
                    versions.add(write.applyAsLong(own));
                  }
                },
                writer -> new Thread(writer).start()));
      }
    }

    void awaitProgress() {
      int goal = versions.size() + 200;
      eventually().until(() -> versions.size() >= goal);
    }

    /** The version of every acknowledged write. Throws if any write failed. */
    List<Long> finish() {
      finishing = true;
      writers.forEach(CompletableFuture::join);
      return List.copyOf(versions);
    }

    @Override
    public void close() {
      finishing = true;
      clients.forEach(Fencepost::close);
    }
  }
}
