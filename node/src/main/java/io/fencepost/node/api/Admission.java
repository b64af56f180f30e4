package io.fencepost.node.api;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's account of the memory that callers make it hold. What may be refused is taken from the
 * budget. What may not is borrowed from the reserve if the budget is spent: a peer's probe, a
 * health check, and the very call that is being refused.
 */
final class Admission {
  static final Failure BUSY =
      Failure.newBuilder()
          .setCode(Code.BUSY)
          .setDetail("Too many requests are unanswered. Wait for answers, then try again.")
          .build();

  /** What an HTTP exchange, or a stream, costs beside its bytes. */
  static final int CALL_OVERHEAD_BYTES = 4096;

  /** What a connection may owe while others have used up the reserve, and twice that. */
  private static final int MODEST_DEBT_BYTES = 256 << 10;

  private static final int LEAST_DEBT_BYTES = 3 * CALL_OVERHEAD_BYTES;

  private final long budgetBytes;
  private final WaitingRoom waitingRoom;
  private final AtomicLong usedBytes = new AtomicLong();
  private final AtomicLong borrowedBytes = new AtomicLong();

  Admission(long budgetBytes) {
    this.budgetBytes = budgetBytes;
    waitingRoom = WaitingRoom.within(budgetBytes);
  }

  /** Waiters may not fill a budget, or they would shut out the commit that they all wait for. */
  static long share(long budgetBytes, boolean mayWait) {
    return mayWait ? budgetBytes / 4 * 3 : budgetBytes;
  }

  static boolean mayWait(Request request) {
    return request.hasLock() || request.hasPatch() || request.hasAwait();
  }

  boolean tryTake(long bytes, boolean mayWait) {
    long most = share(budgetBytes, mayWait) - bytes;
    return usedBytes.getAndUpdate(used -> used <= most ? used + bytes : used) <= most;
  }

  WaitingRoom waitingRoom() {
    return waitingRoom;
  }

  void giveBack(long bytes) {
    usedBytes.addAndGet(-bytes);
  }

  /** A negative amount is paid back. */
  void borrow(long bytes) {
    borrowedBytes.addAndGet(bytes);
  }

  /** Whether a connection that owes so much must go. Those that flood go first. */
  boolean isOverdrawnBy(long debtBytes) {
    long reserveBytes = budgetBytes / 4;
    long borrowed = borrowedBytes.get();
    return borrowed > reserveBytes
        && debtBytes > (borrowed > 2 * reserveBytes ? LEAST_DEBT_BYTES : MODEST_DEBT_BYTES);
  }

  long budgetBytes() {
    return budgetBytes;
  }

  long usedBytes() {
    return usedBytes.get();
  }

  long borrowedBytes() {
    return borrowedBytes.get();
  }
}
