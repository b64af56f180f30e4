package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ThrottleTest extends ScriptedCluster {
  private static final int CALLS = 100;

  @Test
  void anOverloadedShardGetsALittleMoreThanItServes() {
    List<CompletableFuture<EntityRecord>> reads = read();
    List<Request> sent = first.takeAll();
    sent.subList(16, CALLS).forEach(first::refuseAsOverloaded);
    first.expectNothing();

    sent.subList(0, 16).forEach(first::read);
    sent = first.takeAll();
    assertThat(sent).hasSize(18);

    for (; !sent.isEmpty(); sent = first.takeAll()) {
      sent.forEach(first::read);
    }
    assertThat(reads).allMatch(read -> read.join().version() == 0);
  }

  @Test
  void aCommitIsNeverHeldBack() {
    CompletableFuture<Result> update = client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    Request lock = first.expect(LOCK);
    overload();

    first.grant(lock, 10, 1);

    first.takeAll().stream().filter(Request::hasCommit).forEach(first::save);
    assertSaved(update, 10);
  }

  @Test
  void callsThatGetNoAnswerDoNotHoldTheRestBackForLong() {
    overload();

    loop.advance(Duration.ofSeconds(3));

    assertThat(first.takeAll()).hasSize(CALLS);
  }

  @Test
  void oneEntitysFullQueueHoldsNobodyElseBack() {
    client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    first.failCopy(first.expect(LOCK), Code.BUSY);

    read();

    assertThat(first.takeAll()).hasSize(CALLS);
  }

  @Test
  void aNewLeaderGetsAllThatWasHeldBack() {
    overload();

    second.announceLeading(2);

    assertThat(second.takeAll()).hasSize(CALLS);
  }

  @Test
  void aCallThatIsAboutToTimeOutIsRefusedInsteadOfSent() {
    client.getAsync(PATIENT);
    Request read = first.expect(READ);
    CompletableFuture<?> patch = client.patchAsync(PATIENT, within(100), visit());
    first.refuseAsOverloaded(first.expect(PATCH));
    loop.advance(Duration.ofMillis(90));

    first.read(read);

    first.expectNothing();
    assertRefused(patch, Code.BUSY);
  }

  @Test
  void aWriteInDoubtStaysUnknownWhileItIsHeldBack() {
    CompletableFuture<?> patch = client.patchAsync(PATIENT, within(100), visit());
    first.expect(PATCH);
    second.announceLeading(2);
    second.refuseAsOverloaded(second.expect(PATCH));

    loop.advance(Duration.ofMillis(100));

    assertUnknown(patch);
  }

  private void overload() {
    read();
    first.takeAll().forEach(first::refuseAsOverloaded);
  }

  private List<CompletableFuture<EntityRecord>> read() {
    return IntStream.range(0, CALLS).mapToObj(call -> client.getAsync("other/" + call)).toList();
  }

  private static Patch visit() {
    return Patch.create().increment("billing", "/visits", 1);
  }
}
