package io.fencepost.node;

/** Whether the leaders in this process outlast a stall of the machine. A dead one never does. */
public final class Stalls {
  private static final String PATIENCE = "fencepost.stall.patience.ms";

  private Stalls() {}

  /** For as long as a test plans no election. */
  public static void outlast() {
    System.setProperty(PATIENCE, "10000");
  }

  public static void stopOutlasting() {
    System.clearProperty(PATIENCE);
  }
}
