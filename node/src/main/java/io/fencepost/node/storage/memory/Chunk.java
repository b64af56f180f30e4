package io.fencepost.node.storage.memory;

import com.sun.jna.Library;
import com.sun.jna.Native;
import com.sun.jna.Pointer;
import java.nio.ByteBuffer;

/**
 * Memory straight from the kernel, behind a buffer that checks bounds. Java's own direct buffers
 * would count against the limit that guards the sockets' buffers, and cannot have huge pages.
 */
final class Chunk {
  static final int BITS = 22;
  static final int BYTES = 1 << BITS;

  private static final int READ_AND_WRITE = 0x3;
  private static final int PRIVATE_AND_ANONYMOUS = 0x22;
  private static final int HUGE_PAGES = 14;
  private static final int KERNEL_PAGE_BYTES = 4096;
  private static final LibC LIBC = load();

  private interface LibC extends Library {
    long mmap(long address, long bytes, int protection, int flags, int file, long offset);

    int madvise(long address, long bytes, int advice);

    int munmap(long address, long bytes);
  }

  final ByteBuffer bytes;

  private final long address;

  Chunk() {
    address = LIBC.mmap(0, BYTES, READ_AND_WRITE, PRIVATE_AND_ANONYMOUS, -1, 0);
    if (address == -1) {
      throw new OutOfMemoryError("The kernel has no more memory for records");
    }
    LIBC.madvise(address, BYTES, HUGE_PAGES); // It may refuse, which only costs speed.
    bytes = new Pointer(address).getByteBuffer(0, BYTES);
    for (int at = 0; at < BYTES; at += KERNEL_PAGE_BYTES) {
      bytes.put(at, (byte) 0); // Now, so that no reader waits for a page fault later.
    }
  }

  /** Only once nothing can reach {@link #bytes} any more. */
  void free() {
    LIBC.munmap(address, BYTES);
  }

  /** JNA would unpack itself in the home folder. RocksDB needs the temp folder anyway. */
  private static LibC load() {
    System.getProperties().putIfAbsent("jna.tmpdir", System.getProperty("java.io.tmpdir"));
    return Native.load("c", LibC.class);
  }
}
