package io.fencepost.harness.check;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.IntFunction;
import java.util.function.IntPredicate;
import java.util.function.ObjIntConsumer;

/**
 * A table of fixed-size rows outside the heap, where hundreds of millions of them cost the garbage
 * collector nothing. Any thread may add a row, which starts as zeros.
 */
final class Rows {
  static final int ROWS_PER_CHUNK = 1 << 15;

  private static final int ROWS_PER_BLOCK = 1 << 12;

  private final int rowBytes;
  private final IntFunction<ByteBuffer> allocator;
  private final AtomicReferenceArray<ByteBuffer> chunks =
      new AtomicReferenceArray<>(Integer.MAX_VALUE / ROWS_PER_CHUNK);
  private final AtomicInteger size = new AtomicInteger();

  /** The allocator gives the chunk with a number, from 0. */
  Rows(int rowBytes, IntFunction<ByteBuffer> allocator) {
    this.rowBytes = rowBytes;
    this.allocator = allocator;
  }

  static Rows inMemory(int rowBytes) {
    return new Rows(rowBytes, number -> ByteBuffer.allocateDirect(rowBytes * ROWS_PER_CHUNK));
  }

  /**
   * Keeps what is beyond {@code memoryBytes} in a mapped file, which the kernel holds in memory for
   * as long as there is room. The file is made only if it is needed.
   */
  static Rows spilling(int rowBytes, long memoryBytes, Path file) {
    int chunkBytes = rowBytes * ROWS_PER_CHUNK;
    int inMemory = (int) (memoryBytes / chunkBytes);
    return new Rows(
        rowBytes,
        number ->
            number < inMemory
                ? ByteBuffer.allocateDirect(chunkBytes)
                : map(file, number - inMemory, chunkBytes));
  }

  static ByteBuffer map(Path file, int chunkNumber, int chunkBytes) {
    try (FileChannel channel = FileChannel.open(file, CREATE, READ, WRITE)) {
      return channel.map(
          FileChannel.MapMode.READ_WRITE, (long) chunkNumber * chunkBytes, chunkBytes);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** A table of chunks that already exist, every row of which counts. */
  static Rows of(int rowBytes, List<ByteBuffer> full) {
    Rows rows = new Rows(rowBytes, full::get);
    rows.size.set(full.size() * ROWS_PER_CHUNK);
    return rows;
  }

  int add() {
    int row = size.getAndIncrement();
    if (row % ROWS_PER_CHUNK == ROWS_PER_CHUNK / 2) {
      // Zeroing a chunk takes a millisecond, which would show in the wait of whoever needed it.
      var unused = CompletableFuture.runAsync(() -> chunk(row + ROWS_PER_CHUNK));
    }
    return row;
  }

  int size() {
    return size.get();
  }

  ByteBuffer chunk(int row) {
    ByteBuffer chunk = chunks.get(row / ROWS_PER_CHUNK);
    return chunk != null ? chunk : allocate(row / ROWS_PER_CHUNK);
  }

  int offset(int row) {
    return row % ROWS_PER_CHUNK * rowBytes;
  }

  List<ByteBuffer> chunks() {
    List<ByteBuffer> used = new ArrayList<>();
    for (int row = 0; row < size(); row += ROWS_PER_CHUNK) {
      used.add(chunk(row));
    }
    return used;
  }

  /** Writes the wanted rows in order. {@code amend} gets each one's copy, and where it begins. */
  void send(IntPredicate wanted, ObjIntConsumer<ByteBuffer> amend, DataOutputStream out)
      throws IOException {
    ByteBuffer block =
        ByteBuffer.allocate(rowBytes * ROWS_PER_BLOCK).order(ByteOrder.LITTLE_ENDIAN);
    int end = size();
    int row = 0;
    int count;
    do {
      for (count = 0; row < end && count < ROWS_PER_BLOCK; row++) {
        if (wanted.test(row)) {
          block.put(count * rowBytes, chunk(row), offset(row), rowBytes);
          amend.accept(block, count++ * rowBytes);
        }
      }
      out.writeInt(count);
      out.write(block.array(), 0, count * rowBytes);
    } while (count > 0);
  }

  /** Adds what {@link #send} wrote, in order, and throws unless all of it came. */
  void receive(DataInputStream in) throws IOException {
    byte[] block = new byte[rowBytes * ROWS_PER_BLOCK];
    for (int count = in.readInt(); count > 0; count = in.readInt()) {
      in.readFully(block, 0, count * rowBytes);
      int first = size.getAndAdd(count);
      for (int i = 0; i < count; i++) {
        chunk(first + i).put(offset(first + i), block, i * rowBytes, rowBytes);
      }
    }
  }

  private synchronized ByteBuffer allocate(int number) {
    if (chunks.get(number) == null) {
      chunks.set(number, allocator.apply(number).order(ByteOrder.LITTLE_ENDIAN));
    }
    return chunks.get(number);
  }
}
