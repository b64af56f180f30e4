package io.fencepost.node.shard;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.ShardMark;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkCheckTest {
  @TempDir Path data;

  @Test
  void noDiskExcusesTheWaitForADatabaseByKnowingOfNoMark() throws IOException {
    assertThat(whileAllAreDown().allows(2, 9)).as("a disk from before marks goes on").isFalse();

    Files.createDirectories(ShardFolder.of(data, 0).root());
    whileAllAreDown().replayed(LineageImage.getDefaultInstance());
    assertThat(whileAllAreDown().allows(2, 9)).as("one from before the first goes on").isFalse();
  }

  @Test
  void aPauseIsKnownAtTheNextStartAndSoIsItsEnd() throws IOException {
    Files.createDirectories(ShardFolder.of(data, 0).root());
    LineageImage.Builder outline = LineageImage.newBuilder().addMarked(1).addMarked(2);

    whileOnly(2).replayed(outline.addPaused(2).build());
    assertThat(whileOnly(2).allows(2, 9)).isFalse();

    whileOnly(2).replayed(outline.clearPaused().build());
    assertThat(whileOnly(2).allows(2, 9)).isTrue();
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
    return whileOnly(0);
  }

  private MarkCheck whileOnly(int answering) {
    MarkSurvey survey =
        new MarkSurvey(
            it ->
                it.getId() == answering
                    ? completedFuture(List.of(ShardMark.getDefaultInstance()))
                    : failedFuture(new IOException()),
            Runnable::run);
    MarkCheck check = new MarkCheck(0, ShardFolder.of(data, 0), survey, Runnable::run);
    check.adopt(
        Charter.newBuilder()
            .addDatabases(Database.newBuilder().setId(1))
            .addDatabases(Database.newBuilder().setId(2))
            .build());
    return check;
  }
}
