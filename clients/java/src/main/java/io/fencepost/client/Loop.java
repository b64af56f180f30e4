package io.fencepost.client;

import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/**
 * The one thread that owns a client's state, and its clock. Everything in this package that is not
 * public runs on it, unless it says otherwise.
 */
interface Loop extends Executor {
  /** Any thread. Always queues the task, so that no caller is ever re-entered. */
  @Override
  void execute(Runnable task);

  void schedule(long delayNanos, Runnable task);

  /** Any thread. Monotonic, and never negative. */
  long nanos();

  /** How long an answer that is read now may have waited for this thread. */
  long lagNanos();

  /** For pauses that differ from other clients'. It must not be kept. */
  RandomGenerator random();

  /** Any thread. */
  boolean isCurrentThread();

  /** Gives the thread up, once the client's last messages have had time to leave. */
  void close();
}
