package io.fencepost.node.salvage;

import static org.assertj.core.api.Assertions.assertThat;

import io.fencepost.core.state.Formats;
import io.fencepost.protocol.BeginReign;
import io.fencepost.protocol.CopySource;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.SalvagedCopy;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SetAsideTest {
  private static final long HALF = KeyHash.SPACE / 2;
  private static final HashRange ALL = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();

  @Test
  void aSplitAtTheEndOfALogLeavesACopyOfEachHalf(@TempDir Path shards) throws IOException {
    new SetAside(shards).add(logWithASplitOn("a"), ALL);

    assertThat(new SetAside(shards).list())
        .extracting(SalvagedCopy::getRange)
        .containsExactly(
            ALL.toBuilder().setFrom(HALF).build(), ALL.toBuilder().setUntil(HALF).build());
  }

  @Test
  void aSplitThatAMoveOvertookSplitsNothing(@TempDir Path shards) throws IOException {
    SetAside copies = new SetAside(shards);
    copies.add(logWithASplitOn("another"), ALL);

    assertThat(copies.list()).extracting(SalvagedCopy::getRange).containsExactly(ALL);
  }

  @Test
  void aCopyWithAnyBitFlippedInItsListOrImageIsIgnored(@TempDir Path shards) throws IOException {
    SetAside copies = new SetAside(shards);
    Path folder = copies.add(logWithASplitOn("a"), ALL);

    for (Path file : List.of(folder.resolve("copies"), folder.resolve("shard-1/shard-image"))) {
      byte[] sound = Files.readAllBytes(file);
      for (int bit = 0; bit < Byte.SIZE * sound.length; bit++) {
        byte[] flipped = sound.clone();
        flipped[bit / Byte.SIZE] ^= (byte) (1 << (bit % Byte.SIZE));
        Files.write(file, flipped, StandardOpenOption.WRITE);
        assertThat(copies.list()).as("the copies that are believed").isEmpty();
      }
      Files.write(file, sound);
      assertThat(copies.list()).hasSize(2);
    }
  }

  @Test
  void aCopyWithARottenTableIsIgnoredAndIsMadeAnewIfItsLogIsStillThere(@TempDir Path shards)
      throws IOException {
    SetAside copies = new SetAside(shards);
    Path folder = copies.add(logWithASplitOn("a"), ALL);
    Files.writeString(folder.resolve("shard-0/000099.sst"), "rot");
    assertThat(copies.list()).isEmpty();

    copies.add(logWithASplitOn("a"), ALL);
    assertThat(copies.list()).hasSize(2);
  }

  private static StoppedLog logWithASplitOn(String voter) {
    BeginReign.Builder first = BeginReign.newBuilder().setRange(ALL);
    BeginReign.Builder second = BeginReign.newBuilder();
    second.getSplitBuilder().setChild(1).setAt(HALF).addVotersBuilder().setName(voter);
    return new StoppedLog(
        CopySource.newBuilder().setTerm(2).setIndex(3).build(),
        Optional.empty(),
        Members.of(List.of(new NodeId("a"))),
        List.of(entry(2, first), entry(3, second)));
  }

  private static Entry entry(long index, BeginReign.Builder begin) {
    LogEntry command = Formats.stamp(LogEntry.newBuilder().setBeginReign(begin));
    return new Entry(new Position(2, index), command.toByteString(), null);
  }
}
