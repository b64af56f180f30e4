package io.fencepost.harness.bench;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.fencepost.harness.check.HistoryClock;
import java.io.PrintWriter;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** One line that a terminal redraws each second, or plain lines now and then anywhere else. */
final class Progress implements AutoCloseable {
  private static final String CLEAR_LINE = "\r\u001b[K";
  private static final int PLAIN_PERIOD_SECONDS = 5;

  private final PrintWriter out;
  private final boolean isTerminal;
  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private String phase = "";
  private Supplier<String> details = () -> "";

  Progress(PrintWriter out, boolean isTerminal) {
    this.out = out;
    this.isTerminal = isTerminal;
    int period = isTerminal ? 1 : PLAIN_PERIOD_SECONDS;
    var unused = timer.scheduleAtFixedRate(this::refresh, period, period, SECONDS);
  }

  void begin(String newPhase) {
    begin(newPhase, () -> "");
  }

  synchronized void begin(String newPhase, Supplier<String> newDetails) {
    phase = newPhase;
    details = newDetails;
    show(phase + "...");
  }

  /** A line that stays on the terminal. */
  synchronized void note(String line) {
    show(isTerminal ? line + System.lineSeparator() : line);
  }

  void noteAt(long micros, String line) {
    long delayMicros = micros - HistoryClock.nowMicros();
    var unused = timer.schedule(() -> note(line), delayMicros, TimeUnit.MICROSECONDS);
  }

  @Override
  public synchronized void close() {
    timer.shutdownNow();
    details = () -> "";
    if (isTerminal) {
      show("");
    }
  }

  private synchronized void refresh() {
    String text = details.get();
    if (!text.isEmpty()) {
      show(phase + ": " + text);
    }
  }

  private void show(String line) {
    out.print(isTerminal ? CLEAR_LINE + line : line + System.lineSeparator());
    out.flush();
  }
}
