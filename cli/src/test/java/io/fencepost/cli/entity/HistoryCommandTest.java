package io.fencepost.cli.entity;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Database;
import org.junit.jupiter.api.Test;

class HistoryCommandTest {
  @Test
  void aClosedHistoryIsNeverCalledWhole() {
    Database.Builder audit = Database.newBuilder().setName("audit");

    assertThat(HistoryCommand.doubtAbout(audit.build(), () -> true)).isEmpty();
    assertThat(HistoryCommand.doubtAbout(audit.build(), () -> false)).isPresent();
    assertThat(HistoryCommand.doubtAbout(audit.setClosed(true).build(), () -> true)).isPresent();
  }
}
