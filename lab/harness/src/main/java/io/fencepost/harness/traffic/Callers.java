package io.fencepost.harness.traffic;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.workload.Workload;
import java.util.function.Consumer;

/** Does the traffic's operations on the system under test. */
public interface Callers extends AutoCloseable {
  /** Starts the operations of one workload, and records them in one history. */
  interface Starter {
    /** Never blocks. Any thread may call it, also from {@code whenEnded}. */
    void start(Call call, Consumer<Operation> whenEnded);
  }

  /** Returns once the system answers, and throws if it does not. */
  void awaitConnected();

  /** The warm-up ends at {@code zeroMicros}, from which the variants' turns are counted. */
  Starter starter(Workload workload, History history, long zeroMicros);

  @Override
  void close();
}
