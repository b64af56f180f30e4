package io.fencepost.node.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.alipay.sofa.jraft.entity.EnumOutter.EntryType;
import com.alipay.sofa.jraft.entity.EnumOutter.ErrorType;
import com.alipay.sofa.jraft.entity.LogEntry;
import com.alipay.sofa.jraft.entity.LogId;
import com.alipay.sofa.jraft.error.RaftError;
import com.alipay.sofa.jraft.error.RaftException;
import com.alipay.sofa.jraft.error.RemotingException;
import com.alipay.sofa.jraft.option.RaftOptions;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileRequest;
import com.alipay.sofa.jraft.rpc.RpcRequests.GetFileResponse;
import com.google.protobuf.ByteString;
import io.fencepost.node.convert.LogRecord;
import io.fencepost.node.convert.Segment;
import io.fencepost.node.health.FailureLatch;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** After a failure, a replica's files change only by opening anew. */
class FailedDiskTest {
  private static final GetFileResponse PART =
      GetFileResponse.newBuilder().setEof(true).setData(ByteString.copyFromUtf8("def")).build();

  private final FailureLatch latch = new FailureLatch();
  private ReplicaFolder folder;

  @BeforeEach
  void create(@TempDir Path root) throws IOException {
    folder = new ReplicaFolder(root, latch);
    folder.create();
  }

  @Test
  void aVoteThatCannotBeStoredDoesNotCountAndNothingIsWrittenAfterIt() throws IOException {
    EntryStore log = new EntryStore(folder, new Configurations());
    VoteFile vote = new VoteFile(folder);
    assertThat(log.appendEntry(entry(1))).isTrue();
    Path obstacle = Files.createDirectory(folder.vote().resolveSibling("vote.new"));

    assertThat(vote.setTerm(2)).isFalse();
    Files.delete(obstacle);

    assertThat(latch.isTripped()).isTrue();
    assertThat(vote.setTerm(2)).isFalse();
    assertThat(vote.getTerm()).isZero();
    assertThat(log.appendEntry(entry(2))).as("a write after the disk has failed").isFalse();
    log.close();
    assertThat(lastIndexAfterOpening()).isEqualTo(1);
  }

  @Test
  void aBatchThatWasNotSyncedIsNotFoundByTheNextOpening() throws IOException {
    Path file = Files.createFile(Segment.newName(folder.log(), 1).file);
    SegmentWriter writer =
        new SegmentWriter(Segment.at(file).orElseThrow(), SegmentWriter.newBuffer());
    writer.add(new LogRecord(LogRecord.DATA, 1, 1, ByteBuffer.allocate(10)));
    writer.sync();
    writer.add(new LogRecord(LogRecord.DATA, 2, 1, ByteBuffer.allocate(3 << 20)));

    writer.close();

    assertThat(file).hasSize(writer.syncedBytes());
  }

  @Test
  void aPartOfASnapshotIsStoredBeforeTheEngineHearsOfIt() throws Exception {
    Path file = Files.createDirectory(folder.incomingSnapshot()).resolve("table");
    Files.writeString(file, "abc");

    assertThat(fetchPart()).isEqualTo(PART.toBuilder().setData(ByteString.EMPTY).build());
    assertThat(file).hasContent("abcdef");
  }

  @Test
  void aFailedSyncOfTheLastPartOfASnapshotIsSeen() throws Exception {
    // It takes every write, and fails every sync.
    Files.createSymbolicLink(
        Files.createDirectory(folder.incomingSnapshot()).resolve("table"), Path.of("/dev/null"));

    assertThat(fetchPart()).isInstanceOf(RemotingException.class);
    assertThat(latch.isTripped()).as("the disk counts as failed").isTrue();
  }

  @Test
  void anEntryThatWasCutOffAsItWasReadIsNoDamage() throws IOException {
    Values state = new Values();
    ReplicaStorage storage = new ReplicaStorage(folder, new RaftOptions(), ReplicaNote.none());
    ListenerMachine machine =
        new ListenerMachine(
            state, new Leadership(state), new Quorums("a:1", List::of), folder, storage);

    machine.onError(
        new RaftException(
            ErrorType.ERROR_TYPE_LOG, RaftError.EIO, "Corrupted entry at index=7, not found"));
    storage.close();

    assertThat(folder.isMarkedDamaged()).isFalse();
    assertThat(latch.isTripped()).isTrue();
  }

  /** Returns what the engine is told. */
  private Object fetchPart() throws RemotingException {
    GetFileRequest request =
        GetFileRequest.newBuilder()
            .setReaderId(1)
            .setFilename("table")
            .setOffset(3)
            .setCount(9)
            .build();
    List<Object> told = new ArrayList<>();
    SnapshotPart.fetch(
        request,
        folder,
        (answer, error) -> told.add(error == null ? answer : error),
        callback -> callback.complete(PART, null));
    assertThat(told).hasSize(1);
    return told.get(0);
  }

  private long lastIndexAfterOpening() throws IOException {
    EntryStore log =
        new EntryStore(new ReplicaFolder(folder.log().resolveSibling("")), new Configurations());
    log.close();
    return log.end().logIndex();
  }

  private static LogEntry entry(long index) {
    LogEntry entry = new LogEntry(EntryType.ENTRY_TYPE_DATA);
    entry.setId(new LogId(index, 1));
    entry.setData(ByteBuffer.allocate(10));
    return entry;
  }
}
