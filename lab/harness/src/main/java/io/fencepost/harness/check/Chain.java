package io.fencepost.harness.check;

import com.google.common.primitives.Ints;
import it.unimi.dsi.fastutil.ints.Int2LongArrayMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * An entity's true versions: the writes that took effect, in token order. Tokens give the order, so
 * checking needs no search over possible orders. Position 0 is the entity before any write.
 */
final class Chain {
  private final List<Write> writes;
  private final long[] versions;
  private final long[] digests;

  Chain(List<Write> sent) {
    writes =
        sent.stream()
            .filter(Write::tookEffect)
            .sorted(Comparator.comparingLong(write -> write.token))
            .toList();
    versions = new long[writes.size() + 1];
    digests = new long[writes.size() + 1];
    Int2LongMap terms = new Int2LongArrayMap();
    for (int position = 1; position <= writes.size(); position++) {
      Write write = writeAt(position);
      versions[position] = write.token;
      digests[position] = digests[position - 1];
      for (int i = 0; i < write.targets.length; i++) {
        long term = RecordDigest.term(write.targets[i], write.valueHashes[i]);
        digests[position] += term - terms.put(write.targets[i], term);
      }
    }
  }

  List<Write> writes() {
    return writes;
  }

  /** Negative if the entity never had this version. */
  int positionOf(long version) {
    return Arrays.binarySearch(versions, version);
  }

  Write writeAt(int position) {
    return writes.get(position - 1);
  }

  /** Of just those databases' parts. */
  long digestAt(int position, int[] databases) {
    long digest = 0;
    for (int database : databases) {
      int last = position;
      while (last > 0 && !Ints.contains(writeAt(last).targets, database)) {
        last--;
      }
      if (last > 0) {
        Write write = writeAt(last);
        digest += RecordDigest.term(database, write.valueHashes[write.indexOf(database)]);
      }
    }
    return digest;
  }

  long digestAt(int position) {
    return digests[position];
  }
}
