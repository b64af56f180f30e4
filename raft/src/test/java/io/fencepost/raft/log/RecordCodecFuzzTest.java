package io.fencepost.raft.log;

import static org.assertj.core.api.Assertions.assertThat;

import com.code_intelligence.jazzer.junit.FuzzTest;
import com.google.protobuf.ByteString;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.provider.MethodSource;

/** The input is a record's body that has passed its checksum. */
class RecordCodecFuzzTest {
  private static final Position AT = new Position(2, 7);

  private interface Decoder {
    LogRecord decode(ByteBuffer bytes) throws IOException;
  }

  static Stream<byte[]> seeds() throws IOException {
    Members members = Members.of(List.of(new NodeId("a"), new NodeId("b")));
    ReplicaState state = ReplicaState.founder(9, Snapshot.founding(AT, members), true);
    return Stream.of(
            RecordCodec.encode(state),
            RecordCodec.encode(state.damaged(AT)),
            RecordCodec.encode(new Entry(AT, ByteString.copyFromUtf8("command"), members)))
        .map(ByteString::toByteArray);
  }

  @MethodSource("seeds")
  @FuzzTest
  void anyBodyIsRefusedOrMeansARecordThatCanBeStoredAgain(byte[] body) throws IOException {
    check(body, RecordCodec::decodeState);
    check(body, bytes -> RecordCodec.decodeEntry(AT, bytes));
  }

  private static void check(byte[] body, Decoder decoder) throws IOException {
    LogRecord record;
    try {
      record = decoder.decode(ByteBuffer.wrap(body));
    } catch (IOException | IllegalArgumentException refused) {
      return;
    }
    assertThat(decoder.decode(ByteBuffer.wrap(RecordCodec.encode(record).toByteArray())))
        .isEqualTo(record);
  }
}
