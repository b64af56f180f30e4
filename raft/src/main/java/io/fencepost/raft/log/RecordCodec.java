package io.fencepost.raft.log;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Restarts;
import io.fencepost.raft.Snapshot;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The bytes of a record. An entry's position is not among them, but in its batch's table. */
final class RecordCodec {
  private static final ByteString COMMAND_ONLY = ByteString.copyFrom(new byte[] {0});

  private RecordCodec() {}

  static ByteString encode(LogRecord record) throws IOException {
    if (record instanceof Entry entry && entry.members() == null) {
      return COMMAND_ONLY.concat(entry.command());
    }
    ByteString.Output bytes = ByteString.newOutput();
    CodedOutputStream out = CodedOutputStream.newInstance(bytes, 256);
    if (record instanceof Entry entry) {
      writeOptional(out, entry.members(), RecordCodec::write);
      out.writeRawBytes(entry.command());
    } else {
      write(out, (ReplicaState) record);
    }
    out.flush();
    return bytes.toByteString();
  }

  static Entry decodeEntry(Position position, ByteBuffer bytes) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    Members members = in.readBool() ? readMembers(in) : null;
    ByteBuffer command = bytes.duplicate().position(bytes.position() + in.getTotalBytesRead());
    return new Entry(position, ByteString.copyFrom(command), members);
  }

  static @Nullable Members decodeMembers(ByteBuffer entry) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(entry);
    return in.readBool() ? readMembers(in) : null;
  }

  static ReplicaState decodeState(ByteBuffer bytes) throws IOException {
    CodedInputStream in = CodedInputStream.newInstance(bytes);
    return new ReplicaState(
        in.readFixed64(),
        in.readUInt64(),
        in.readBool() ? new NodeId(in.readString()) : null,
        readConfiguration(in),
        readRestarts(in),
        in.readBool() ? new ReplicaState.Loss(in.readBool() ? readPosition(in) : null) : null,
        in.readUInt64(),
        in.readBool() ? new Snapshot(readPosition(in), readConfiguration(in)) : null,
        readPosition(in),
        in.readUInt64());
  }

  private static void write(CodedOutputStream out, ReplicaState state) throws IOException {
    out.writeFixed64NoTag(state.history());
    out.writeUInt64NoTag(state.term());
    writeOptional(out, state.vote(), (to, vote) -> to.writeStringNoTag(vote.name()));
    write(out, state.settled());
    write(out, state.restarts());
    writeOptional(
        out, state.loss(), (to, loss) -> writeOptional(to, loss.recalled(), RecordCodec::write));
    out.writeUInt64NoTag(state.lostThroughIndex());
    writeOptional(out, state.snapshot(), RecordCodec::write);
    write(out, state.base());
    out.writeUInt64NoTag(state.lastIndex());
  }

  private static void write(CodedOutputStream out, Snapshot snapshot) throws IOException {
    write(out, snapshot.last());
    write(out, snapshot.configuration());
  }

  private static void write(CodedOutputStream out, Configuration configuration) throws IOException {
    write(out, configuration.position());
    write(out, configuration.members());
  }

  private static Configuration readConfiguration(CodedInputStream in) throws IOException {
    return new Configuration(readPosition(in), readMembers(in));
  }

  private static void write(CodedOutputStream out, Position position) throws IOException {
    out.writeUInt64NoTag(position.term());
    out.writeUInt64NoTag(position.index());
  }

  private static Position readPosition(CodedInputStream in) throws IOException {
    return new Position(in.readUInt64(), in.readUInt64());
  }

  private static void write(CodedOutputStream out, Members members) throws IOException {
    for (Set<NodeId> nodes :
        List.of(members.voters(), members.outgoing(), members.learners(), members.suspended())) {
      out.writeUInt32NoTag(nodes.size());
      for (NodeId node : nodes) {
        out.writeStringNoTag(node.name());
      }
    }
  }

  private static Members readMembers(CodedInputStream in) throws IOException {
    return Members.of(readNodes(in), readNodes(in), readNodes(in), readNodes(in));
  }

  private static List<NodeId> readNodes(CodedInputStream in) throws IOException {
    List<NodeId> nodes = new ArrayList<>();
    for (int left = in.readUInt32(); left > 0; left--) {
      nodes.add(new NodeId(in.readString()));
    }
    return nodes;
  }

  private static void write(CodedOutputStream out, Restarts restarts) throws IOException {
    out.writeUInt32NoTag(restarts.counts().size());
    for (Map.Entry<NodeId, Long> count : restarts.counts().entrySet()) {
      out.writeStringNoTag(count.getKey().name());
      out.writeUInt64NoTag(count.getValue());
    }
  }

  private static Restarts readRestarts(CodedInputStream in) throws IOException {
    Map<NodeId, Long> counts = new TreeMap<>();
    for (int left = in.readUInt32(); left > 0; left--) {
      counts.put(new NodeId(in.readString()), in.readUInt64());
    }
    return new Restarts(ImmutableSortedMap.copyOf(counts));
  }

  private interface Writer<T> {
    void write(CodedOutputStream out, T value) throws IOException;
  }

  private static <T> void writeOptional(CodedOutputStream out, @Nullable T value, Writer<T> writer)
      throws IOException {
    out.writeBoolNoTag(value != null);
    if (value != null) {
      writer.write(out, value);
    }
  }
}
