package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.LOCK;
import static io.fencepost.protocol.Request.OperationCase.PATCH;
import static io.fencepost.protocol.Request.OperationCase.READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Request;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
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

  @Test
  void aWriteInDoubtIsSettledAheadOfAllThatIsHeldBack() {
    CompletableFuture<?> patch = client.patchAsync(PATIENT, visit());
    first.expect(PATCH);
    second.announceLeading(2);
    Request copy = second.expect(PATCH);
    read();
    second.takeAll().forEach(second::refuseAsOverloaded);
    second.refuseAsOverloaded(copy);

    loop.advance(Duration.ofMillis(20));

    second.refuseForGood(second.expect(PATCH), Code.PRECONDITION_FAILED);
    assertRefused(patch, Code.PRECONDITION_FAILED);
  }

  @Test
  void aNodeThatRefusesAllIsAskedSeldomHoweverManyShardsItLeads() {
    splitInto(8);
    overload();

    assertThat(answerFor(10, first::refuseAsOverloaded)).isBetween(3, 15);
  }

  @Test
  void aShardWithRoomIsNotHeldBackWithItsNeighbour() {
    splitInto(2);
    read();
    Predicate<Request> isHot = read -> KeyHash.of(read.getEntity()) < KeyHash.SPACE / 2;
    List<Request> sent = first.takeAll();
    sent.stream().filter(isHot).forEach(first::refuseAsOverloaded);

    read();

    assertThat(first.takeAll()).hasSameSizeAs(sent.stream().filter(isHot.negate()).toList());
  }

  @Test
  void otherRefusalsShareOneBudgetAndAreAllServedOnceThereIsRoom() {
    List<CompletableFuture<EntityRecord>> reads = read();

    assertThat(answerFor(10, read -> first.failCopy(read, Code.BUSY))).isLessThan(2 * CALLS + 65);

    answerFor(2, first::read);
    assertThat(reads).allMatch(read -> read.isDone() && read.join().version() == 0);
  }

  @Test
  void aCallThatIsRefusedAgainKeepsTheTimeOfItsFirstHold() {
    CompletableFuture<?> read = client.getAsync(PATIENT);

    answerFor(19, first::refuseAsOverloaded);

    assertRefused(read, Code.BUSY);
  }

  @Test
  void aLongWaitForALockCountsAsNoHoldAfterAnElection() {
    client.updateAsync(PATIENT, ScriptedCluster::noteVersion);
    first.refuseAsOverloaded(first.expect(LOCK));
    loop.advance(Duration.ofSeconds(20));
    first.expect(LOCK);
    second.announceLeading(2);

    second.refuseAsOverloaded(second.expect(LOCK));
    loop.advance(LONGEST_BACKOFF);

    second.expect(LOCK);
  }

  @Test
  void onceSomeCallsAreLostTheNewestGoFirst() {
    client.getAsync("open");
    Request open = first.expect(READ);
    client.getAsync("lost", within(100));
    first.refuseAsOverloaded(first.expect(READ));
    client.getAsync("old");
    client.getAsync("new");
    loop.advance(Duration.ofMillis(90));

    first.read(open);

    assertThat(first.expect(READ).getEntity()).isEqualTo("new");
  }

  @Test
  void onceSomeCallsAreLostTheOthersGiveUpAfterAThirdOfTheirTime() {
    client.getAsync("lost", within(6_000));
    List<CompletableFuture<EntityRecord>> reads = read();

    answerFor(9, first::refuseAsOverloaded);
    assertThat(reads).noneMatch(CompletableFuture::isDone);

    answerFor(5, first::refuseAsOverloaded);
    reads.forEach(read -> assertRefused(read, Code.BUSY));
  }

  @Test
  void aCallThatIsRefusedAgainDoesNotPassForTheNewest() {
    client.getAsync("open");
    Request open = first.expect(READ);
    client.getAsync("old");
    Request old = first.expect(READ);
    client.getAsync("also open");
    Request alsoOpen = first.expect(READ);
    client.getAsync("lost", within(100));
    first.refuseAsOverloaded(first.expect(READ));
    client.getAsync("new");
    client.getAsync("newer");
    loop.advance(Duration.ofMillis(90));
    first.read(open);
    first.expect(READ);

    first.refuseAsOverloaded(old);
    first.read(alsoOpen);

    assertThat(first.expect(READ).getEntity()).isEqualTo("new");
  }

  @Test
  void commitsThatAreRefusedShareOneBudgetAndAreAllSavedOnceThereIsRoom() {
    List<CompletableFuture<Result>> updates = update();
    first.takeAll().forEach(lock -> first.grant(lock, 10, 1));

    assertThat(answerFor(10, commit -> first.failCopy(commit, Code.BUSY)))
        .isLessThan(2 * CALLS + 65);

    answerFor(2, first::save);
    updates.forEach(update -> assertSaved(update, 10));
  }

  @Test
  void aClientThatIsTooSlowForItsGrantsTakesFewer() {
    update();
    loop.lagBy(Duration.ofSeconds(1));

    assertThat(answerFor(5, this::grantAndFence)).isLessThan(5 * CALLS);
  }

  @Test
  void fencedCommitsHoldNothingBackWhileTheClientKeepsUp() {
    update();
    first.takeAll().forEach(this::grantAndFence);

    first.takeAll().forEach(this::grantAndFence);

    assertThat(first.takeAll()).filteredOn(Request::hasLock).hasSize(CALLS);
  }

  @Test
  void whatPiledUpInAnOutageWaitsUntilTheNewLeaderServes() {
    read();
    answerFor(3, read -> first.failCopy(read, Code.NO_QUORUM));

    third.announce(second.leading(2));
    second.takeAll().forEach(probe -> second.failCopy(probe, Code.NOT_LEADER));
    second.announceLeading(2);

    List<Request> probes = second.takeAll();
    assertThat(probes).hasSize(1);
    second.read(probes.get(0));
    assertThat(second.takeAll()).hasSize(CALLS);
  }

  @Test
  void theQueueAfterAnOutageIsWaitedOutForAsLongAsItsCallsHaveTime() {
    List<CompletableFuture<EntityRecord>> reads = read();
    answerFor(3, read -> first.failCopy(read, Code.NO_QUORUM));
    first.announceLeading(2);

    answerFor(18, first::refuseAsOverloaded);
    answerFor(6, first::read);

    assertThat(reads).allMatch(read -> read.isDone() && read.join().version() == 0);
  }

  @Test
  void inALongOutageAllNodesTogetherAreProbedOnceASecond() {
    splitInto(24);
    read();
    int probes = 0;
    for (int step = 0; step < 2_000; step++) {
      for (ScriptedNode node : nodes) {
        List<Request> requests = node.takeAll();
        requests.forEach(read -> node.failCopy(read, Code.NO_QUORUM));
        probes += step < 1_000 ? 0 : requests.size();
      }
      loop.advance(Duration.ofMillis(10));
    }

    assertThat(probes).isBetween(8, 12);
  }

  @Test
  void shardsWithoutALeaderShareTheirProbes() {
    splitInto(24);
    read();

    int requests = answerFor(10, read -> first.failCopy(read, Code.NO_QUORUM));

    assertThat(requests).isLessThan(CALLS + 30);
  }

  @Test
  void aLeaderThatRefusesAProbeAsOverloadedHasShownThatItLeads() {
    client.patchAsync(PATIENT, visit());
    first.failCopy(first.expect(PATCH), Code.NO_QUORUM);
    loop.advance(Duration.ofMillis(20));

    first.refuseAsOverloaded(first.expect(READ));

    first.expect(PATCH);
  }

  /** Returns how many requests the first node got. */
  private int answerFor(int seconds, Consumer<Request> answer) {
    int count = 0;
    for (int millis = 0; millis < 1_000 * seconds; millis += 10) {
      List<Request> requests = first.takeAll();
      requests.forEach(answer);
      count += requests.size();
      loop.advance(Duration.ofMillis(10));
    }
    return count;
  }

  private void splitInto(int shards) {
    loop.runDueTasks();
    for (int i = 1; i < shards; i++) {
      first.announce(
          first.leading(1).toBuilder().setShard(1 + i).setFrom(KeyHash.SPACE / shards * i).build());
    }
  }

  private void grantAndFence(Request request) {
    if (request.hasLock()) {
      first.grant(request, 10, 1);
    } else if (request.hasCommit()) {
      first.refuseForGood(request, Code.FENCED);
    }
  }

  private List<CompletableFuture<Result>> update() {
    return IntStream.range(0, CALLS)
        .mapToObj(call -> client.updateAsync("other/" + call, ScriptedCluster::noteVersion))
        .toList();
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
