package io.fencepost.node.shard.marks;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.fencepost.core.marks.Witnesses;
import io.fencepost.node.shard.ShardFolder;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.LineageImage;
import io.fencepost.protocol.NamedReign;
import io.fencepost.protocol.ShardMark;
import io.fencepost.raft.Doubt;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MarkCheckTest {
  @TempDir Path data;
  private boolean demandsConfirmation;

  @Test
  void noDiskExcusesTheWaitForADatabaseByKnowingOfNoMark() throws IOException {
    assertThat(whileAllAreDown().allows(doubt())).as("a disk from before marks goes on").isFalse();

    Files.createDirectories(ShardFolder.of(data, 0).root());
    whileAllAreDown().replayed(LineageImage.getDefaultInstance());
    assertThat(whileAllAreDown().allows(doubt())).as("one from before the first goes on").isFalse();
  }

  @Test
  void aPauseIsKnownAtTheNextStartAndSoIsItsEnd() throws IOException {
    Files.createDirectories(ShardFolder.of(data, 0).root());
    LineageImage.Builder outline = LineageImage.newBuilder().addMarked(1).addMarked(2);

    whileOnly(2).replayed(outline.addPaused(2).build());
    assertThat(whileOnly(2).allows(doubt())).isFalse();

    whileOnly(2).replayed(outline.clearPaused().build());
    assertThat(whileOnly(2).allows(doubt())).isTrue();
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
      assertThat(whileAllAreDown().allows(doubt())).as("it goes on after bit %d", bit).isFalse();
    }
  }

  @Test
  void theSnapshotThatAStartLoadsTakesBackNoLaterSilence() throws IOException {
    Files.createDirectories(ShardFolder.of(data, 0).root());
    whileOnly(2).replayed(outlineAt(20).addSilent(2).build());

    MarkCheck started = whileOnly(2);
    started.restored(outlineAt(10).build());

    assertThat(started.allows(doubt())).isFalse();
  }

  @Test
  void theLatestDiskSaysWhichDatabasesWereSilent() throws IOException {
    Files.createDirectories(ShardFolder.of(data, 0).root());
    whileOnly(2).replayed(outlineAt(20).build());
    assertThat(whileOnly(2).allows(doubt(outlineAt(10).addSilent(2)))).isTrue();
    assertThat(whileOnly(2).allows(doubt(outlineAt(30).addSilent(2)))).isFalse();

    whileOnly(2).restored(outlineAt(40).build());
    assertThat(whileOnly(2).allows(doubt(outlineAt(30).addSilent(2)))).isTrue();
  }

  /** Placement has recorded the move, and the node has started again. */
  @Test
  void anAddressThatTheLatestDiskDoesNotKnowVouchesForNone() throws IOException {
    Files.createDirectories(ShardFolder.of(data, 0).root());
    long listed = Witnesses.addressOf(Database.getDefaultInstance());
    long earlier = Witnesses.addressOf(Database.newBuilder().setAddress("earlier:7500").build());

    whileOnly(2).replayed(outlineAt(20).putAddresses(2, earlier).build());
    assertThat(whileOnly(2).allows(doubt())).isFalse();
    assertThat(whileOnly(2).allows(doubt(outlineAt(30).putAddresses(2, listed)))).isTrue();

    whileOnly(2).replayed(outlineAt(40).putAddresses(2, listed).build());
    assertThat(whileOnly(2).allows(doubt())).isTrue();
  }

  @Test
  void aConfirmationEndsTheWaitThatIsUnderWayAndNoOther() {
    demandsConfirmation = true;
    MarkCheck check = whileOnly(2);
    assertThat(check.confirmDisks()).as("ahead of time").isFalse();
    assertThat(check.allows(doubt())).isFalse();
    assertThat(check.objection().orElseThrow().getConfirmationDemanded()).isTrue();

    assertThat(check.confirmDisks()).isTrue();
    assertThat(check.allows(doubt())).isTrue();

    assertThat(check.allows(doubt())).as("in the next doubt").isFalse();
  }

  private static LineageImage.Builder outlineAt(long entries) {
    return LineageImage.newBuilder()
        .addMarked(1)
        .addMarked(2)
        .addReigns(NamedReign.newBuilder().setNumber(1).setEntries(entries));
  }

  private static Doubt doubt(LineageImage.Builder... others) {
    List<ByteString> witnesses = Stream.of(others).map(it -> it.build().toByteString()).toList();
    return new Doubt(new Position(2, 9), witnesses, /* restsOnDisks= */ true);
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
    MarkCheck check =
        new MarkCheck(0, ShardFolder.of(data, 0), survey, Runnable::run, demandsConfirmation);
    check.adopt(
        Charter.newBuilder()
            .addDatabases(Database.newBuilder().setId(1))
            .addDatabases(Database.newBuilder().setId(2))
            .build());
    return check;
  }
}
