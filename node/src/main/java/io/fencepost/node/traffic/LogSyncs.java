package io.fencepost.node.traffic;

import java.io.IOException;
import java.nio.channels.FileChannel;

/** How long this process's logs take to sync. Many updates share one, so each can be timed. */
public final class LogSyncs {
  public static final Buckets TIMES = new Buckets();

  private LogSyncs() {}

  public static void force(FileChannel log) throws IOException {
    long startNanos = System.nanoTime();
    log.force(false);
    countSince(startNanos);
  }

  public static void countSince(long startNanos) {
    TIMES.add((System.nanoTime() - startNanos) / 1_000, 1);
  }
}
