package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.READ;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class RedialTest extends ScriptedCluster {
  private static final Duration STEP = Duration.ofMillis(10);

  @BeforeEach
  void connect() {
    loop.runDueTasks();
  }

  @Test
  void eachGreetingThatFailsMakesTheNextMorePatientUntilOneSucceeds() {
    second.freeze();
    List<Integer> patience = new ArrayList<>();
    for (int i = 0; i < 4; i++) {
      failAndAwaitRedial(second);
      patience.add(second.patienceWithGreeting());
    }
    assertThat(patience).containsExactly(1, 2, 4, 4);

    second.thaw();
    failAndAwaitRedial(second);
    assertThat(second.patienceWithGreeting()).isEqualTo(1);
  }

  @Test
  void thePausesGrowToASecondOrTwo() {
    keepFailing(second);

    assertThat(failAndAwaitRedial(second)).isBetween(Duration.ofSeconds(1), Duration.ofSeconds(2));
  }

  @Test
  void aNodeThatIsElectedIsDialledWithoutThatPause() {
    keepFailing(second);
    second.breakStream();
    second.thaw();

    third.announce(second.leading(2));
    client.getAsync(PATIENT);
    loop.advance(Duration.ofMillis(200));

    second.expect(READ);
  }

  @Test
  void detoursThatFailBecomeRare() {
    first.freeze();
    firstByDetour.freeze();
    first.breakStream();
    client.getAsync(PATIENT);
    int detours = 0;
    for (int step = 0; step < 2_000; step++) {
      loop.advance(STEP);
      for (ScriptedNode other : List.of(second, third)) {
        other.takeAll().forEach(probe -> other.redirect(probe, first.leading(1)));
      }
      if (firstByDetour.isConnected()) {
        detours++;
        firstByDetour.breakStream();
      }
    }

    assertThat(detours).isBetween(4, 8);
  }

  private void keepFailing(ScriptedNode node) {
    node.freeze();
    for (int i = 0; i < 8; i++) {
      failAndAwaitRedial(node);
    }
  }

  private Duration failAndAwaitRedial(ScriptedNode node) {
    node.breakStream(Transport.SILENT);
    Duration pause = Duration.ZERO;
    while (!node.isConnected()) {
      loop.advance(STEP);
      pause = pause.plus(STEP);
    }
    return pause;
  }
}
