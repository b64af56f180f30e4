package io.fencepost.node.routing;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A copy of a lock may be withdrawn before, while or after it waits. */
class PassedOnLocksTest {
  private final List<Long> released = new ArrayList<>();
  private final PassedOnLocks locks =
      new PassedOnLocks(release -> released.add(release.getRelease().getToken()));

  @Test
  void onlyTheCopyThatIsWithdrawnStopsWaiting() {
    CompletableFuture<Response> lost = copy(1);
    CompletableFuture<Response> next = copy(2);
    locks.withdraw(1);

    assertThat(lost).isCompletedExceptionally();
    assertThat(next).isNotDone();
  }

  @Test
  void aWithdrawnCopysGrantIsReleasedOnceInEitherOrder() {
    copy(1).complete(grant(10));
    copy(2).complete(grant(20));
    locks.withdraw(2);
    locks.withdraw(2);
    locks.withdraw(3);
    copy(3).complete(grant(30));

    assertThat(released).containsExactly(20L, 30L);
  }

  @Test
  void anOlderNodeMayRepeatItsIds() {
    CompletableFuture<Response> first = copy(0);
    CompletableFuture<Response> second = copy(0);
    assertThat(first.complete(grant(10))).isTrue();
    assertThat(second.complete(grant(20))).isTrue();

    assertThat(released).isEmpty();
  }

  @Test
  void theCopiesOfANodeStopWaitingWhenItFallsSilent() {
    locks.reach(Set.of("a", "b"));
    CompletableFuture<Response> frozen = copy(1, "a");
    CompletableFuture<Response> healthy = copy(2, "b");
    locks.reach(Set.of("b"));

    assertThat(frozen).isCompletedExceptionally();
    assertThat(healthy).isNotDone();
  }

  @Test
  void aNodeThatSendsCopiesIsServedAlthoughItCannotBeAsked() {
    locks.reach(Set.of("b"));
    CompletableFuture<Response> oneWay = copy(1, "a");
    locks.reach(Set.of("b", "c"));

    assertThat(oneWay).isNotDone();
  }

  private CompletableFuture<Response> copy(long id) {
    return copy(id, "");
  }

  private CompletableFuture<Response> copy(long id, String node) {
    CompletableFuture<Response> answer = new CompletableFuture<>();
    locks.track(Request.newBuilder().setId(id).setPassedOnBy(node).build(), answer);
    return answer;
  }

  private static Response grant(long token) {
    return Response.newBuilder().setGranted(Granted.newBuilder().setToken(token)).build();
  }
}
