package io.fencepost.targets.jdbc.delivery;

import io.fencepost.protocol.Write;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Decides when a {@link Delivery} sifts writes before it commits them. Halving finds a rare refusal
 * quickly, but takes two transactions for each of many. Sifting runs many entities' next writes in
 * one transaction, and rolls back to a savepoint after each. So it needs entities without ties.
 */
public final class Sieve {
  private static final int LEAST_REFUSALS = 3;

  /** Halving is cheaper if fewer than one in this many writes are refused. */
  private static final int WRITES_FOR_A_REFUSAL = 32;

  private static final int MAX_WRITES = 256;

  /** The end of a sifting, which is to be rolled back. */
  static final class Sifted extends SQLException {
    private static final long serialVersionUID = 1;

    private final transient Map<String, SQLException> refusals;

    Sifted(Map<String, SQLException> refusals) {
      super("The transaction only looked for refusals.");
      this.refusals = refusals;
    }

    /** By entity. */
    Map<String, SQLException> refusals() {
      return refusals;
    }
  }

  /** The savepoint is gone, as after a procedure's own {@code ROLLBACK}. */
  static final class Torn extends SQLException {
    private static final long serialVersionUID = 1;

    Torn(SQLException cause) {
      super(cause.getMessage(), cause.getSQLState(), cause.getErrorCode(), cause);
    }
  }

  /** What one delivery's sieve tells the next. A database's threads share it, and may race. */
  public static final class Memory {
    private volatile boolean hasPaid;
    private volatile boolean isTorn;
  }

  private final Memory memory;
  private final List<Write> batch;
  private final BitSet sifted = new BitSet();
  private int refused;
  private int committed;

  Sieve(Memory memory, List<Write> batch) {
    this.memory = memory;
    this.batch = batch;
  }

  /** Writes that a key has refused may get another turn. */
  void beginTurn() {
    sifted.clear();
  }

  /** If they were sifted, that has given no verdicts. */
  void allowAgain(List<Integer> places) {
    places.forEach(sifted::clear);
  }

  void noteRefused() {
    refused++;
  }

  void noteCommitted(int writes) {
    committed += writes;
  }

  void noteSifted(int writes, int refusals) {
    memory.hasPaid = areMany(refusals, writes - refusals);
  }

  /** From now on, this database's batches are only halved. */
  void noteTorn() {
    memory.isTorn = true;
  }

  private static boolean areMany(int refusals, int others) {
    return refusals >= LEAST_REFUSALS && refusals * WRITES_FOR_A_REFUSAL >= others;
  }

  /** Those of the places that are to be sifted first, if any. None is sifted twice in a turn. */
  List<Integer> take(List<Integer> places) {
    if (memory.isTorn || !memory.hasPaid && !areMany(refused, committed)) {
      return List.of();
    }
    Set<String> met = new HashSet<>();
    List<Integer> firsts = new ArrayList<>();
    for (int place : places) {
      if (firsts.size() < MAX_WRITES
          && met.add(batch.get(place).getEntity())
          && !sifted.get(place)) {
        firsts.add(place);
      }
    }
    firsts.forEach(sifted::set);
    return firsts.size() > 1 ? firsts : List.of();
  }
}
