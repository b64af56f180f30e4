package io.fencepost.harness.traffic;

import static io.fencepost.harness.check.HistoryClock.nowMicros;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Arrivals;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.TrafficStream;
import io.fencepost.harness.workload.WriteIds;
import java.util.function.Consumer;

/** Turns one stream's arrivals into callers. Any thread may use it. */
final class StreamDriver {
  private static final long OUTSTANDING_BYTES =
      Math.min(3L << 30, Runtime.getRuntime().maxMemory() / 4);
  private static final int BYTES_FOR_EACH_CALLER = 2_000;

  /** Keeps a writer that is refused at once from spinning. */
  private static final int PAUSE_AFTER_FAILURE_MILLIS = 1;

  /** No writer is this fast, so a share that starts late never repeats an id of its last life. */
  private static final int FASTEST_ROUND_MICROS = 10;

  private final int index;
  private final TrafficStream stream;
  private final Caller.Shared shared;
  private final Callers.Starter starter;
  private final Tally tally;
  private final long zeroMicros;
  private final long startedMicros = nowMicros();
  private final long callerBytes;

  StreamDriver(
      int index,
      TrafficStream stream,
      Caller.Shared shared,
      Callers.Starter starter,
      Tally tally,
      long zeroMicros) {
    this.index = index;
    this.stream = stream;
    this.shared = shared;
    this.starter = starter;
    this.tally = tally;
    this.zeroMicros = zeroMicros;
    double payloadBytes = stream.touches().max() * stream.bytes().max();
    this.callerBytes = (long) (BYTES_FOR_EACH_CALLER + payloadBytes);
  }

  int index() {
    return index;
  }

  long micros(double seconds) {
    return zeroMicros + (long) (seconds * 1e6);
  }

  /** Call when the arrival is due. One that was due before this driver existed is left out. */
  void arrive(Arrivals arrival) {
    long dueMicros = micros(arrival.dueSeconds());
    if (stream.writers() > 0) {
      long skippedRounds = Math.max(0, startedMicros - dueMicros) / FASTEST_ROUND_MICROS;
      long sequence = arrival.sequence() + skippedRounds * stream.writers();
      write(sequence, arrival.client(), Math.max(dueMicros, startedMicros));
    } else if (dueMicros >= startedMicros) {
      start(arrival.sequence(), arrival.client(), dueMicros, this::ended);
    }
  }

  private void write(long sequence, int client, long dueMicros) {
    if (dueMicros >= micros(stream.untilSeconds())) {
      return;
    }
    start(
        sequence,
        client,
        dueMicros,
        ended -> {
          // The writer stays outstanding between its operations, so the traffic cannot look over.
          Runnable again =
              () -> {
                write(sequence + stream.writers(), client, nowMicros());
                ended(ended);
              };
          if (ended.outcome() == Outcome.SUCCEEDED) {
            again.run();
          } else {
            var unused = shared.timer().schedule(again, PAUSE_AFTER_FAILURE_MILLIS, MILLISECONDS);
          }
        });
  }

  private void start(long sequence, int client, long dueMicros, Consumer<Operation> whenEnded) {
    Draws draws = shared.draws();
    long id = WriteIds.of(index, sequence);
    int entity = draws.entity(stream.keys(), draws.rank(id), (dueMicros - zeroMicros) / 1e6);
    Call call = new Call(id, stream.op(), draws.conduct(id), entity, client, dueMicros);
    tally.began();
    if (tally.hold(callerBytes) > OUTSTANDING_BYTES && stream.rate() > 0) {
      new Caller(shared, call, whenEnded).drop();
    } else {
      starter.start(call, whenEnded);
    }
  }

  private void ended(Operation operation) {
    tally.hold(-callerBytes);
    tally.ended(operation);
  }
}
