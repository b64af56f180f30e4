package io.fencepost.node.audit;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonFactoryBuilder;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.json.JsonWriteFeature;
import com.google.common.util.concurrent.RateLimiter;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicLong;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends lines to a file, on a thread of its own. A disk that is slow or full must not stop the
 * updates, so lines are then dropped, and the next one that is written says how many.
 */
final class LineWriter implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LineWriter.class);

  /** Some seconds of the peak. */
  private static final int MOST_WAITING = 1 << 17;

  private static final int MOST_AT_ONCE = 4_096;
  private static final Duration PAUSE = Duration.ofMillis(50);
  private static final Duration PATIENCE_TO_CLOSE = Duration.ofSeconds(5);

  /** In ASCII, no reader finds a line break or a change of direction within a user's text. */
  private static final JsonFactory JSON =
      new JsonFactoryBuilder()
          .enable(JsonWriteFeature.ESCAPE_NON_ASCII)
          .rootValueSeparator((String) null)
          .build();

  private final Path file;
  private final BlockingQueue<AccessLine> waiting = new ArrayBlockingQueue<>(MOST_WAITING);
  private final AtomicLong lost = new AtomicLong();
  private final CountDownLatch closing = new CountDownLatch(1);
  private final RateLimiter warnings = RateLimiter.create(0.1);
  private final Thread thread = new Thread(this::run, "access-log");

  /** A failed write may have left half a line. */
  private boolean mayBeTorn;

  LineWriter(Path file) throws IOException {
    this.file = file;
    append(new byte[0]);
    thread.setDaemon(true);
    thread.start();
  }

  void add(AccessLine line) {
    if (!waiting.offer(line)) {
      lost.incrementAndGet();
    }
  }

  @Override
  public void close() {
    closing.countDown();
    Uninterruptibles.joinUninterruptibly(thread, PATIENCE_TO_CLOSE);
  }

  private void run() {
    for (boolean isLast = false; !isLast; ) {
      isLast = Uninterruptibles.awaitUninterruptibly(closing, PAUSE);
      List<AccessLine> lines = new ArrayList<>();
      do {
        lines.clear();
        waiting.drainTo(lines, MOST_AT_ONCE);
        write(lines);
      } while (lines.size() == MOST_AT_ONCE);
    }
  }

  private void write(List<AccessLine> lines) {
    long lostBefore = lost.getAndSet(0);
    if (lines.isEmpty() && lostBefore == 0) {
      return;
    }
    try {
      append(textOf(lostBefore, lines));
      mayBeTorn = false;
      if (lostBefore > 0 && warnings.tryAcquire()) {
        LOG.warn("The access log {} has lost {} lines", file, lostBefore);
      }
    } catch (IOException failed) {
      mayBeTorn = true;
      lost.addAndGet(lostBefore + lines.size());
      if (warnings.tryAcquire()) {
        LOG.warn("The access log {} loses lines: {}", file, failed.toString());
      }
    }
  }

  private byte[] textOf(long lostBefore, List<AccessLine> lines) throws IOException {
    ByteArrayOutputStream text = new ByteArrayOutputStream();
    try (JsonGenerator json = JSON.createGenerator(text)) {
      json.writeRaw(mayBeTorn ? "\n" : "");
      if (lostBefore > 0) {
        json.writeRaw("{\"time\":\"" + Instant.now() + "\",\"lost_lines\":" + lostBefore + "}\n");
      }
      for (AccessLine line : lines) {
        line.writeTo(json);
      }
    }
    return text.toByteArray();
  }

  /** It opens the file each time, so that an operator can move it away at any moment. */
  private void append(byte[] text) throws IOException {
    try (FileChannel out =
        FileChannel.open(
            file,
            Set.of(StandardOpenOption.CREATE, StandardOpenOption.APPEND),
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r-----")))) {
      for (ByteBuffer rest = ByteBuffer.wrap(text); rest.hasRemaining(); ) {
        out.write(rest);
      }
    }
  }
}
