package floor;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.LockSupport;
import java.util.zip.CRC32C;

/**
 * A pre-zeroed file, written round and round. One write and one fdatasync take all that has
 * gathered. Never read back.
 */
final class Log {
  static final LongAdder SYNCS = new LongAdder(), SYNC_NANOS = new LongAdder();
  private static final int SIZE = 128 << 20, BUFFER = 32 << 20, BLOCK = 4096;

  /** The ticket of the last entry that is on the disk. */
  volatile long synced;

  private volatile long appended;
  private final FileChannel file;
  private final Thread syncer;
  private final CRC32C checksum = new CRC32C();
  private ByteBuffer gathering = buffer(), writing = buffer();
  private List<Loop> waiting = new ArrayList<>(), toWake = new ArrayList<>();
  private long position;

  Log(Path path) throws IOException {
    file = FileChannel.open(path, CREATE, WRITE);
    for (long at = 0; at < SIZE; ) {
      at +=
          file.write(writing.clear().limit(BLOCK), at); // small writes keep the cache's pages small
    }
    file.force(true);
    writing.clear();
    syncer = new Thread(this::syncForever, "sync");
    syncer.start();
  }

  private static ByteBuffer buffer() {
    return ByteBuffer.allocateDirect(BUFFER + BLOCK).alignedSlice(BLOCK);
  }

  /** Returns a ticket. The loop gets a turn once {@link #synced} has reached it. */
  synchronized long append(Loop loop, int shard, ByteBuf entry) {
    int length = entry.readableBytes();
    gathering.putInt(length).putInt(shard);
    int start = gathering.position();
    entry.getBytes(entry.readerIndex(), gathering.limit(start + length));
    checksum.reset();
    checksum.update(gathering.position(start));
    gathering.limit(BUFFER).putInt((int) checksum.getValue());
    if (!waiting.contains(loop)) {
      waiting.add(loop);
    }
    return ++appended;
  }

  /** Called at the end of a turn in which something was appended. */
  void startSync() {
    LockSupport.unpark(syncer);
  }

  private void syncForever() {
    while (true) {
      if (synced < appended) {
        sync();
      } else {
        LockSupport.park();
      }
    }
  }

  private void sync() {
    long ticket;
    synchronized (this) {
      ByteBuffer full = gathering;
      gathering = writing.clear();
      writing = full;
      List<Loop> loops = waiting;
      waiting = toWake;
      toWake = loops;
      ticket = appended;
    }
    long began = System.nanoTime();
    int length = writing.position();
    position = position + length > SIZE ? 0 : position;
    try {
      for (writing.position(0).limit(length); writing.hasRemaining(); ) {
        position += file.write(writing, position);
      }
      file.force(false);
    } catch (IOException e) {
      Node.die(e);
    }
    synced = ticket;
    SYNCS.increment();
    SYNC_NANOS.add(System.nanoTime() - began);
    toWake.forEach(Loop::wake);
    toWake.clear();
  }
}
