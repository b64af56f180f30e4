package io.fencepost.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.NodeHealth;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class VerdictsTest {
  private static final List<String> ALL = List.of("a", "b", "c");

  @Test
  void groupsShareAVerdictOnlyIfNothingTellsThemApart() {
    Map<String, NodeHealth> heard =
        Map.of(
            "a", NodeHealth.newBuilder().setShortOfDisk(true).build(),
            "b", NodeHealth.newBuilder().addAside(2).addBehind(3).build(),
            "c", NodeHealth.getDefaultInstance());
    Verdicts verdicts = new Verdicts("a", heard, Set.of());

    assertThat(verdicts.on(0, ALL, Ailment.NONE).ailment()).isEqualTo(Ailment.SHORT_OF_DISK);
    assertThat(verdicts.on(1, ALL, Ailment.NONE)).isSameAs(verdicts.on(0, ALL, Ailment.NONE));
    assertThat(verdicts.on(2, ALL, Ailment.NONE).needed()).isTrue();
    assertThat(verdicts.on(3, ALL, Ailment.NONE).ailment()).isEqualTo(Ailment.NONE);
    assertThat(verdicts.on(3, ALL, Ailment.SHORT_OF_DISK).ailment())
        .isEqualTo(Ailment.SHORT_OF_DISK);
    assertThat(verdicts.on(4, List.of("a", "b", "d"), Ailment.NONE).needed()).isTrue();
  }
}
