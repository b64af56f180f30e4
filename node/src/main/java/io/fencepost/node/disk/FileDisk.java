package io.fencepost.node.disk;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.io.MoreFiles;
import io.fencepost.node.base.DurableFiles;
import io.fencepost.node.base.PageCache;
import io.fencepost.raft.log.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.locks.LockSupport;

/** A real folder. An interrupt closes the file that is in use, so its threads must get none. */
public record FileDisk(Path folder) implements Disk {
  /** The JDK keeps a native buffer for each thread, as large as its largest read or write. */
  private static final int STEP_BYTES = 1 << 20;

  /** Freeing 32 MiB at once has held up all syncs for 10 ms (journal/quiet-disk.md). */
  private static final int FREED_BYTES = 2 << 20;

  private static final long FREEING_PAUSE_NANOS = 2_000_000;

  private record Opened(Path path, FileChannel channel) implements Disk.File {
    @Override
    public long size() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer into) throws IOException {
      long at = offset;
      for (int read; into.hasRemaining() && (read = channel.read(nextStep(into), at)) >= 0; ) {
        into.position(into.position() + read);
        at += read;
      }
    }

    @Override
    public void write(long offset, ByteBuffer from) throws IOException {
      for (long at = offset; from.hasRemaining(); ) {
        int written = channel.write(nextStep(from), at);
        from.position(from.position() + written);
        at += written;
      }
    }

    @Override
    public void send(long offset, int bytes) {
      PageCache.send(path, offset, bytes);
    }

    @Override
    public void sync() throws IOException {
      channel.force(false);
    }

    @Override
    public void close() throws IOException {
      channel.close();
    }
  }

  @Override
  public List<String> list() throws IOException {
    return MoreFiles.listFiles(folder).stream().map(it -> it.getFileName().toString()).toList();
  }

  @Override
  public Disk.File open(String name) throws IOException {
    Path path = folder.resolve(name);
    return new Opened(path, FileChannel.open(path, CREATE, READ, WRITE));
  }

  @Override
  public void rename(String from, String to) throws IOException {
    Files.move(folder.resolve(from), folder.resolve(to), StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void delete(String name) throws IOException {
    Files.deleteIfExists(folder.resolve(name));
  }

  @Override
  public void deleteGently(String name) throws IOException {
    if (Files.exists(folder.resolve(name)) && !isShared(name)) {
      try (FileChannel file = FileChannel.open(folder.resolve(name), WRITE)) {
        for (long left = file.size() - FREED_BYTES; left > 0; left -= FREED_BYTES) {
          file.truncate(left);
          LockSupport.parkNanos(FREEING_PAUSE_NANOS);
        }
      }
    }
    delete(name);
  }

  @Override
  public boolean isShared(String name) throws IOException {
    return DurableFiles.isShared(folder.resolve(name));
  }

  @Override
  public void syncFolder() throws IOException {
    DurableFiles.sync(folder);
  }

  private static ByteBuffer nextStep(ByteBuffer bytes) {
    return bytes.slice(bytes.position(), Math.min(bytes.remaining(), STEP_BYTES));
  }
}
