package io.fencepost.harness.check;

import static java.nio.file.StandardOpenOption.READ;

import io.fencepost.harness.workload.Share;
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

/**
 * What clients sent and got back, at 96 bytes an {@link Operation}. Any thread may record; reading
 * is for when the traffic has ended.
 */
public final class History {
  private static final int CHUNK_BYTES = Operation.BYTES * Rows.ROWS_PER_CHUNK;

  private final Rows rows;
  private final Share entityShare;

  private History(Rows rows) {
    this(rows, Share.ALL);
  }

  History(Rows rows, Share entityShare) {
    this.rows = rows;
    this.entityShare = entityShare;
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
    entityShare
        .below(entities)
        .parallel()
        .forEach(entity -> visitor.accept(index.rowsOf(entity, this::operation)));
  }

  Share entityShare() {
    return entityShare;
  }

  void send(Share wanted, LongUnaryOperator toNear, DataOutputStream out) throws IOException {
    rows.send(
        row -> operation(row).exists() && wanted.holds(operation(row).entity()),
        (copy, offset) -> new Operation(copy, offset).translateTimes(toNear),
        out);
  }

  void receive(DataInputStream in) throws IOException {
    rows.receive(in);
  }

  EntityIndex index(int entities) {
    return new EntityIndex(
        entities,
        entityShare,
        rows.size(),
        row -> operation(row).exists() ? operation(row).entity() : -1);
  }

  Operation operation(int row) {
    return new Operation(rows.chunk(row), rows.offset(row));
  }
}
