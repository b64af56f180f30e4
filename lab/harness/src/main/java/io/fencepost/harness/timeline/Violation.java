package io.fencepost.harness.timeline;

/** A simulated run has broken a promise, where a crash would only have stopped it. */
public class Violation extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public Violation(String message) {
    super(message);
  }
}
