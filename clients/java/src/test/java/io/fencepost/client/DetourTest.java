package io.fencepost.client;

import static io.fencepost.protocol.Request.OperationCase.READ;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.ShardLeader;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DetourTest extends ScriptedCluster {
  @BeforeEach
  void cutTheLeaderOff() {
    loop.runDueTasks();
    first.freeze();
    first.breakStream();
  }

  @Test
  void aLeaderThatTheOthersGoOnNamingIsReachedThroughThemUntilItAnswersItself() {
    var read = client.getAsync(PATIENT);
    othersName(first.leading(1), 2_000);
    firstByDetour.read(firstByDetour.expect(READ));
    assertThat(read).isCompleted();

    var caught = client.getAsync(PATIENT);
    firstByDetour.expect(READ);
    first.thaw();
    first.breakStream();
    assertThat(firstByDetour.isConnected()).as("after a direct try has failed").isTrue();
    loop.advance(LONGEST_BACKOFF);

    assertThat(firstByDetour.isConnected()).isFalse();
    first.read(first.expect(READ));
    assertThat(caught).isCompleted();
  }

  @Test
  void aWayThatAnswersGreetingsAndKeepsFallingSilentIsShunnedForAWhile() {
    first.thaw();
    var read = client.getAsync(PATIENT);
    for (int i = 0; i < 2; i++) {
      loop.advance(LONGEST_BACKOFF);
      othersName(first.leading(1), 100);
      first.expect(READ);
      first.breakStream(Transport.SILENT);
    }
    othersName(first.leading(1), 3_000);
    firstByDetour.read(firstByDetour.expect(READ));
    assertThat(read).isCompleted();

    loop.advance(Duration.ofSeconds(30));
    assertThat(firstByDetour.isConnected()).isFalse();
    assertThat(first.isConnected()).isTrue();
  }

  @Test
  void aLeaderThatHasDiedCostsTheOthersNoDetour() {
    client.getAsync(PATIENT);
    othersName(first.leading(1), 500);
    othersName(first.leading(1).toBuilder().clearNode().build(), 3_000);
    assertThat(firstByDetour.isConnected()).isFalse();
  }

  private void othersName(ShardLeader leader, int millis) {
    for (int passed = 0; passed < millis; passed += 10) {
      loop.advance(Duration.ofMillis(10));
      for (ScriptedNode other : List.of(second, third)) {
        other.takeAll().forEach(probe -> other.redirect(probe, leader));
      }
    }
  }
}
