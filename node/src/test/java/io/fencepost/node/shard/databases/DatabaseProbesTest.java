package io.fencepost.node.shard.databases;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.Figures;
import io.fencepost.protocol.QueueReport;
import io.fencepost.protocol.QueueReport.State;
import io.fencepost.protocol.ReplicaReport;
import java.net.ConnectException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DatabaseProbesTest {
  private static final Database LAB = Database.newBuilder().setId(7).setName("lab").build();

  private long nowNanos = -5;
  private final DatabaseProbes probes = new DatabaseProbes(() -> nowNanos);
  private final List<CompletableFuture<Void>> sent = new ArrayList<>();

  @BeforeEach
  void beginToLead() {
    pass(0);
  }

  @Test
  void aQuietDatabaseThatKeepsFailingIsDownUntilItAnswers() {
    pass(2);
    failLastProbe();
    assertThat(shown(State.UP).getState()).as("after one failure").isEqualTo(State.UP);
    pass(1);
    failLastProbe();

    assertThat(shown(State.UP).getState()).isEqualTo(State.DOWN);
    assertThat(shown(State.UP).getLastError()).isEqualTo("Connection refused");
    assertThat(shown(State.PAUSED).getState()).isEqualTo(State.PAUSED);

    pass(1);
    sent.get(2).complete(null);
    assertThat(shown(State.UP).getState()).isEqualTo(State.UP);
  }

  @Test
  void aFrozenDatabaseGetsOneProbeAndIsDownWhenThatTimesOut() {
    for (int second = 0; second < 12; second++) {
      pass(1);
    }
    assertThat(sent).hasSize(1);
    failLastProbe();

    assertThat(shown(State.CATCHING_UP).getState()).isEqualTo(State.DOWN);
  }

  @Test
  void aDatabaseThatTakesMarksIsNotProbed() {
    for (int second = 0; second < 10; second++) {
      nowNanos += 500_000_000;
      takeMark();
      pass(0);
    }

    assertThat(sent).isEmpty();
  }

  @Test
  void aDatabaseThatAnswersOnlyReadsIsDownButNotMissed() {
    for (int second = 0; second < 3; second++) {
      pass(1);
      failLastProbe();
      probes.answered(LAB);
    }

    assertThat(shown(State.UP).getState()).isEqualTo(State.DOWN);
    assertThat(probes.misses(LAB)).isFalse();
  }

  @Test
  void aProbeThatAMarkHasOvertakenSaysNothing() {
    pass(2);
    pass(5);
    takeMark();
    pass(5);
    failLastProbe();

    assertThat(shown(State.UP).getState()).isEqualTo(State.UP);
  }

  @Test
  void aNodeSaysForAWhileHowLongItHasHadToWaitItself() {
    takeMark();
    assertThat(figures()).isEqualTo(Figures.newBuilder().putAnsweredMs("lab", 0).build());

    pass(2);
    pass(3);
    assertThat(figures().getMissedMsMap()).containsEntry("lab", 3_000);
    assertThat(probes.misses(LAB)).isTrue();

    sent.get(0).complete(null);
    assertThat(figures())
        .isEqualTo(
            Figures.newBuilder().putAnsweredMs("lab", 3_000).putWaitedMs("lab", 3_000).build());
    nowNanos += DatabaseProbes.REMEMBERED_NANOS;
    takeMark();
    assertThat(figures()).isEqualTo(Figures.newBuilder().putAnsweredMs("lab", 0).build());
  }

  private void takeMark() {
    probes.watchMark(LAB, CompletableFuture.completedFuture(true)).join();
  }

  private Figures figures() {
    Figures.Builder figures = Figures.newBuilder();
    probes.addTo(figures);
    return figures.build();
  }

  private void pass(int seconds) {
    nowNanos += TimeUnit.SECONDS.toNanos(seconds);
    probes.probeQuiet(
        List.of(LAB),
        database -> {
          sent.add(new CompletableFuture<>());
          return sent.get(sent.size() - 1);
        });
  }

  private void failLastProbe() {
    sent.get(sent.size() - 1).completeExceptionally(new ConnectException("Connection refused"));
  }

  private QueueReport shown(State byTheCourier) {
    ReplicaReport.Builder report = ReplicaReport.newBuilder();
    report.getLeadingBuilder().addQueuesBuilder().setDatabaseId(7).setState(byTheCourier);
    return probes.withOutages(report.build()).getLeading().getQueues(0);
  }
}
