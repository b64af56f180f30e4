package io.fencepost.node.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class MarkCheckTest {
  @TempDir Path data;

  @Test
  void aLostDiskWaitsForADatabaseThoughItKnowsOfNoMark() {
    assertThat(whileAllAreDown().allows(2, 9)).as("a shard without marks goes on").isTrue();

    MarkCheck lost = whileAllAreDown();
    lost.expectEverywhere();
    assertThat(lost.allows(2, 9)).as("a lost disk goes on").isFalse();
  }

  private MarkCheck whileAllAreDown() {
    MarkSurvey survey = new MarkSurvey(any -> failedFuture(new IOException()), Runnable::run);
    MarkCheck check = new MarkCheck(0, ShardFolder.of(data, 0), survey, Runnable::run);
    check.adopt(Charter.newBuilder().addDatabases(Database.newBuilder().setId(1)).build());
    return check;
  }
}
