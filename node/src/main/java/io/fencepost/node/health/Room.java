package io.fencepost.node.health;

/**
 * The room on a node's disk at one moment.
 *
 * @param reserveBytes what is not for new writes
 * @param isShort whether it has come down to the reserve, and has not recovered since
 * @param yieldingBytes of the kept updates that give way to whatever fills the disk
 */
public record Room(long freeBytes, long reserveBytes, boolean isShort, long yieldingBytes) {
  public Room(long freeBytes, long reserveBytes, boolean isShort) {
    this(freeBytes, reserveBytes, isShort, 0);
  }

  /** What can be had, with the reserve. */
  public long usableBytes() {
    return freeBytes + yieldingBytes;
  }

  /** What copies of replicas may take. They end well above the reserve, so as to stop no write. */
  public long spareBytes() {
    return Math.max(0, usableBytes() - reserveBytes - reserveBytes / 2);
  }

  Room withYielding(long bytes) {
    return new Room(freeBytes, reserveBytes, isShort, bytes);
  }
}
