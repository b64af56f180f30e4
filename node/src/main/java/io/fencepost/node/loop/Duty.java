package io.fencepost.node.loop;

import static com.google.common.base.Preconditions.checkState;

import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Work that a {@link Loop} does in one {@link Stage}, at most once a turn, and only when it has
 * been woken. The loop keeps no hold of a duty that sleeps without a timer.
 */
public final class Duty {
  final Stage stage;
  final Runnable work;

  /** Whether it stands in its stage's queue. Only the loop touches this and the timer. */
  boolean queued;

  long dueNanos;

  /** Orders timers that are due at the same time. 0 while it has none. */
  long timerNumber;

  private final Loop loop;
  private final AtomicBoolean inMail = new AtomicBoolean();
  private final Runnable receive = this::receive;

  Duty(Loop loop, Stage stage, Runnable work) {
    this.loop = loop;
    this.stage = stage;
    this.work = work;
  }

  /**
   * Has it run in this turn if its stage is still to begin, and otherwise in the next, with no
   * sleep between. Any thread may call it, and the run sees what that thread did before.
   */
  public void wake() {
    if (loop.inLoop()) {
      loop.enqueue(this);
    } else if (!inMail.getAndSet(true)) {
      loop.execute(receive);
    }
  }

  /**
   * Sets its one timer, in place of any earlier. Only the loop may call it.
   *
   * @param nanos {@link Long#MAX_VALUE} for none. With 0 or less, this is {@link #wake}
   */
  public void wakeIn(long nanos) {
    checkState(loop.inLoop(), "Only the loop sets timers.");
    loop.timers.set(this, nanos <= 0 ? Long.MAX_VALUE : nanos);
    if (nanos <= 0) {
      loop.enqueue(this);
    }
  }

  private void receive() {
    if (inMail.getAndSet(false)) {
      loop.enqueue(this);
    }
  }
}
