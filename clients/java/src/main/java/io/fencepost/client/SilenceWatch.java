package io.fencepost.client;

import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Gives up on a connection that is silent while answers are owed. After a partition, TCP can take
 * 20 s or more to try it again, whereas a new one works at once.
 *
 * <p>It counts checks and not time, so a pause of this process is not taken for the node's silence.
 */
final class SilenceWatch {
  static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(400);

  /** After the first, the node is pinged, since the silence may only be a long wait for a lock. */
  static final int SILENT_CHECKS = 4;

  private final Loop loop;
  private final BooleanSupplier answersOwed;
  private final Runnable ping;
  private final Runnable giveUp;
  private boolean watching;
  private boolean heardSinceCheck;
  private int silentChecks;
  private int patience = 1;

  SilenceWatch(Loop loop, BooleanSupplier answersOwed, Runnable ping, Runnable giveUp) {
    this.loop = loop;
    this.answersOwed = answersOwed;
    this.ping = ping;
    this.giveUp = giveUp;
  }

  /** Call after sending. It watches until a check finds nothing owed. */
  void start() {
    if (!watching) {
      watching = true;
      heardSinceCheck = false;
      silentChecks = 0;
      loop.schedule(CHECK_NANOS, this::check);
    }
  }

  /** Stretches the silence that is allowed by that factor. */
  void setPatience(int times) {
    patience = times;
  }

  void heard() {
    heardSinceCheck = true;
  }

  private void check() {
    silentChecks = heardSinceCheck ? 0 : silentChecks + 1;
    heardSinceCheck = false;
    if (!answersOwed.getAsBoolean()) {
      watching = false;
    } else if (silentChecks >= patience * SILENT_CHECKS) {
      giveUp.run();
    } else {
      loop.schedule(CHECK_NANOS, this::check);
      if (silentChecks == 1) {
        ping.run();
      }
    }
  }
}
