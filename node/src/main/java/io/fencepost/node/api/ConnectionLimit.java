package io.fencepost.node.api;

import com.google.common.primitives.Longs;
import com.sun.management.UnixOperatingSystemMXBean;
import io.fencepost.node.base.HeapShare;
import java.lang.management.ManagementFactory;

/**
 * How many connections of callers a node takes. They get half of the files that it may open, so
 * that its disk, its peers and its databases never lack one for their sake.
 */
final class ConnectionLimit {
  private static final int MOST = 32_768;

  /** Of the heap, beyond what its calls are charged for. */
  private static final int CONNECTION_BYTES = 16 << 10;

  private ConnectionLimit() {}

  static int ofThisProcess() {
    UnixOperatingSystemMXBean system =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class);
    return of(HeapShare.CONNECTIONS.bytes(), system.getMaxFileDescriptorCount());
  }

  static int of(long heapBytes, long files) {
    return (int) Longs.min(MOST, heapBytes / CONNECTION_BYTES, files / 2);
  }
}
