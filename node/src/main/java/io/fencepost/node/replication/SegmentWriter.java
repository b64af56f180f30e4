package io.fencepost.node.replication;

import static java.nio.file.StandardOpenOption.WRITE;

import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.Segment;
import io.fencepost.node.traffic.LogSyncs;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;

/**
 * Fills one segment, in batches. It writes whole blocks, and keeps the last to write it again with
 * the next batch: for part of a block the kernel would first read the rest from the disk.
 */
final class SegmentWriter {
  private static final int BLOCK_BYTES = 4096;
  private static final int BUFFER_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[BLOCK_BYTES];

  final Segment segment;
  private final FileChannel channel;
  private final long capacityBytes;
  private final ByteBuffer buffer;
  private int bufferOffset;
  private int syncedBytes;
  private boolean inBatch;

  /** A buffer that one writer after another may use. */
  static ByteBuffer newBuffer() {
    return ByteBuffer.allocateDirect(BUFFER_BYTES);
  }

  SegmentWriter(Segment segment, ByteBuffer buffer) throws IOException {
    this.segment = segment;
    this.channel = FileChannel.open(segment.file, WRITE);
    this.capacityBytes = channel.size();
    this.buffer = buffer.clear();
  }

  int syncedBytes() {
    return syncedBytes;
  }

  /** More than fits may be written. The file then grows, which makes the sync slower. */
  boolean fits(long bytes) {
    return syncedBytes + bytes <= capacityBytes;
  }

  /** Adds the record to the batch, and returns its offset. */
  int add(LogRecord record) throws IOException {
    inBatch = true;
    int offset = end();
    put(record.header(segment.stamp, syncedBytes));
    put(record.body().duplicate());
    return offset;
  }

  /** Ends the batch, and returns once it is durable. */
  void sync() throws IOException {
    int endBytes = end();
    int partBytes = buffer.position() % BLOCK_BYTES;
    int wholeBytes = buffer.position() - partBytes;
    write(buffer.put(ZEROS, 0, (BLOCK_BYTES - partBytes) % BLOCK_BYTES).flip());
    LogSyncs.force(channel);
    buffer.limit(wholeBytes + partBytes).position(wholeBytes).compact();
    bufferOffset += wholeBytes;
    syncedBytes = endBytes;
    inBatch = false;
  }

  /**
   * A batch whose sync failed is cut off. Linux keeps it in its cache as if it were written, so the
   * next opening would read it and take it for durable.
   */
  void close() throws IOException {
    try (channel) {
      if (inBatch && channel.isOpen()) {
        channel.truncate(syncedBytes);
      }
    }
  }

  private int end() {
    return Math.addExact(bufferOffset, buffer.position());
  }

  private void put(ByteBuffer bytes) throws IOException {
    while (bytes.remaining() > buffer.remaining()) {
      int part = buffer.remaining();
      write(buffer.put(bytes.slice(bytes.position(), part)).flip());
      bytes.position(bytes.position() + part);
      bufferOffset = end();
      buffer.clear();
    }
    buffer.put(bytes);
  }

  private void write(ByteBuffer blocks) throws IOException {
    while (blocks.hasRemaining()) {
      channel.write(blocks, (long) bufferOffset + blocks.position());
    }
  }
}
