package io.fencepost.node.shard;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkCheckTest {
  @TempDir Path data;

  @Test
  void aLostDiskWaitsForADatabaseThoughItKnowsOfNoMark() {
    assertThat(whileAllAreDown().allows(2, 9)).as("a shard without marks goes on").isTrue();

    MarkCheck lost = whileAllAreDown();
    lost.expectEverywhere();
    assertThat(lost.allows(2, 9)).as("a lost disk goes on").isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 1, 300_000})
  void noFlippedBitOfItsFileEndsTheWaitForADatabase(long history) throws IOException {
    Path file = ShardFolder.of(data, 0).lineage();
    Files.createDirectories(ShardFolder.of(data, 0).root());
    whileAllAreDown().replayed(LineageImage.newBuilder().setHistory(history).addMarked(1).build());
    byte[] sound = Files.readAllBytes(file);

    for (int bit = 0; bit < sound.length * Byte.SIZE; bit++) {
      byte[] damaged = sound.clone();
      damaged[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
      Files.write(file, damaged);
      assertThat(whileAllAreDown().allows(2, 9)).as("it goes on after bit %d", bit).isFalse();
    }
  }

  private MarkCheck whileAllAreDown() {
    MarkSurvey survey = new MarkSurvey(any -> failedFuture(new IOException()), Runnable::run);
    MarkCheck check = new MarkCheck(0, ShardFolder.of(data, 0), survey, Runnable::run);
    check.adopt(Charter.newBuilder().addDatabases(Database.newBuilder().setId(1)).build());
    return check;
  }
}
