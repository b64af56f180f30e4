package io.fencepost.targets.jdbc.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Write;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SuspectsTest {
  private static final List<Write> BATCH =
      IntStream.range(0, 1_280)
          .mapToObj(n -> Write.newBuilder().setEntity("p" + n).setToken(n + 1).build())
          .toList();

  private final Suspects suspects = new Suspects();

  @Test
  void lanesThatFailedTogetherDoNotLeaveOneTransactionForEachWrite() {
    for (int lane = 0; lane < 4; lane++) {
      int own = lane;
      blame(BATCH.stream().filter(it -> it.getToken() % 4 == own).toList());
    }

    assertThat(turns()).hasSize(32);
    assertThat(turns().stream().flatMap(it -> it.places().stream())).hasSize(1_280).isSorted();
  }

  @Test
  void aWriteThatKeepsFailingSoonStandsAlone() {
    for (int failures = 0; failures < 4; failures++) {
      blame(turnOf(700).stream().map(BATCH::get).toList());
    }

    assertThat(turnOf(700)).containsExactly(700);
  }

  private void blame(List<Write> writes) {
    suspects.blame(writes, "It is away.", 0, /* inOrder= */ true);
  }

  private List<Integer> turnOf(int place) {
    return turns().stream()
        .filter(it -> it.places().contains(place))
        .findAny()
        .orElseThrow()
        .places();
  }

  private List<Suspects.Turn> turns() {
    return suspects.turnsFor(BATCH, /* inOrder= */ true, (place, words) -> {});
  }
}
