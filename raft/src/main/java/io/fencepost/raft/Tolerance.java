package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;

import java.time.Duration;

/**
 * How long a replica waits for a silent peer, before it does without it.
 *
 * @param suspendNanos after which a leader suspends a voter, or lets a learner go
 * @param briefNanos the same, once another voter is about to stop. Less may be a hiccup.
 * @param lastAnswerNanos after which four of five replicas go on without the fifth, though they
 *     cannot vouch for each other
 */
public record Tolerance(long suspendNanos, long briefNanos, long lastAnswerNanos) {
  public static final Tolerance ENDLESS = new Tolerance(Timer.NEVER, Timer.NEVER, Timer.NEVER);

  private static final Duration BRIEF = Duration.ofSeconds(1);
  private static final Duration LAST_ANSWER = Duration.ofSeconds(5);

  public Tolerance {
    checkArgument(briefNanos > 0 && lastAnswerNanos > 0, "every time must be positive");
    checkArgument(briefNanos <= suspendNanos, "a brief silence cannot be the longer one");
  }

  public static Tolerance suspendingAfter(Duration silence) {
    return new Tolerance(silence.toNanos(), BRIEF.toNanos(), LAST_ANSWER.toNanos());
  }
}
