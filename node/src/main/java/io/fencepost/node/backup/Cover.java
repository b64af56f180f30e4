package io.fencepost.node.backup;

import com.google.common.collect.Range;
import com.google.common.collect.RangeMap;
import com.google.common.collect.TreeRangeMap;
import com.google.common.collect.TreeRangeSet;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import java.util.List;
import java.util.function.BiFunction;

/** Which copy counts for which keys. Where two overlap, the one that was put later does. */
public final class Cover<T> {
  private final RangeMap<Long, T> copies = TreeRangeMap.create();

  public synchronized void put(HashRange range, T copy) {
    copies.put(Range.closedOpen(range.getFrom(), range.getUntil()), copy);
  }

  public synchronized boolean covers(long from, long until) {
    return TreeRangeSet.create(copies.asMapOfRanges().keySet())
        .encloses(Range.closedOpen(from, until));
  }

  public boolean isWhole() {
    return covers(0, KeyHash.SPACE);
  }

  /** In the order of the keys. */
  public synchronized <P> List<P> pieces(BiFunction<HashRange, T, P> piece) {
    return copies.asMapOfRanges().entrySet().stream()
        .map(it -> piece.apply(rangeOf(it.getKey()), it.getValue()))
        .toList();
  }

  private static HashRange rangeOf(Range<Long> keys) {
    return HashRange.newBuilder()
        .setFrom(keys.lowerEndpoint())
        .setUntil(keys.upperEndpoint())
        .build();
  }
}
