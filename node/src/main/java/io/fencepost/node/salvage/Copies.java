package io.fencepost.node.salvage;

import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.SalvagedCopy;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;

/** Which of several copies of a key is the latest. */
public final class Copies {
  /**
   * A later history began with the best of the earlier, and a child's log with all of its parent's.
   * Shards are numbered as they are made.
   */
  public static final Comparator<SalvagedCopy> WORTH =
      Comparator.comparing(
          SalvagedCopy::getSource,
          Comparator.comparingLong(CopySource::getHistory)
              .thenComparingInt(CopySource::getGroup)
              .thenComparingLong(CopySource::getTerm)
              .thenComparingLong(CopySource::getIndex));

  private Copies() {}

  public static Optional<SalvagedCopy> bestAt(long keyHash, List<SalvagedCopy> copies) {
    return copies.stream().filter(it -> KeyHash.contains(it.getRange(), keyHash)).max(WORTH);
  }
}
