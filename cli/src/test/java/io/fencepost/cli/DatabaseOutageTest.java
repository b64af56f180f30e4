package io.fencepost.cli;

import static io.fencepost.cli.TestCluster.eventually;
import static io.fencepost.cli.TestCluster.patients;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.DatabaseLag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

class DatabaseOutageTest {
  @RegisterExtension final TestCluster cluster = new TestCluster();

  @Test
  void aStoppedDatabaseDelaysOnlyItselfReportsItsLagAndCatchesUp() {
    write(200);
    eventually().until(() -> lag("pharmacy").pending() == 0);
    cluster.processes().kill("pharmacy");

    long missed = write(2_000);

    assertThat(cluster.audit().checkHistory(cluster.processes().process("records"))).isEmpty();
    eventually()
        .untilAsserted(
            () -> {
              assertThat(lag("records").pending()).isZero();
              DatabaseLag pharmacy = lag("pharmacy");
              assertThat(pharmacy.state()).isEqualTo("down");
              assertThat(pharmacy.pending()).isEqualTo(missed);
              // By this age the updates have left memory for the backlog on disk.
              assertThat(pharmacy.oldestMillis()).isGreaterThan(5_000);
            });

    try (Writers writers = cluster.writers(patients(100)).add(8, cluster.connect())) {
      cluster.processes().start("pharmacy");
      writers.awaitMore(500);
    }
    cluster.assertEveryUpdateArrivedOnceAndInOrder();
    eventually().untilAsserted(() -> assertThat(lag("pharmacy").pending()).isZero());
  }

  private long write(int atLeast) {
    Writers writers = cluster.writers(patients(100)).add(8, cluster.connect());
    try (writers) {
      writers.awaitMore(atLeast);
    }
    return writers.saved();
  }

  private DatabaseLag lag(String database) {
    return DatabaseLag.of(cluster.processes().status(), database);
  }
}
