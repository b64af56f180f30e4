package io.fencepost.core;

import static io.fencepost.core.Requests.PATIENT;
import static io.fencepost.core.Requests.commit;
import static io.fencepost.core.Requests.lock;
import static io.fencepost.core.Requests.part;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Code;
import io.fencepost.protocol.Failure;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A cluster acknowledges nothing for a database that it has seen another cluster take over. */
class ReplacedClusterTest {
  private final MarkedShard node = new MarkedShard();

  @Test
  void itRefusesPatchesAndCommitsForThatDatabaseAlone() {
    startAndLosePharmacy();

    assertThat(node.save("pharmacy")).isZero();
    long token = node.ask(lock(PATIENT)).getGranted().getToken();
    Failure refusal = node.ask(commit(token, part("pharmacy", "{}"))).getFailure();
    assertThat(refusal.getCode()).isEqualTo(Code.BACKLOG_FULL);
    assertThat(refusal.getSettled()).isTrue();
    assertThat(refusal.getDetail()).contains("Another cluster has taken 'pharmacy' over");
    assertThat(node.save("records")).isPositive();
  }

  @Test
  void itRemembersThroughARestartAndAnOutageUntilTheFenceIsItsOwnAgain() {
    startAndLosePharmacy();
    node.pharmacy.down = true;
    node.start(node.log);
    node.pass(5_000);
    assertThat(node.save("pharmacy")).isZero();

    node.pharmacy.down = false;
    node.pharmacy.isAnothers = false;
    node.pass(2_000);
    long token = node.save("pharmacy");
    node.pass(1_000);
    assertThat(node.pharmacy.tokens).containsExactly(token);
  }

  @Test
  void aFenceThatComesBackWithinTheReignEndsTheRefusalToo() {
    startAndLosePharmacy();
    node.pharmacy.isAnothers = false;
    node.pass(2_000);

    assertThat(node.save("pharmacy")).isPositive();
  }

  @Test
  void silenceRefusesNothing() {
    node.start(List.of());
    node.pass(1_000);
    node.pharmacy.down = true;
    node.records.hung = true;
    node.pass(60_000);

    assertThat(node.save("pharmacy")).isPositive();
    assertThat(node.save("records")).isPositive();
  }

  @Test
  void aSuccessorKeepsUpdatesForAFenceThatItIsYetToTakeOver() {
    node.pharmacy.isAnothers = true;
    node.start(List.of());
    node.pass(5_000);

    for (int update = 0; update < 3; update++) {
      assertThat(node.save("pharmacy")).isPositive();
      node.pass(2_000);
    }
  }

  private void startAndLosePharmacy() {
    node.start(List.of());
    node.pass(1_000);
    node.pharmacy.isAnothers = true;
    node.pass(2_000);
  }
}
