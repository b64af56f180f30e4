package io.fencepost.targets.jdbc;

import java.util.BitSet;
import java.util.List;

/**
 * Decides which writes a {@link Delivery} probes before it runs them in earnest. A {@linkplain
 * WaitWatch#isProbe probe} finds a lock behind a department's code without waiting for it, and
 * shows how long a write takes when it waits for nothing.
 */
public final class Probes {
  private final BitSet wanted = new BitSet();
  private final BitSet probed = new BitSet();
  private final BitSet probedAlone = new BitSet();
  private boolean wantsAll;
  private boolean hasAskedAboutTable;

  public Probes(boolean wantsAll) {
    this.wantsAll = wantsAll;
  }

  /**
   * @param isInHaste whether the delivery has stopped waiting for locks
   */
  public boolean isDue(List<Integer> piece, boolean isInHaste) {
    return piece.stream()
        .anyMatch(it -> wanted.get(it) || wantsAll && isInHaste && !probed.get(it));
  }

  public void noteProbed(List<Integer> piece) {
    wanted.clear();
    piece.forEach(probed::set);
    if (piece.size() == 1) {
      probedAlone.set(piece.get(0));
    }
  }

  /** There may be more. */
  public void noteLockBehindCode(List<Integer> piece) {
    wantsAll = true;
    wanted.clear();
    piece.forEach(probed::clear);
  }

  /** False if it has been probed alone already. */
  public boolean askAbout(int place) {
    wanted.set(place, !probedAlone.get(place));
    return wanted.get(place);
  }

  /** Several waits for rows take as long as one for a table. True only the first time. */
  public boolean askWhetherTableIsLocked(List<Integer> piece) {
    boolean asks = !hasAskedAboutTable;
    hasAskedAboutTable = true;
    piece.forEach(place -> wanted.set(place, asks));
    return asks;
  }
}
