package io.fencepost.core.courier;

import io.fencepost.core.port.Ports;
import io.fencepost.core.state.ApplyQueue;
import io.fencepost.protocol.Progress;
import java.util.List;

/**
 * Keeps three things in order: a real database's fence table is made, that fact is logged, and only
 * then is it offered an update. So a fence that may hold a token is never made anew, even if no
 * answer to an update ever came.
 */
final class FenceSetup {
  private static final long REST_NANOS = 250_000_000;

  private final ApplyQueue queue;
  private final Ports ports;
  private final ProgressLog log;
  private final DatabaseHealth health;
  private boolean asking;
  private boolean logging;
  private long nextNanos;

  FenceSetup(ApplyQueue queue, Ports ports, ProgressLog log, DatabaseHealth health) {
    this.queue = queue;
    this.ports = ports;
    this.log = log;
    this.health = health;
  }

  /** A stand-in store has no table to make. */
  boolean isOver() {
    return !queue.database().getAddress().startsWith("jdbc:") || queue.mayHaveBeenOffered();
  }

  boolean isAsking() {
    return asking;
  }

  /** An empty batch is answered only by a database that has its fence, and a new one makes it. */
  void advance(long nowNanos) {
    if (!asking && !logging && nowNanos >= nextNanos) {
      asking = true;
      nextNanos = nowNanos + REST_NANOS;
      ports
          .databases()
          .offer(queue.database(), List.of(), none -> made(nowNanos), why -> failed(why, nowNanos));
    }
  }

  private void made(long sentNanos) {
    asking = false;
    logging = true;
    health.answered(new Batch(Batch.Kind.USUAL), List.of(), sentNanos);
    log.add(
        Progress.newBuilder().setDatabase(queue.database().getId()).setFenceMade(true).build(),
        () -> logging = false);
  }

  private void failed(String why, long sentNanos) {
    asking = false;
    health.failed(new Batch(Batch.Kind.USUAL), why, sentNanos);
  }
}
