package io.fencepost.node.base;

import com.google.common.base.Suppliers;
import com.sun.jna.Library;
import com.sun.jna.Native;
import java.nio.file.Path;
import java.util.Optional;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Linux's call that sends part of a file to the disk. It makes nothing durable, and only leaves the
 * next sync less to do. That sync also reports any failure.
 */
public final class PageCache {
  private static final Logger LOG = LoggerFactory.getLogger(PageCache.class);
  private static final int READ_ONLY_AND_NOT_INHERITED = 0x80000;
  private static final int WRITE_AND_WAIT = 7;
  private static final Supplier<Optional<LibC>> LIBC = Suppliers.memoize(PageCache::load);

  interface LibC extends Library {
    int open(String path, int flags);

    int sync_file_range(int file, long offset, long bytes, int flags);

    int close(int file);
  }

  private PageCache() {}

  /** Does nothing if the file has gone. */
  public static void send(Path file, long offset, long bytes) {
    LibC libc = LIBC.get().orElse(null);
    int opened = libc == null ? -1 : libc.open(file.toString(), READ_ONLY_AND_NOT_INHERITED);
    if (libc != null && opened >= 0) {
      libc.sync_file_range(opened, offset, bytes, WRITE_AND_WAIT);
      libc.close(opened);
    }
  }

  private static Optional<LibC> load() {
    try {
      LibC libc = Native.load("c", LibC.class);
      libc.sync_file_range(-1, 0, 0, 0);
      return Optional.of(libc);
    } catch (LinkageError missing) {
      LOG.warn("Files go to the disk whole, which can delay updates: {}", missing.toString());
      return Optional.empty();
    }
  }
}
