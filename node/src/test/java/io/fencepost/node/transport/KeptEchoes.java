package io.fencepost.node.transport;

/** A node's notes, which a test can set back. */
final class KeptEchoes implements Echoes.Memory {
  volatile boolean vouches = true;
  private volatile long[] numbers = {};

  @Override
  public long[] echoes() {
    return numbers.clone();
  }

  @Override
  public void keepEchoes(long[] next) {
    numbers = next;
  }

  @Override
  public void vouchForNothing() {
    vouches = false;
  }
}
