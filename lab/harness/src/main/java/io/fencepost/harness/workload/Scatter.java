package io.fencepost.harness.workload;

/** A seeded permutation of the key space that needs no table: a Feistel network, cycle-walked. */
final class Scatter {
  private static final int ROUNDS = 4;

  private Scatter() {}

  static int place(int index, int size, long seed) {
    int halfBits = (Integer.SIZE - Integer.numberOfLeadingZeros(size) + 1) / 2;
    long mask = (1L << halfBits) - 1;
    long place = index;
    do {
      long left = place >>> halfBits;
      long right = place & mask;
      for (int round = 0; round < ROUNDS; round++) {
        long mixed = left ^ (Seeds.mix(seed + right * ROUNDS + round) & mask);
        left = right;
        right = mixed;
      }
      place = left << halfBits | right;
    } while (place >= size);
    return (int) place;
  }
}
