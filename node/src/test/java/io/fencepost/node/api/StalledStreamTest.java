package io.fencepost.node.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Response;
import io.netty.channel.embedded.EmbeddedChannel;
import java.lang.ref.Reference;
import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A client that leaves a few megabytes unread, which is too little to break the node's budget. */
class StalledStreamTest implements Exchange.Carrier {
  private static final long BUDGET_BYTES = 1L << 30;
  private static final int ANSWERS = 8;

  private final EmbeddedChannel clock = new EmbeddedChannel();
  private final Exchanges exchanges =
      new Exchanges(new UnfoundedNode(), new Admission(BUDGET_BYTES), BUDGET_BYTES);
  private final Exchange exchange = new Exchange(exchanges, "reader", clock::eventLoop, this);
  private Runnable readOneAnswer = () -> {};
  private boolean aborted;

  @BeforeEach
  void answersPileUp() {
    clock.freezeTime();
    exchanges.tryAdd(exchange);
    Failure large = Failure.newBuilder().setDetail("x".repeat(1_000_000)).build();
    for (int id = 0; id < ANSWERS; id++) {
      exchange.answer(Response.newBuilder().setId(id).setFailure(large).build());
    }
    clock.runPendingTasks();
  }

  @Test
  void oneThatReadsNothingLosesItsStreamAndTheMemoryComesBack() {
    pass(Exchange.STALL_LIMIT.toSeconds() - 1);
    assertThat(aborted).isFalse();

    pass(1);
    assertThat(aborted).isTrue();
    assertThat(exchanges.heldBytes()).isZero();
  }

  @Test
  void soDoesOneThatStopsLater() {
    readOneAnswer.run();
    pass(2 * Exchange.STALL_LIMIT.toSeconds());

    assertThat(aborted).isTrue();
  }

  @Test
  void oneThatReadsSlowlyKeepsIt() {
    for (int read = 0; read < ANSWERS; read++) {
      pass(Exchange.STALL_LIMIT.toSeconds() - 1);
      readOneAnswer.run();
    }
    pass(3 * Exchange.STALL_LIMIT.toSeconds());

    assertThat(aborted).isFalse();
    assertThat(exchanges.heldBytes()).isZero();
  }

  @Test
  void soLongAsAStreamThatHasEndedLeavesAnAnswerUnreadThatIsCounted() {
    exchange.stop();

    assertThat(exchanges.heldBytes())
        .as("the answer at the socket")
        .isBetween(1_000_000L, 1_001_000L);
    exchange.drop();
    assertThat(exchanges.heldBytes()).isZero();
  }

  @Test
  void noTimerKeepsAStreamThatWasDropped() {
    exchange.drop();
    clock.runPendingTasks();

    assertThat(clock.runScheduledPendingTasks()).as("the wait for a timer").isNegative();
  }

  @Test
  void whoeverKeepsAStreamThatWasDroppedDoesNotKeepItsCarrier() {
    List<Exchange.Carrier> carriers = new ArrayList<>(List.of(new StalledStreamTest()));
    WeakReference<Exchange.Carrier> watched = new WeakReference<>(carriers.get(0));
    Exchange kept = new Exchange(exchanges, "leaver", clock::eventLoop, carriers.remove(0));

    kept.drop();
    clock.runPendingTasks();

    await("the carrier's end")
        .atMost(Exchange.STALL_LIMIT)
        .until(
            () -> {
              System.gc();
              return watched.get() == null;
            });
    Reference.reachabilityFence(kept);
  }

  private void pass(long seconds) {
    for (int second = 0; second < seconds; second++) {
      clock.advanceTimeBy(1, TimeUnit.SECONDS);
      clock.runPendingTasks();
      clock.runPendingTasks();
    }
  }

  @Override
  public void write(byte[] frames, Runnable whenWritten) {
    readOneAnswer = whenWritten;
  }

  @Override
  public void resume() {}

  @Override
  public void drained() {}

  @Override
  public void abort() {
    aborted = true;
  }
}
