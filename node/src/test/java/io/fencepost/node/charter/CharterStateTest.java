package io.fencepost.node.charter;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.PlacementState;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CharterStateTest {
  private final CharterState ledger = new CharterState();

  @Test
  void keepsTheFirstOfTwoRivalChartersAlsoThroughASnapshot(@TempDir Path snapshot) {
    Charter first = Charter.newBuilder().setVersion(2).addRemoved("a").build();
    Charter rival = Charter.newBuilder().setVersion(2).addRemoved("b").build();
    ledger.replay(ByteBuffer.wrap(CharterState.entryOf(first)));
    CharterState.save(ledger.charter(), snapshot);

    CharterState restarted = new CharterState();
    restarted.load(snapshot);
    restarted.replay(ByteBuffer.wrap(CharterState.entryOf(rival)));

    assertThat(restarted.charter()).isEqualTo(first);
  }

  @Test
  void refusesANewerFormat() {
    byte[] entry = PlacementState.newBuilder().setFormat(2).build().toByteArray();

    assertThatThrownBy(() -> ledger.replay(ByteBuffer.wrap(entry)))
        .hasMessageContaining("Upgrade this node");
  }
}
