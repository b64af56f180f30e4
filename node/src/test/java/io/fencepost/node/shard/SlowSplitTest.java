package io.fencepost.node.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.core.request.Caller;
import io.fencepost.node.Stalls;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A split on a disk that takes seconds to found the child. */
class SlowSplitTest {
  private static final long HALF = KeyHash.SPACE / 2;

  @TempDir Path root;

  @Test
  void requestsAreHeldForAsLongAsTheChildIsBeingFounded() throws Exception {
    Stalls.outlast();
    try (LocalShards cluster = new LocalShards(root, Long.MAX_VALUE)) {
      cluster.awaitWhole("a", 0);
      Path pipe = pipeAt(ShardFolder.of(cluster.folder("a"), 1).tokenSkip());
      CompletableFuture<Response> answer = new CompletableFuture<>();
      await()
          .atMost(LocalShards.PATIENCE)
          .until(
              () -> {
                for (String node : LocalShards.FOUNDERS) {
                  cluster.on(node).orElseThrow().reshape(LocalShards.toSplit(0, 1, HALF)).join();
                }
                return cluster.replica("a", 0).orElseThrow().getRange().getUntil() == HALF;
              });
      try {
        cluster.on("a").orElseThrow().submit(readInChild(), new Awaiting(answer));

        assertThat(answer)
            .as("the answer while the child is being founded")
            .failsWithin(Duration.ofSeconds(2))
            .withThrowableOfType(TimeoutException.class);
      } finally {
        Files.write(pipe, new byte[Long.BYTES]);
      }
      assertThat(answer).succeedsWithin(LocalShards.PATIENCE);
    }
  }

  /** The founding reads this file if it is there, and a pipe keeps it waiting like a busy disk. */
  private static Path pipeAt(Path file) throws IOException, InterruptedException {
    Files.createDirectories(file.getParent());
    assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
    return file;
  }

  private static Request readInChild() {
    String entity =
        Stream.iterate(0, number -> number + 1)
            .map(number -> "e" + number)
            .filter(name -> KeyHash.of(name) >= HALF)
            .findFirst()
            .orElseThrow();
    Request.Builder request = Request.newBuilder().setId(1).setEntity(entity);
    request.getReadBuilder();
    return request.build();
  }

  private record Awaiting(CompletableFuture<Response> response) implements Caller {
    @Override
    public void answer(Response answer) {
      response.complete(answer);
    }

    @Override
    public boolean isGone() {
      return false;
    }

    @Override
    public String name() {
      return "test";
    }
  }
}
