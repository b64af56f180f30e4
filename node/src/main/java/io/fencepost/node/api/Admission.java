package io.fencepost.node.api;

import com.google.common.collect.MapMaker;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Request;
import java.util.Map;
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

  /**
   * What the callers at one address hold. While that is little, their waiters may go a little past
   * the waiters' share, so that no other address can shut them out.
   */
  final class Account {
    private final AtomicLong heldBytes = new AtomicLong();

    boolean tryTake(long bytes, boolean mayWait) {
      long spareBytes = budgetBytes / 16;
      boolean isModest = heldBytes.addAndGet(bytes) <= spareBytes / 2;
      long limitBytes = share(budgetBytes, mayWait) + (mayWait && isModest ? spareBytes : 0);
      boolean isTaken = tryTakeWithin(limitBytes, bytes);
      if (!isTaken) {
        heldBytes.addAndGet(-bytes);
      }
      return isTaken;
    }

    void giveBack(long bytes) {
      Admission.this.giveBack(bytes);
      heldBytes.addAndGet(-bytes);
    }
  }

  /** An account lasts while a call or a stream has it. */
  private final Map<String, Account> accounts = new MapMaker().weakValues().makeMap();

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
    return tryTakeWithin(share(budgetBytes, mayWait), bytes);
  }

  Account accountOf(String address) {
    return accounts.computeIfAbsent(address, unknown -> new Account());
  }

  private boolean tryTakeWithin(long limitBytes, long bytes) {
    long most = limitBytes - bytes;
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
