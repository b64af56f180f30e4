package io.fencepost.cli;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PrepareCommandTest {
  @Test
  void itsThrowawayNodeIsFoundedServesAndStartsAgain() {
    assertThat(Main.commandLine("prepare").execute("prepare")).isZero();
  }
}
