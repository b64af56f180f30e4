package io.fencepost.node.storage.memory;

import static com.google.common.base.Preconditions.checkState;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Pages of longs. A page belongs to whoever took it, who guards it with a lock of their own, and
 * must forget its number when they give it back. Its memory stays mapped until all are back.
 */
public final class Pages {
  private static final int PAGE_BITS = 12;
  public static final int LONGS = (1 << PAGE_BITS) / Long.BYTES;

  private static final int PAGES_PER_CHUNK = Chunk.BYTES >> PAGE_BITS;
  private static final byte[] ZEROS = new byte[1 << PAGE_BITS];
  private static final int NONE = -1;

  private final Supplier<Chunk> source;
  private final List<Chunk> chunks = new ArrayList<>();
  private volatile ByteBuffer[] buffers = {};

  /** A free page holds the number of the next. */
  private int firstFree = NONE;

  private long taken;
  private boolean closed;

  Pages(Supplier<Chunk> source) {
    this.source = source;
  }

  /** Of the page's first long. The others follow it by ones. */
  public static long address(int page) {
    return (long) page * LONGS;
  }

  public long get(long address) {
    return buffer(address).getLong(offset(address));
  }

  public void set(long address, long value) {
    buffer(address).putLong(offset(address), value);
  }

  /** The numbers of that many pages of zeros. */
  public int[] take(int count) {
    int[] pages = unlink(count);
    for (int page : pages) {
      buffer(address(page)).put(offset(address(page)), ZEROS);
    }
    return pages;
  }

  public synchronized void giveBack(int[] pages) {
    Arrays.stream(pages).forEach(this::link);
    taken -= pages.length;
    freeIfUnused();
  }

  public synchronized long takenBytes() {
    return taken << PAGE_BITS;
  }

  synchronized void close() {
    closed = true;
    freeIfUnused();
  }

  private synchronized int[] unlink(int count) {
    checkState(!closed, "The memory of records has been closed");
    int[] pages = new int[count];
    for (int i = 0; i < count; i++, taken++) {
      if (firstFree == NONE) {
        add(source.get());
      }
      pages[i] = firstFree;
      firstFree = (int) get(address(firstFree));
    }
    return pages;
  }

  private void add(Chunk chunk) {
    chunks.add(chunk);
    buffers = chunks.stream().map(it -> it.bytes).toArray(ByteBuffer[]::new);
    for (int each = 1; each <= PAGES_PER_CHUNK; each++) {
      link(chunks.size() * PAGES_PER_CHUNK - each);
    }
  }

  private void link(int page) {
    set(address(page), firstFree);
    firstFree = page;
  }

  private void freeIfUnused() {
    if (closed && taken == 0) {
      buffers = new ByteBuffer[0];
      chunks.forEach(Chunk::free);
      chunks.clear();
    }
  }

  private ByteBuffer buffer(long address) {
    return buffers[(int) (address * Long.BYTES >>> Chunk.BITS)];
  }

  private static int offset(long address) {
    return (int) (address * Long.BYTES) & Chunk.BYTES - 1;
  }
}
