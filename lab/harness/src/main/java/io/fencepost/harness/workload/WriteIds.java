package io.fencepost.harness.workload;

/**
 * Names every operation of a run: its stream, and its number within the stream. Ids stay below
 * 2^53, so that they survive any JSON reader.
 */
public final class WriteIds {
  /** Stands for a stream in the ids of the preload. */
  public static final int PRELOAD = -1;

  static final int MAX_STREAMS = 255;
  private static final int SEQUENCE_BITS = 45;

  private WriteIds() {}

  public static long of(int stream, long sequence) {
    return (long) (stream + 1) << SEQUENCE_BITS | sequence;
  }

  public static int stream(long id) {
    return (int) (id >>> SEQUENCE_BITS) - 1;
  }
}
