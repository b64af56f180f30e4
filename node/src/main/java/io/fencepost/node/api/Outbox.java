package io.fencepost.node.api;

import io.fencepost.protocol.wire.Frame;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The frames that wait for one stream's socket, and the count of all bytes that the stream holds.
 * Any thread adds. The writer is woken once, and then takes batches until none is left.
 */
final class Outbox {
  private static final int BATCH_BYTES = 64 << 10;

  /** What a queued frame costs beside its own bytes. */
  private static final int OVERHEAD_BYTES = 128;

  private final AtomicLong heldByAllStreams;
  private final Queue<Frame> queue = new ArrayDeque<>();
  private boolean writerAwake;
  private boolean sealed;
  private boolean closed;
  private long takenBytes;
  private volatile long heldBytes;

  Outbox(AtomicLong heldByAllStreams) {
    this.heldByAllStreams = heldByAllStreams;
  }

  /** Returns whether the writer must be woken. */
  synchronized boolean add(Frame frame) {
    if (sealed) {
      return false;
    }
    queue.add(frame);
    hold(OVERHEAD_BYTES + frame.sizeBytes());
    boolean wake = !writerAwake;
    writerAwake = true;
    return wake;
  }

  /** The next batch, once the last is written. An empty one puts the writer to sleep. */
  synchronized List<Frame> take() {
    hold(-takenBytes);
    takenBytes = 0;
    writerAwake = !queue.isEmpty();
    if (!writerAwake) {
      return List.of();
    }
    List<Frame> batch = new ArrayList<>();
    while (takenBytes < BATCH_BYTES && !queue.isEmpty()) {
      Frame frame = queue.remove();
      batch.add(frame);
      takenBytes += OVERHEAD_BYTES + frame.sizeBytes();
    }
    return batch;
  }

  synchronized void hold(long bytes) {
    if (!closed && bytes != 0) {
      heldBytes += bytes;
      heldByAllStreams.addAndGet(bytes);
    }
  }

  long heldBytes() {
    return heldBytes;
  }

  /** If the writer sleeps, nobody is told to wake it until it has taken a batch again. */
  synchronized boolean tryHoldWriter() {
    boolean held = !writerAwake && !sealed;
    writerAwake |= held;
    return held;
  }

  synchronized boolean isIdle() {
    return !writerAwake;
  }

  /** Nothing more is to be written, but the batch that the socket has is held until it leaves. */
  synchronized void seal() {
    sealed = true;
    queue.forEach(frame -> hold(-OVERHEAD_BYTES - frame.sizeBytes()));
    queue.clear();
  }

  synchronized void close() {
    seal();
    hold(-heldBytes);
    closed = true;
  }
}
