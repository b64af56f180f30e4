package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.RefusedException;
import io.fencepost.harness.audit.Writers;
import io.fencepost.protocol.Code;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class ContentionTest {
  @RegisterExtension
  static final TestCluster cluster = new TestCluster(TestCluster::outlastingStalls);

  @Test
  void contendingWritersLoseNoUpdate() {
    String entity = "stock/saline";
    Writers writers = cluster.writers(List.of(entity));
    try (writers) {
      // Some clients share a grant among many callers, and some have it to themselves.
      for (int callers : List.of(1, 1, 1, 1, 10, 50)) {
        writers.add(callers, cluster.connect());
      }
      writers.awaitMore(5_000);
    }

    assertThat(Writers.count(cluster.connect().get(entity), "records")).isEqualTo(writers.saved());
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }

  @Test
  void aWriterFrozenForEightSecondsIsRefusedAndSoIsItsTokenAtTheStore() throws Exception {
    String patient = "patient/frozen";
    Fencepost frozenClient = cluster.connect();
    Grant frozen = frozenClient.lock(patient, frozenClient.options().withAutoRenew(false));
    Fencepost other = cluster.connect();
    CompletableFuture<Grant> waiting =
        other.lockAsync(patient, other.options().withLease(Duration.ofMinutes(1)));
    Thread.sleep(Duration.ofSeconds(8).toMillis());

    Grant newer = waiting.join();
    assertThat(newer.token()).isGreaterThan(frozen.token());
    cluster.audit().commit(patient, newer, Map.of("pharmacy", "\"newer\"")).join();

    assertThatThrownBy(() -> frozen.commit(Change.put("pharmacy", "\"older\"")))
        .isInstanceOfSatisfying(
            RefusedException.class, refused -> assertThat(refused.code()).isEqualTo(Code.FENCED));

    StoreClient pharmacy = cluster.store("pharmacy");
    eventually().until(() -> pharmacy.get(patient).getToken() == newer.token());
    CommandRun direct =
        CommandRun.of(
            "store",
            "write",
            "--address=" + cluster.processes().process("pharmacy").address(),
            "--entity=" + patient,
            "--token=" + frozen.token(),
            "--previous=" + frozen.record().version(),
            "--value=\"older\"");
    assertThat(direct.out()).isEqualTo("stale\n");
    assertThat(direct.exitCode()).isNotZero();
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
  }
}
