package io.fencepost.harness.torture;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TallyLineTest {
  private static List<String> stale(String... log) {
    assertThat(log).allMatch(TallyLine::isOne);
    return TallyLine.stale(Stream.of(log).map(TallyLine::parse).toList());
  }

  @ParameterizedTest
  @CsvSource({"SAVED, UNCHANGED", "SAVED, THREW", "UNCHANGED, THREW", "THREW, UNCHANGED"})
  void anAnswerOlderThanOneGivenBeforeItsCallIsStale(String earlier, String later) {
    assertThat(stale(later + " c 1 5 30000 40000", earlier + " c 2 9 10000 20000"))
        .singleElement()
        .asString()
        .contains("stale answer to a client process: " + later + " c 1 5 30000 40000");
  }

  @Test
  void anOldAnswerIsRightIfItsCallBeganInTimeOrIsAboutAnotherEntity() {
    assertThat(
            stale(
                "SAVED c 2 9 10000 20000",
                "UNCHANGED c 1 5 15000 9000000",
                "THREW other 1 5 30000 40000"))
        .isEmpty();
  }
}
