package io.fencepost.raft.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BatchReaderTest {
  private static final int SLOT_BYTES = 512;
  private static final int FILE_BYTES = 8 << 20;

  private record InMemory(ByteBuffer bytes) implements Disk.File {
    @Override
    public long size() {
      return bytes.limit();
    }

    @Override
    public void read(long offset, ByteBuffer into) {
      into.put(bytes.slice((int) offset, (int) Math.min(into.remaining(), size() - offset)));
    }

    @Override
    public void write(long offset, ByteBuffer from) {
      bytes.duplicate().position((int) offset).put(from);
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }

  private final Random random = new Random(1);
  private final BatchReader reader = new BatchReader();

  @Test
  void batchesOfAnySizeAreFoundAndLastWhileTheNextIsRead() throws IOException {
    Batch lastWritten = null;
    Batch lastRead = null;
    for (int sequence = 1; sequence <= 20; sequence++) {
      Segment segment = segment(sequence, ByteBuffer.allocate(FILE_BYTES));
      for (Batch written : fill(segment, sequence % 5 == 0 ? 0 : FILE_BYTES / 2)) {
        Batch read = requireNonNull(reader.read(segment, written.offset()));
        assertThat(read).isEqualTo(written);
        assertThat(lastRead).isEqualTo(lastWritten);
        lastWritten = written;
        lastRead = read;
      }
      assertThat(reader.read(segment, segment.end())).isNull();
    }
  }

  @Test
  void aBatchThatTheFileCutsShortIsNotFound() throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(FILE_BYTES);
    Batch only = fill(segment(1, bytes), 2 * SLOT_BYTES + 1).get(0);

    for (int kept : List.of(0, Batch.HEAD_BYTES - 1, Batch.HEAD_BYTES, only.length() - 1)) {
      Segment cut = segment(1, bytes.slice(0, only.offset() + kept));
      assertThat(reader.read(cut, only.offset())).isNull();
    }
    Segment whole = segment(1, bytes.slice(0, only.offset() + only.length()));
    assertThat(reader.read(whole, only.offset())).isEqualTo(only);
  }

  private static Segment segment(int sequence, ByteBuffer bytes) {
    return new Segment(sequence, sequence, new InMemory(bytes), SLOT_BYTES);
  }

  /** With batches of some bytes to twice the reader's buffer. */
  private List<Batch> fill(Segment segment, int untilOffset) throws IOException {
    List<Batch> batches = new ArrayList<>();
    while (segment.end() < untilOffset) {
      byte[] command = new byte[1 + random.nextInt(1 << 1 + random.nextInt(21))];
      random.nextBytes(command);
      Entry entry = new Entry(new Position(1, 1), ByteString.copyFrom(command), null);
      List<Batch.Item> items = List.of(new Batch.Item(0, entry));
      Batch batch = Batch.encode(segment.stamp, 1, new LogEnd(1, 1), segment.end(), items);
      segment.append(batch);
      batches.add(batch);
    }
    return batches;
  }
}
