package io.fencepost.targets.jdbc;

import io.fencepost.targets.jdbc.session.Transactions;
import java.sql.Connection;
import java.sql.SQLException;

/**
 * What one transaction leaves out, in the hope that its updates hold no surprise. It reads a row
 * neither just before its write nor just after, and asks for no warnings. If any of that might have
 * mattered, it fails as {@link Entangled.By#SURPRISE}. See journal/lean-transaction.md.
 */
public final class Lean {
  /** Whether to try it. A database's threads share it, and may race. */
  public static final class Memory {
    private static final int SURPRISES_IN_A_ROW = 3;
    private static final long REST_NANOS = 10_000_000_000L;

    private volatile int surprises;
    private volatile long surprisedNanos;

    public boolean isWorthTrying() {
      return surprises < SURPRISES_IN_A_ROW || System.nanoTime() - surprisedNanos > REST_NANOS;
    }

    public synchronized void surprised() {
      surprisedNanos = System.nanoTime();
      surprises = Math.min(surprises + 1, SURPRISES_IN_A_ROW);
    }

    public void committed() {
      surprises = 0;
    }
  }

  private boolean isOn;
  private boolean writesSingly;

  private Lean() {}

  public static Lean of(Connection connection) throws SQLException {
    return Transactions.of(connection).once(Lean.class, Lean.class, Lean::new);
  }

  public static Entangled surprise() {
    return new Entangled(Entangled.By.SURPRISE);
  }

  /**
   * Before the transaction locks any row.
   *
   * @param singly false if all its writes will share statements, as far as the server allows
   */
  public void begin(boolean singly) {
    isOn = true;
    writesSingly = singly;
  }

  public boolean isOn() {
    return isOn;
  }

  /** If so, each part stays next to its events, and may have to demand the row that was locked. */
  public boolean writesSingly() {
    return writesSingly;
  }
}
