package io.fencepost.cli;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It is the last release with two engines. */
class UpgradeFromFormat8Test extends FullStopUpgradeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aStartThatFailsLeavesTheFolderToTheEarlierVersion(boolean hasOneLog) throws Exception {
    OtherBuild release = OtherBuild.of("c5c8a0c9");
    assertThatAStartThatFailsLeavesTheFolderTo(hasOneLog ? release.withOneLog() : release);
  }
}
