package io.fencepost.node.replication;

import com.alipay.sofa.jraft.error.InvokeTimeoutException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.rpc.InvokeCallback;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import io.fencepost.protocol.ReplicaMark;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The calls on one wire that await an answer. Each ends exactly once, and never on the thread that
 * makes it, which may hold a lock.
 */
final class OpenCalls implements Wire.Receiver {
  private record Call(
      InvokeCallback callback, boolean answerInline, long madeNanos, long deadlineNanos) {}

  private static final long SWEEP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

  /**
   * Six of the other end's beats. By then TCP waits 1.6 s between its tries, and soon far longer.
   */
  private static final Duration SILENCE = Duration.ofMillis(1_500);

  private static final Duration UNANSWERED = Duration.ofSeconds(6);

  /** A jumbo frame. */
  private static final ByteString PADDING = ByteString.copyFrom(new byte[9_000]);

  private static final Duration OVERDUE = Duration.ofSeconds(1);

  final Wire wire;
  private final String peer;
  private final BooleanSupplier doubtsLargePackets;
  private final Beats beats;
  private final Map<Long, Call> calls = new ConcurrentHashMap<>();
  private final AtomicLong numbers = new AtomicLong();
  private volatile @Nullable ReplicaMark beat;
  private long answeredNanos = System.nanoTime();
  private long sweptNanos = System.nanoTime();

  /**
   * @param doubtsLargePackets while it says so, each beat is padded, as the first always is
   */
  OpenCalls(Wire wire, String peer, Beats beats, BooleanSupplier doubtsLargePackets) {
    this.peer = peer;
    this.doubtsLargePackets = doubtsLargePackets;
    this.beats = beats;
    this.wire = wire;
  }

  /** The kernel of a frozen process accepts connections too, so being connected proves little. */
  boolean hasHeard() {
    return beat != null;
  }

  /** The other end's latest. It is the first to arrive on a wire. */
  @Nullable ReplicaMark beat() {
    return beat;
  }

  boolean hasOverdueCall() {
    long nowNanos = System.nanoTime();
    return calls.values().stream().anyMatch(it -> nowNanos - it.madeNanos() > OVERDUE.toNanos());
  }

  /**
   * @param answerInline whether an answer is taken on the wire's thread, not the callback's own
   */
  void make(Message request, InvokeCallback callback, boolean answerInline, long timeoutMs)
      throws RemotingException {
    long number = numbers.incrementAndGet();
    long nowNanos = System.nanoTime();
    long deadlineNanos = nowNanos + TimeUnit.MILLISECONDS.toNanos(timeoutMs);
    calls.put(number, new Call(callback, answerInline, nowNanos, deadlineNanos));
    if (!wire.send(number, request) && calls.remove(number) != null) {
      throw new RemotingException("The connection is closed or full");
    }
  }

  @Override
  public void received(long number, Message answer) {
    if (number == PeerServer.BEAT) {
      hear(answer instanceof ReplicaMark mark ? mark : ReplicaMark.getDefaultInstance());
      return;
    }
    answeredNanos = System.nanoTime();
    Call call = calls.remove(number);
    if (call != null && call.answerInline()) {
      call.callback().complete(answer, null);
    } else if (call != null) {
      complete(call, answer, null);
    }
  }

  /** Both ends so check a beat before the first call. */
  private void hear(ReplicaMark latest) {
    if (!beats.mayBeFrom(peer, latest) || !beats.accept(latest)) {
      wire.close();
      return;
    }
    if (latest.getSender() != 0) {
      ReplicaMark own = beats.own();
      boolean padded = beat == null || doubtsLargePackets.getAsBoolean();
      wire.send(PeerServer.BEAT, padded ? own.toBuilder().setPadding(PADDING).build() : own);
    }
    beat = latest;
  }

  @Override
  public void looked() {
    long nowNanos = System.nanoTime();
    if (nowNanos - sweptNanos < SWEEP_NANOS) {
      return;
    }
    sweptNanos = nowNanos;
    if (wire.silentNanos() > SILENCE.toNanos()) {
      wire.close();
    }
    calls.forEach(
        (number, call) -> {
          if (nowNanos - call.deadlineNanos() >= 0) {
            timeOut(number, nowNanos);
          }
        });
  }

  /** Drops a connection on which beats arrive, but nothing is answered. */
  private void timeOut(long number, long nowNanos) {
    fail(number, new InvokeTimeoutException("No answer in time"));
    if (nowNanos - answeredNanos > UNANSWERED.toNanos()) {
      wire.close();
    }
  }

  /** Call it once the wire has closed. */
  void failAll() {
    RemotingException closed = new RemotingException("The connection closed");
    calls.keySet().forEach(number -> fail(number, closed));
  }

  private void fail(long number, Throwable why) {
    Call call = calls.remove(number);
    if (call != null) {
      complete(call, null, why);
    }
  }

  private static void complete(Call call, @Nullable Message answer, @Nullable Throwable error) {
    Runnable completion = () -> call.callback().complete(answer, error);
    Executor executor = call.callback().executor();
    try {
      executor.execute(completion);
    } catch (RejectedExecutionException closingOrFull) {
      completion.run();
    }
  }
}
