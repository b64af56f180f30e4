package io.fencepost.node.shard.warmup;

import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import io.fencepost.core.port.Databases;
import io.fencepost.core.port.Log;
import io.fencepost.core.port.MemoryTables;
import io.fencepost.core.port.Ports;
import io.fencepost.core.port.Workers;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The world of a {@link Rehearsal}: in memory, on one thread, and nothing ever fails. */
final class ScratchPorts implements Log, Databases, Workers {
  private static final int STEPS = 8;

  private final Consumer<LogEntry> replay;
  private final Queue<Runnable> tasks = new ArrayDeque<>();
  private long nowNanos;

  ScratchPorts(Consumer<LogEntry> replay) {
    this.replay = replay;
  }

  /** Writing and parsing each kind of message is much of what has to be compiled. */
  @SuppressWarnings("unchecked") // A message's parser makes its own type.
  static <M extends Message> M overTheWire(M message) {
    try {
      return (M) message.getParserForType().parseFrom(message.toByteArray());
    } catch (InvalidProtocolBufferException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  Ports ports() {
    return new Ports(
        () -> nowNanos,
        System::currentTimeMillis,
        this,
        new MemoryTables(),
        this,
        this,
        this,
        (split, child) -> {},
        () -> Long.MAX_VALUE);
  }

  void later(Runnable task) {
    tasks.add(task);
  }

  /** Lets that much time pass, and all happen that is due in it. */
  void pass(long nanos, Runnable tick) {
    for (int step = 0; step < STEPS; step++) {
      for (Runnable task; (task = tasks.poll()) != null; ) {
        task.run();
      }
      nowNanos += nanos / STEPS;
      tick.run();
    }
  }

  @Override
  public void offer(
      Database database,
      List<Write> writes,
      Consumer<List<Answer>> answered,
      Consumer<String> failed) {
    WriteBatch batch = overTheWire(WriteBatch.newBuilder().addAllWrites(writes).build());
    AnswerBatch.Builder answers = AnswerBatch.newBuilder();
    for (Write write : batch.getWritesList()) {
      answers.addAnswers(
          Answer.newBuilder().setVerdict(Answer.Verdict.APPLIED).setToken(write.getToken()));
    }
    later(() -> answered.accept(overTheWire(answers.build()).getAnswersList()));
  }

  @Override
  public void read(
      Database database,
      List<String> entities,
      boolean withValues,
      Consumer<List<HeldRow>> answered,
      Consumer<String> failed) {
    later(() -> failed.accept("A rehearsal keeps no rows."));
  }

  @Override
  public void propose(long term, LogEntry entry) {
    later(() -> replay.accept(overTheWire(entry)));
  }

  @Override
  public void confirm(long term, Runnable confirmed) {
    later(confirmed);
  }

  @Override
  public <T> void run(Supplier<T> work, Consumer<T> done) {
    later(() -> done.accept(work.get()));
  }
}
