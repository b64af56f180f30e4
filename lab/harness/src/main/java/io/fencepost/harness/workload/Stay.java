package io.fencepost.harness.workload;

/**
 * The fields of a {@link Chart} that tie patients together. They depend on what other callers have
 * done, so they cannot be drawn again, and the history records them.
 */
public record Stay(int bed, int mother) {
  /** In place of a bed or a mother. */
  public static final int NONE = -1;

  public static final Stay NOWHERE = new Stay(NONE, NONE);

  // Of the updates to a patient who has a row already.
  public static final double MOVING_SHARE = 0.02;
  public static final double NEW_MOTHER_SHARE = 0.002;
}
