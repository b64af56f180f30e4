package io.fencepost.harness.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.fencepost.protocol.Limits;
import java.util.Arrays;
import java.util.SplittableRandom;

/**
 * A part as the traffic writes it: {@code {"id":7,"run":0,"read":41,"data":"..."}}. It is compact
 * JSON that needs no escapes, so it keeps its bytes when a patch parses and prints it.
 */
final class Payload {
  /** Leaves room for the other fields, and for a patch's operation around them. */
  private static final int MAX_DATA_BYTES = Limits.MAX_PART_BYTES - 256;

  private static final byte[] ALPHABET =
      "ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz0123456789-_".getBytes(US_ASCII);
  private static final int BITS_PER_LETTER = 6;
  private static final int LETTERS_PER_DRAW = Long.SIZE / BITS_PER_LETTER;

  private Payload() {}

  static byte[] of(long id, int run, long versionRead, int dataBytes, SplittableRandom random) {
    byte[] head =
        ("{\"id\":" + id + ",\"run\":" + run + ",\"read\":" + versionRead + ",\"data\":\"")
            .getBytes(US_ASCII);
    int dataEnd = head.length + Math.min(dataBytes, MAX_DATA_BYTES);
    byte[] part = Arrays.copyOf(head, dataEnd + 2);
    fill(part, head.length, dataEnd, random);
    part[dataEnd] = '"';
    part[dataEnd + 1] = '}';
    return part;
  }

  static String letters(int count, SplittableRandom random) {
    byte[] letters = new byte[Math.min(count, MAX_DATA_BYTES)];
    fill(letters, 0, letters.length, random);
    return new String(letters, US_ASCII);
  }

  private static void fill(byte[] bytes, int from, int until, SplittableRandom random) {
    for (int at = from; at < until; ) {
      long bits = random.nextLong();
      for (int end = Math.min(until, at + LETTERS_PER_DRAW); at < end; at++) {
        bytes[at] = ALPHABET[(int) bits & (ALPHABET.length - 1)];
        bits >>>= BITS_PER_LETTER;
      }
    }
  }
}
