package io.fencepost.node.convert;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.protocol.Charter;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.provider.MethodSource;

class ReplicaFilesFuzzTest {
  private static final long TERM = 3;
  private static final long INDEX = 42;

  @TempDir static Path root;

  @BeforeAll
  static void writeAVoteAndASnapshot() throws IOException {
    new OldFiles(root).vote(TERM, 'a').snapshot(TERM, INDEX, "abc");
    Files.copy(root.resolve("vote"), root.resolve("good-vote"));
    Files.copy(fileList(), root.resolve("good-list"));
  }

  static Stream<byte[]> votes() throws IOException {
    return Stream.of(Files.readAllBytes(root.resolve("good-vote")));
  }

  static Stream<byte[]> fileLists() throws IOException {
    return Stream.of(Files.readAllBytes(root.resolve("good-list")));
  }

  /** The checksum is put right first, or no input would get past it. */
  @MethodSource("votes")
  @FuzzTest
  void aVoteIsReadWholeOrCalledDamaged(byte[] input) throws IOException {
    byte[] vote = input.clone();
    if (vote.length >= Integer.BYTES) {
      CRC32C checksum = new CRC32C();
      checksum.update(vote, Integer.BYTES, vote.length - Integer.BYTES);
      ByteBuffer.wrap(vote).putInt((int) checksum.getValue());
    }
    Files.write(root.resolve("vote"), vote);
    try {
      assertThat(OldVote.read(root.resolve("vote")).term())
          .isEqualTo(ByteBuffer.wrap(vote).getLong(Integer.BYTES + 1));
    } catch (DamagedDataException | IOException refused) {
      assertThat(refused).message().containsAnyOf("the vote file", "newer version");
    }
  }

  @MethodSource("fileLists")
  @FuzzTest
  void aSnapshotsListOfFilesTellsTheTruthOrIsCalledDamaged(byte[] input) throws IOException {
    Files.write(fileList(), input);
    try {
      OldSnapshot read =
          OldSnapshot.latestIn(root.resolve("snapshots"), new Names(Charter.getDefaultInstance()))
              .orElseThrow();
      assertThat(read.snapshot().last()).isEqualTo(new Position(TERM, INDEX));
      assertThat(read.files()).containsExactly(fileList().resolveSibling("image"));
    } catch (DamagedDataException damaged) {
      assertThat(damaged).message().containsAnyOf("snapshot", "a list of files");
    }
  }

  private static Path fileList() {
    return root.resolve("snapshots/snapshot_" + INDEX + "/__raft_snapshot_meta");
  }
}
