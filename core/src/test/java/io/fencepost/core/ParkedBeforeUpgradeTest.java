package io.fencepost.core;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Answer.Verdict;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.ParkedChain.Reason;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Before format 6, every refusal is parked as a rejection. */
class ParkedBeforeUpgradeTest {
  private final MarkedShard node = new MarkedShard();

  @BeforeEach
  void start() {
    node.startWithoutMarks(List.of());
  }

  @Test
  void aConflictArrivesWithoutAnOperator() {
    node.records.verdict = Verdict.REJECTED;
    long token = node.save("records");
    node.pass(1_000);
    assertThat(node.records.offeredWrites).isOne();

    node.records.verdict = Verdict.CONFLICT;
    node.start(node.log);
    node.pass(2_000);
    assertThat(parkings()).containsExactly(Reason.REJECTED, Reason.CONFLICT);

    node.records.verdict = Verdict.APPLIED;
    node.pass(10_000);
    assertThat(node.records.tokens).containsExactly(token);
  }

  @Test
  void aTrueRejectionIsOfferedOnceMoreAndThenAwaitsTheOperator() {
    parkAndUpgrade(Verdict.REJECTED);
    node.start(node.log);
    node.pass(10_000);

    assertThat(node.records.offeredWrites).isEqualTo(2);
    assertThat(parkings()).containsExactly(Reason.REJECTED, Reason.REJECTED);
  }

  @Test
  void whatIsParkedForAnotherReasonStaysSo() {
    parkAndUpgrade(Verdict.UNADOPTED);

    assertThat(node.records.offeredWrites).isOne();
  }

  private void parkAndUpgrade(Verdict verdict) {
    node.records.verdict = verdict;
    node.save("records");
    node.pass(1_000);
    node.start(node.log);
    node.pass(10_000);
  }

  private List<Reason> parkings() {
    return node.log.stream()
        .flatMap(entry -> entry.getProgressList().stream())
        .flatMap(progress -> progress.getParkedList().stream())
        .map(ParkedChain::getReason)
        .toList();
  }
}
