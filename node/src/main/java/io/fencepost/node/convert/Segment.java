package io.fencepost.node.convert;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.DurableFiles;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.SecureRandom;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One file of the log. Its name holds its place in the sequence and a random stamp, which each of
 * its records repeats. So a new name is all it takes to void what the file held before, and no
 * entry's bytes can pose as a record.
 */
public final class Segment {
  private static final Pattern NAME = Pattern.compile("([0-9]{10})-([0-9a-f]{16})\\.segment");
  private static final SecureRandom STAMPS = new SecureRandom();

  public final Path file;
  public final long sequence;
  public final long stamp;

  /** Not a channel, which an interrupt would close. JRaft interrupts threads that read. */
  private @Nullable RandomAccessFile reader;

  private boolean closed;

  private Segment(Path file, long sequence, long stamp) {
    this.file = file;
    this.sequence = sequence;
    this.stamp = stamp;
  }

  /** Only a name: the file is yet to be made. */
  public static Segment newName(Path folder, long sequence) {
    long stamp = STAMPS.nextLong();
    return new Segment(
        folder.resolve("%010d-%016x.segment".formatted(sequence, stamp)), sequence, stamp);
  }

  public static Optional<Segment> at(Path file) {
    Matcher name = NAME.matcher(file.getFileName().toString());
    return name.matches()
        ? Optional.of(
            new Segment(
                file, Long.parseLong(name.group(1)), Long.parseUnsignedLong(name.group(2), 16)))
        : Optional.empty();
  }

  /** Empties the segment by giving it a new stamp, durably. */
  public Segment renew(Path folder, long newSequence) throws IOException {
    Segment renewed = newName(folder, newSequence);
    Files.move(file, renewed.file, StandardCopyOption.ATOMIC_MOVE);
    DurableFiles.sync(folder);
    return renewed;
  }

  /**
   * Null if the segment has been closed meanwhile.
   *
   * @throws DamagedDataException if the record is not what was written
   */
  public synchronized @Nullable LogRecord read(int offset) throws IOException {
    if (closed) {
      return null;
    }
    if (reader == null) {
      reader = new RandomAccessFile(file.toFile(), "r");
    }
    long room = reader.length() - offset - LogRecord.HEADER_BYTES;
    if (room < 0) {
      throw damagedAt(offset);
    }
    ByteBuffer header = ByteBuffer.allocate(LogRecord.HEADER_BYTES);
    reader.seek(offset);
    reader.readFully(header.array());
    int length = LogRecord.bodyBytes(header, 0);
    if (length < 0 || length > room) {
      throw damagedAt(offset);
    }
    ByteBuffer bytes = ByteBuffer.allocate(LogRecord.HEADER_BYTES + length).put(0, header.array());
    reader.readFully(bytes.array(), LogRecord.HEADER_BYTES, length);
    LogRecord record = LogRecord.parse(bytes, 0, stamp);
    if (record == null) {
      throw damagedAt(offset);
    }
    return record;
  }

  public DamagedDataException damagedAt(int offset) {
    return new DamagedDataException(
        "the log's file " + file.getFileName() + " fails its check at byte " + offset);
  }

  public synchronized void close() throws IOException {
    closed = true;
    if (reader != null) {
      reader.close();
    }
  }
}
