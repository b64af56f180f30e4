package io.fencepost.harness.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.harness.check.History;
import io.fencepost.harness.check.Operation;
import io.fencepost.harness.check.Operation.Call;
import io.fencepost.harness.check.Operation.Outcome;
import io.fencepost.harness.workload.Share;
import io.fencepost.harness.workload.Workload;
import io.fencepost.protocol.Code;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class PreloadTest {
  private static final Workload WORKLOAD =
      Workload.parse(
          """
          {"name": "w", "seed": 1, "entities": 1000, "clients": 100, "duration": 1,
           "databases": [{"name": "records"}],
           "traffic": [{"name": "all", "op": "update", "rate": 1, "keys": {"hot": 1},
                        "touches": [1, 1], "bytes": [10, 20]}]}
          """);

  private final History history = History.inMemory();
  private final List<Call> calls = new ArrayList<>();

  @Test
  void theSharesWriteEachEntityOnceWithTheirOwnClients() throws InterruptedException {
    for (int index = 0; index < 3; index++) {
      Share share = new Share(index, 3);
      preload(share, call -> share.holds(call.client()));
    }

    assertThat(calls).hasSize(1000).extracting(Call::entity).doesNotHaveDuplicates();
  }

  @Test
  void aWriteThatFailsIsTriedAgainAsAnotherOperation() throws InterruptedException {
    preload(Share.ALL, call -> calls.size() > 2);

    assertThat(calls).hasSize(1002).extracting(Call::id).doesNotHaveDuplicates();
  }

  @Test
  void aThirdFailureEndsIt() {
    assertThatThrownBy(() -> preload(Share.ALL, call -> false)).hasMessageContaining("3 writes");
  }

  private void preload(Share share, Predicate<Call> isSaved) throws InterruptedException {
    Callers.Starter starter =
        (call, whenEnded) -> {
          calls.add(call);
          Operation operation = history.begin(call, 0, call.dueMicros());
          Outcome outcome = isSaved.test(call) ? Outcome.SUCCEEDED : Outcome.UNKNOWN;
          operation.recordEnded(outcome, Code.CODE_UNSPECIFIED, call.dueMicros());
          whenEnded.accept(operation);
        };
    new Preload(WORKLOAD, share, starter, new Tally()).run();
  }
}
