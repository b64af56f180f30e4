package io.fencepost.node.disk;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A few numbers in a mapped file, so that a write costs no system call. Its owner guards it.
 *
 * <p>Writes take turns at two slots, and a process that dies in one leaves the other. A slot has
 * CRC-32C of the rest (4 bytes), the count of numbers (4), the owner (8), the write's turn (8), and
 * the numbers (8 each).
 */
public final class NoteFile {
  private static final Logger LOG = LoggerFactory.getLogger(NoteFile.class);
  private static final int COUNT_AT = 4;
  private static final int OWNER_AT = 8;
  private static final int TURN_AT = 16;
  private static final int HEADER_BYTES = 24;

  private final long owner;
  private final int slotBytes;
  private @Nullable Path file;
  private @Nullable ByteBuffer mapped;
  private long turn;

  /**
   * @param file null for a note that is not kept
   * @param owner what another owner wrote is not read
   */
  public NoteFile(@Nullable Path file, long owner, int mostNumbers) {
    this.file = file;
    this.owner = owner;
    this.slotBytes = HEADER_BYTES + mostNumbers * Long.BYTES;
  }

  /** The last whole write, if there is one. */
  public Optional<long[]> read() {
    try {
      if (file == null || Files.size(file) != 2L * slotBytes) {
        return Optional.empty();
      }
      ByteBuffer content = ByteBuffer.wrap(Files.readAllBytes(file));
      return Stream.of(slot(content, 0), slot(content, 1))
          .filter(this::isWhole)
          .reduce((one, other) -> one.getLong(TURN_AT) > other.getLong(TURN_AT) ? one : other)
          .map(NoteFile::numbersIn);
    } catch (IOException none) {
      return Optional.empty();
    }
  }

  public void write(long... numbers) {
    if (mapped != null) {
      fill(mapped, numbers);
    } else if (file != null) {
      replace(file, numbers);
    }
  }

  /** A later write makes it anew. */
  public void delete() {
    mapped = null;
    try {
      if (file != null) {
        Files.deleteIfExists(file);
      }
    } catch (IOException e) {
      // Going on would leave a note that understates what was promised.
      throw new UncheckedIOException("Cannot delete " + file, e);
    }
  }

  /**
   * A file of its own is out of reach of an earlier process. Its pages are written before they are
   * mapped, since a store to a hole in a full tmpfs would crash the process.
   */
  private void replace(Path note, long[] numbers) {
    Path draft = note.resolveSibling(note.getFileName() + ".new");
    boolean interrupted = Thread.interrupted(); // It would close the channel.
    try {
      Files.write(draft, new byte[2 * slotBytes]);
      try (FileChannel channel = FileChannel.open(draft, READ, WRITE)) {
        mapped = channel.map(FileChannel.MapMode.READ_WRITE, 0, 2L * slotBytes);
        fill(mapped, numbers);
      }
      Files.move(draft, note, StandardCopyOption.ATOMIC_MOVE);
    } catch (IOException e) {
      LOG.warn("Cannot keep {} ({}), so the next start waits for all peers", note, e.toString());
      delete();
      file = null;
    } finally {
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private void fill(ByteBuffer content, long[] numbers) {
    ByteBuffer slot = slot(content, (int) (++turn % 2));
    slot.putInt(COUNT_AT, numbers.length).putLong(OWNER_AT, owner).putLong(TURN_AT, turn);
    slot.position(HEADER_BYTES).asLongBuffer().put(numbers);
    slot.putInt(0, checksum(slot));
  }

  private ByteBuffer slot(ByteBuffer content, int which) {
    return content.slice(which * slotBytes, slotBytes);
  }

  private boolean isWhole(ByteBuffer slot) {
    int count = slot.getInt(COUNT_AT);
    return count >= 0
        && count <= (slotBytes - HEADER_BYTES) / Long.BYTES
        && slot.getInt(0) == checksum(slot)
        && slot.getLong(OWNER_AT) == owner;
  }

  private static long[] numbersIn(ByteBuffer slot) {
    long[] numbers = new long[slot.getInt(COUNT_AT)];
    slot.position(HEADER_BYTES).asLongBuffer().get(numbers);
    return numbers;
  }

  private static int checksum(ByteBuffer slot) {
    CRC32C crc = new CRC32C();
    crc.update(slot.slice(COUNT_AT, HEADER_BYTES - COUNT_AT + slot.getInt(COUNT_AT) * Long.BYTES));
    return (int) crc.getValue();
  }
}
