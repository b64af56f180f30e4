package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.PeerId;
import com.alipay.sofa.jraft.entity.RaftOutter.SnapshotMeta;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.storage.snapshot.Snapshot;
import com.alipay.sofa.jraft.storage.snapshot.SnapshotWriter;
import com.code_intelligence.jazzer.junit.FuzzTest;
import io.fencepost.node.base.DamagedDataException;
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
    folder().create();
    new VoteFile(folder()).setTermAndVotedFor(TERM, PeerId.parsePeer("127.0.0.1:7401"));
    CheckedSnapshots snapshots = new CheckedSnapshots(folder(), new RaftOptions());
    snapshots.init(null);
    try (SnapshotWriter writer = snapshots.create()) {
      SnapshotMeta meta =
          SnapshotMeta.newBuilder().setLastIncludedTerm(TERM).setLastIncludedIndex(INDEX).build();
      writer.saveMeta(meta);
      Files.writeString(Path.of(writer.getPath(), "shard-image"), "image");
      Files.writeString(Path.of(writer.getPath(), "000007.sst"), "table");
      CheckedSnapshots.addFiles(writer, meta);
    }
    Files.copy(folder().vote(), root.resolve("good-vote"));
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
    Files.write(folder().vote(), vote);
    try {
      assertThat(new VoteFile(folder()).getVotedFor()).isNotNull();
    } catch (DamagedDataException | IOException refused) {
      assertThat(refused).message().containsAnyOf("the vote file", "newer version");
    }
  }

  @MethodSource("fileLists")
  @FuzzTest
  void aSnapshotsListOfFilesTellsTheTruthOrIsCalledDamaged(byte[] input) throws IOException {
    Files.write(fileList(), input);
    try {
      assertThat(
              CheckedSnapshots.endOf(
                  new CheckedSnapshots(folder(), new RaftOptions()).verifyLatest()))
          .isEqualTo(new Mark(0, TERM, INDEX));
    } catch (DamagedDataException damaged) {
      assertThat(damaged).hasMessageContaining("snapshot");
    }
  }

  private static ReplicaFolder folder() {
    return new ReplicaFolder(root);
  }

  private static Path fileList() {
    return folder().snapshot(INDEX).resolve(Snapshot.JRAFT_SNAPSHOT_META_FILE);
  }
}
