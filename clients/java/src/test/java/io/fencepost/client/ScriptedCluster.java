package io.fencepost.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ClusterMap;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.ShardLayout;
import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A client on a manual loop, and three scripted nodes with one shard, which the first leads. */
abstract class ScriptedCluster {
  static final String PATIENT = "patient/42";
  static final Duration TIMEOUT = Options.DEFAULTS.timeout();
  static final Duration LONGEST_BACKOFF = Duration.ofMillis(400);

  final ManualLoop loop = new ManualLoop();
  final ScriptedNode first = new ScriptedNode("first", loop, map());
  final ScriptedNode firstByDetour = new ScriptedNode("first", loop, map());
  final ScriptedNode second = new ScriptedNode("second", loop, map());
  final ScriptedNode third = new ScriptedNode("third", loop, map());
  final ScriptedNode newcomer = new ScriptedNode("newcomer", loop, map());
  final List<ScriptedNode> nodes = List.of(first, second, third);
  final Fencepost client =
      Fencepost.builder(first.address())
          .executor(Runnable::run)
          .maxOpenCalls(1_000)
          .connect(loop, this::open);

  private Transport.Stream open(
      String address, @Nullable String beyond, Transport.Listener listener) {
    assertThat(beyond).isIn(null, "first");
    return (beyond == null ? nodeAt(address) : firstByDetour).accept(listener);
  }

  static Options within(long millis) {
    return Options.DEFAULTS.withTimeout(Duration.ofMillis(millis));
  }

  /** Writes the version that it read into the pharmacy's part. */
  static Change noteVersion(EntityRecord record) {
    return Change.put("pharmacy", Long.toString(record.version()));
  }

  static Throwable failureOf(CompletableFuture<?> future) {
    assertThat(future).isCompletedExceptionally();
    return future.handle((result, failure) -> failure).join();
  }

  static void assertRefused(CompletableFuture<?> future, Code code) {
    assertThat(failureOf(future))
        .isInstanceOfSatisfying(
            RefusedException.class, refused -> assertThat(refused.code()).isEqualTo(code));
  }

  static void assertUnknown(CompletableFuture<?> future) {
    assertThat(failureOf(future)).isInstanceOf(UnknownOutcomeException.class);
  }

  static void assertSaved(CompletableFuture<Result> future, long token) {
    assertThat(future).isCompletedWithValue(new Result(token, true));
  }

  private ScriptedNode nodeAt(String address) {
    return Stream.concat(nodes.stream(), Stream.of(newcomer))
        .filter(node -> node.address().equals(address))
        .findAny()
        .orElseThrow();
  }

  static Charter charter(long version, String... names) {
    Charter.Builder charter = Charter.newBuilder().setClusterId("halvard").setVersion(version);
    for (String name : names) {
      charter.addMembers(Member.newBuilder().setName(name).setAddress(name + ":7400"));
    }
    charter.addShards(
        ShardLayout.newBuilder()
            .setId(1)
            .setRange(HashRange.newBuilder().setUntil(KeyHash.SPACE))
            .addAllReplicas(List.of(names)));
    return charter.build();
  }

  private static ClusterMap map() {
    return ClusterMap.newBuilder()
        .setCharter(charter(1, "first", "second", "third"))
        .addLeaders(ShardLeader.newBuilder().setShard(1).setNode("first").setTerm(1))
        .build();
  }
}
