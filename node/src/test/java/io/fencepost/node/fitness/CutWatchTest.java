package io.fencepost.node.fitness;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Figures;
import java.util.Map;
import org.junit.jupiter.api.Test;

class CutWatchTest {
  private static final Figures ANSWERED = Figures.newBuilder().putAnsweredMs("lab", 100).build();

  private final Condition condition = new Condition();
  private long nowNanos;

  CutWatchTest() {
    condition.watchOnlyForCuts();
    nowNanos = System.nanoTime();
  }

  @Test
  void onlyANodeThatAloneMissesADatabaseForLongIsCutFromIt() {
    assertThat(isCutAfterAWhile(missedFor(8_000), ANSWERED)).as("It is slow").isFalse();
    assertThat(isCutAfterAWhile(missedFor(60_000), missedFor(50_000))).as("It is down").isFalse();
    assertThat(condition.isMissedByAPeer("lab")).isTrue();
    assertThat(isCutAfterAWhile(missedFor(60_000), ANSWERED)).isTrue();
    assertThat(isCutAfterAWhile(ANSWERED, ANSWERED)).as("It is back").isFalse();
  }

  private boolean isCutAfterAWhile(Figures own, Figures peers) {
    condition.hearOfDatabasesFrom(figures -> figures.mergeFrom(own));
    for (int look = 0; look < 300; look++) {
      nowNanos += 50_000_000;
      condition.compareDatabases(Map.of("node-2", peers), nowNanos);
    }
    return condition.isCutFromADatabase();
  }

  private static Figures missedFor(int millis) {
    return Figures.newBuilder().putMissedMs("lab", millis).build();
  }
}
