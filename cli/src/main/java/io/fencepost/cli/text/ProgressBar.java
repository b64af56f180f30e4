package io.fencepost.cli.text;

import com.google.common.base.Ascii;
import io.fencepost.cli.cluster.StatusText;
import java.util.Locale;
import java.util.concurrent.TimeUnit;

/** One line on standard error: redrawn on a terminal, and repeated now and then in a pipe. */
public final class ProgressBar implements AutoCloseable {
  private static final int WIDTH = 20;
  private static final int MAX_TROUBLE_CHARS = 200;

  private final boolean terminal = System.console() != null;
  private final long everyNanos = TimeUnit.MILLISECONDS.toNanos(terminal ? 200 : 5_000);
  private final long startedNanos = System.nanoTime();
  private final String label;
  private long shownNanos = startedNanos;
  private String lastTrouble = "";
  private double done;
  private long count;

  public ProgressBar(String label) {
    this.label = label;
    show();
  }

  /**
   * @param fraction of the whole work
   */
  public synchronized void advance(double fraction, long entities) {
    done += fraction;
    count += entities;
    if (System.nanoTime() - shownNanos >= everyNanos) {
      show();
    }
  }

  public synchronized void waitingFor(String trouble) {
    if (!trouble.equals(lastTrouble)) {
      lastTrouble = trouble;
      String shown = Ascii.truncate(TextTable.printable(trouble), MAX_TROUBLE_CHARS, "...");
      System.err.println((terminal ? "\r\033[K" : "") + "Trying again: " + shown);
    }
  }

  public synchronized void finish() {
    done = 1;
    show();
  }

  @Override
  public void close() {
    if (terminal) {
      System.err.println();
    }
  }

  private void show() {
    shownNanos = System.nanoTime();
    double seconds = Math.max(0.001, (shownNanos - startedNanos) / 1e9);
    double part = Math.min(1, done);
    int filled = (int) (part * WIDTH);
    String line =
        String.format(
            Locale.ROOT,
            "%-9s [%s%s] %3d%%, %,d at %,.0f/s",
            label,
            "#".repeat(filled),
            "-".repeat(WIDTH - filled),
            (int) (part * 100),
            count,
            count / seconds);
    if (part > 0 && part < 1) {
      line += ", " + StatusText.duration((long) (seconds * 1000 * (1 - part) / part)) + " to go";
    }
    System.err.print(terminal ? "\r" + line + "\033[K" : line + "\n");
  }
}
