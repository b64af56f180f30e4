package io.fencepost.core.base;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.locks.LockSupport;

/** An experiment's settings, which a file changes while the node runs. */
public final class Knobs {
  public static volatile long leastGapNanos;
  public static volatile long leastTurnNanos;

  static {
    Thread reader = new Thread(Knobs::follow, "knobs");
    reader.setDaemon(true);
    reader.start();
  }

  private Knobs() {}

  private static void follow() {
    while (true) {
      try {
        String[] micros = Files.readString(Path.of("/tmp/loop-knobs")).strip().split(",", -1);
        leastGapNanos = Long.parseLong(micros[0]) * 1_000;
        leastTurnNanos = Long.parseLong(micros[1]) * 1_000;
      } catch (Exception unwritten) {
        // It keeps what it has.
      }
      LockSupport.parkNanos(100_000_000);
    }
  }
}
