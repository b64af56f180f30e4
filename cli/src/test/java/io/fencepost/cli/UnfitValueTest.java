package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Throwables;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.client.RefusedException;
import io.fencepost.protocol.Code;
import io.fencepost.testbed.DatabaseServer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A value that its column cannot keep is refused, and costs no other caller's update. */
final class UnfitValueTest {
  private static final int CALLERS = 30;

  @RegisterExtension
  final TestCluster cluster = new TestCluster(spec -> spec.nodes(1).shards(1).databases("records"));

  @TempDir Path folder;

  private final AtomicInteger entities = new AtomicInteger();

  @Test
  void commitsAndPatchesAreRefusedOneByOne() throws Exception {
    try (DatabaseServer server =
        DatabaseServer.start(DatabaseServer.Kind.POSTGRES, folder.resolve("server"))) {
      server.execute("CREATE TABLE profiles (id text PRIMARY KEY, kg numeric(5,1))");
      Path options =
          Files.writeString(
              folder.resolve("pharmacy.json"),
              "{\"columns\": {\"table\": \"profiles\", \"key_column\": \"id\", \"fields\": {\"kg\": \"kg\"}}}");
      CommandRun.of(
              "database",
              "add",
              "pharmacy",
              server.url(),
              "--options",
              options,
              "--dir",
              cluster.processes().directory())
          .assertSucceeded();
      Fencepost client = cluster.connect();

      requireOnlyTheUnfitRefused(
          client,
          (entity, part) -> client.updateAsync(entity, record -> Change.put("pharmacy", part)));
      requireOnlyTheUnfitRefused(
          client,
          (entity, part) -> client.patchAsync(entity, Patch.create().add("pharmacy", "", part)));
    }
  }

  /** Nothing is refused until the node knows the columns, so that is waited for. */
  private void requireOnlyTheUnfitRefused(
      Fencepost client, BiFunction<String, String, CompletableFuture<?>> write) {
    eventually()
        .untilAsserted(
            () -> {
              String entity = "patient/" + entities.incrementAndGet();
              List<CompletableFuture<Boolean>> saved =
                  IntStream.range(0, CALLERS)
                      .mapToObj(
                          n ->
                              write
                                  .apply(entity, "{\"kg\":" + n + (fits(n) ? "}" : ".25}"))
                                  .handle((done, failure) -> isSaved(failure)))
                      .toList();

              assertThat(saved)
                  .map(CompletableFuture::join)
                  .isEqualTo(IntStream.range(0, CALLERS).mapToObj(UnfitValueTest::fits).toList());
              assertThat(client.get(entity).part("pharmacy").orElseThrow()).doesNotContain(".25");
            });
  }

  private static boolean fits(int caller) {
    return caller % 3 != 2;
  }

  private static boolean isSaved(@Nullable Throwable failure) {
    if (failure != null) {
      RefusedException refusal =
          Throwables.getCausalChain(failure).stream()
              .filter(RefusedException.class::isInstance)
              .map(RefusedException.class::cast)
              .findFirst()
              .orElseThrow();
      assertThat(refusal.code()).isEqualTo(Code.INVALID);
      assertThat(refusal).hasMessageContaining("'/kg'").hasMessageContaining("numeric(5,1)");
    }
    return failure == null;
  }
}
