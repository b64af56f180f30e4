package io.fencepost.cli.database;

import com.google.common.base.Ascii;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.fencepost.cli.text.TextTable;
import io.fencepost.protocol.AdoptResponse;
import io.fencepost.protocol.UnfitRow;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** An import's progress line: redrawn on a terminal, and otherwise printed every few seconds. */
public final class ImportProgress implements AutoCloseable {
  private static final String WIPE_LINE = "\r\033[K";
  private static final int TERMINAL_CHARS = 79;

  private final String database;
  private final boolean onTerminal = System.console() != null;
  private final long startNanos = System.nanoTime();
  private final ScheduledExecutorService clock =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setDaemon(true).build());
  private long rowsBefore;
  private long rows;
  private long adopted;
  private long unfit;
  private String trouble = "";

  public ImportProgress(String database) {
    this.database = database;
    long millis = onTerminal ? 250 : 2_000;
    clock.scheduleWithFixedDelay(this::show, millis, millis, TimeUnit.MILLISECONDS);
  }

  synchronized void begin(long rowsDone) {
    rowsBefore = rowsDone;
    if (rowsDone > 0) {
      wipe();
      System.err.printf("The import of %s goes on after %,d rows.%n", database, rowsDone);
    }
  }

  public synchronized void add(int pageRows, AdoptResponse outcome) {
    rows += pageRows;
    adopted += outcome.getAdopted();
    unfit += outcome.getUnfitCount();
    trouble = "";
    for (UnfitRow row : outcome.getUnfitList()) {
      wipe();
      System.out.println(
          TextTable.printable(row.getEntity()) + "\t" + TextTable.printable(row.getReason()));
    }
  }

  synchronized void waitFor(String what) {
    trouble = TextTable.printable(what);
  }

  synchronized long unfit() {
    return unfit;
  }

  @Override
  public synchronized void close() {
    clock.shutdownNow();
    wipe();
    System.err.printf(
        "%s. This run adopted %,d, and found %,d that had a part already.%n",
        figures(), adopted, rows - adopted - unfit);
  }

  private synchronized void show() {
    if (clock.isShutdown()) {
      return;
    }
    String line = figures() + (trouble.isEmpty() ? "" : ". Waiting: " + trouble);
    if (onTerminal) {
      System.err.print(WIPE_LINE + Ascii.truncate(line, TERMINAL_CHARS, "..."));
    } else {
      System.err.println(line);
    }
  }

  private String figures() {
    double seconds = (System.nanoTime() - startNanos) / 1e9;
    return "%s: %,d rows, %,.0f a second, %.0f s%s"
        .formatted(
            database,
            rowsBefore + rows,
            rows / seconds,
            seconds,
            unfit == 0 ? "" : ", %,d unfit".formatted(unfit));
  }

  private void wipe() {
    if (onTerminal) {
      System.err.print(WIPE_LINE);
    }
  }
}
