package io.fencepost.harness.check;

import static java.nio.file.StandardOpenOption.READ;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileChannel.MapMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import java.util.stream.IntStream;

/**
 * What clients sent and got back, at 88 bytes an {@link Operation}. Any thread may record; reading
 * is for when the traffic has ended.
 */
public final class History {
  private static final int CHUNK_BYTES = Operation.BYTES * Rows.ROWS_PER_CHUNK;

  private final Rows rows;

  private History(Rows rows) {
    this.rows = rows;
  }

  /** Stays off the disk, whose syncs a benchmark is measuring. */
  public static History inMemory() {
    return new History(Rows.inMemory(Operation.BYTES));
  }

  /**
   * Records into a new file. The file is mapped, so whatever was recorded survives SIGKILL without
   * a flush, and there is nothing to close.
   */
  public static History recordingTo(Path file) throws IOException {
    Files.createFile(file);
    return new History(new Rows(Operation.BYTES, number -> Rows.map(file, number, CHUNK_BYTES)));
  }

  /** Reads a file of {@link #recordingTo} whose process has ended, in whatever way. */
  public static History read(Path file) throws IOException {
    List<ByteBuffer> chunks = new ArrayList<>();
    try (FileChannel channel = FileChannel.open(file, READ)) {
      if (channel.size() % CHUNK_BYTES != 0) {
        throw new IOException(file + " is not a whole history; copy it again");
      }
      for (long position = 0; position < channel.size(); position += CHUNK_BYTES) {
        chunks.add(channel.map(MapMode.READ_ONLY, position, CHUNK_BYTES));
      }
    }
    return new History(Rows.of(Operation.BYTES, chunks));
  }

  /** Joins the histories of disjoint shares of one run, without copying them. */
  public static History merge(List<History> histories) {
    List<ByteBuffer> chunks = new ArrayList<>();
    histories.forEach(history -> chunks.addAll(history.rows.chunks()));
    return new History(Rows.of(Operation.BYTES, chunks));
  }

  /** Reads what {@link #send} wrote on another machine, and puts its times in this one's terms. */
  public static History receive(DataInputStream in, LongUnaryOperator toNear) throws IOException {
    List<ByteBuffer> chunks = new ArrayList<>();
    byte[] bytes = new byte[CHUNK_BYTES];
    for (int remaining = in.readInt(); remaining > 0; remaining--) {
      in.readFully(bytes);
      chunks.add(ByteBuffer.allocateDirect(CHUNK_BYTES).put(0, bytes));
    }
    History history = new History(Rows.of(Operation.BYTES, chunks));
    history.forEach(operation -> operation.translateTimes(toNear));
    return history;
  }

  public void send(DataOutputStream out) throws IOException {
    List<ByteBuffer> chunks = rows.chunks();
    byte[] bytes = new byte[CHUNK_BYTES];
    out.writeInt(chunks.size());
    for (ByteBuffer chunk : chunks) {
      chunk.get(0, bytes);
      out.write(bytes);
    }
    out.flush();
  }

  public Operation begin(Operation.Call call, int run, long atMicros) {
    Operation operation = operation(rows.add());
    operation.recordBegun(call, run, atMicros);
    return operation;
  }

  public void forEach(Consumer<Operation> visitor) {
    for (int row = 0; row < rows.size(); row++) {
      Operation operation = operation(row);
      if (operation.exists()) {
        visitor.accept(operation);
      }
    }
  }

  /** Visits each entity's operations together, from many threads at once. */
  public void forEachEntity(int entities, Consumer<List<Operation>> visitor) {
    EntityIndex index = index(entities);
    IntStream.range(0, entities)
        .parallel()
        .forEach(entity -> visitor.accept(index.rowsOf(entity, this::operation)));
  }

  EntityIndex index(int entities) {
    return new EntityIndex(
        entities, rows.size(), row -> operation(row).exists() ? operation(row).entity() : -1);
  }

  Operation operation(int row) {
    return new Operation(rows.chunk(row), rows.offset(row));
  }
}
