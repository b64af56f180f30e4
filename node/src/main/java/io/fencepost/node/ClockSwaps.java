package io.fencepost.node;

import io.fencepost.core.port.CommitClock;
import io.fencepost.node.routing.Peers;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.MergeCall;
import io.fencepost.protocol.MergeGrpc;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Keeps this node's {@link CommitClock} in step with the other members'. */
final class ClockSwaps {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final CommitClock clock =
      new CommitClock(() -> System.nanoTime() / 1_000, System.currentTimeMillis() * 1_000);

  CommitClock clock() {
    return clock;
  }

  /** It does not wait for the answers. */
  void swap(Charter charter, String self, Peers peers) {
    List<CompletableFuture<Boolean>> answers =
        charter.getMembersList().stream()
            .filter(member -> !member.getName().equals(self))
            .map(member -> swapWith(member, peers))
            .toList();
    CompletableFuture.allOf(answers.toArray(CompletableFuture[]::new))
        .thenRun(
            () -> {
              if (answers.isEmpty() || answers.stream().anyMatch(CompletableFuture::join)) {
                clock.noteSet();
              }
            });
  }

  private CompletableFuture<Boolean> swapWith(Member member, Peers peers) {
    MergeCall call = MergeCall.newBuilder().setClockUs(clock.now()).build();
    return peers
        .call(member.getAddress(), MergeGrpc.getCallMethod(), call, PATIENCE)
        .handle(
            (reply, failure) -> {
              if (failure == null && reply.getClockUs() > 0) {
                clock.heard(member.getName(), reply.getClockUs());
              }
              return failure == null;
            });
  }
}
