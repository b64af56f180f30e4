package io.fencepost.node.convert;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.protocol.ReplicaMark;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.List;

/**
 * Writes one replica's folder as the first engine did. A node is a letter, and its port that code.
 */
final class OldFiles {
  final Path root;
  private Segment segment;
  private long firstIndex;
  private long nextIndex;

  OldFiles(Path root) throws IOException {
    this.root = root;
    Files.createDirectories(root.resolve("snapshots"));
    segment = Segment.newName(Files.createDirectories(root.resolve("log")), 1);
  }

  static String address(int node) {
    return "127.0.0.1:" + node;
  }

  static ReplicaMark.Builder naming(String nodes, long index) {
    ReplicaMark.Builder mark = ReplicaMark.newBuilder();
    nodes
        .chars()
        .forEach(
            it ->
                mark.addMembersBuilder()
                    .setAddress(address(it))
                    .setNamedAt(index)
                    .setVoterAt(index));
    return mark;
  }

  OldFiles vote(long term, char node) throws IOException {
    Files.write(root.resolve("vote"), new OldVote(term, address(node)).encode());
    return this;
  }

  OldFiles mark(String name, ReplicaMark.Builder mark) throws IOException {
    MarkFile.write(root.resolve(name), mark.build());
    return this;
  }

  OldFiles file(String name, String text) throws IOException {
    Files.writeString(root.resolve(name), text);
    return this;
  }

  OldFiles logFrom(long index) throws IOException {
    Files.createFile(segment.file);
    return keep(index, index);
  }

  /** Cuts off the entries outside those bounds. */
  OldFiles keep(long first, long next) throws IOException {
    firstIndex = first;
    nextIndex = next;
    return append(new LogBounds(first, next, 1, 0).toRecord());
  }

  OldFiles nextFile() throws IOException {
    int bytes = (int) Files.size(segment.file);
    segment = Segment.newName(root.resolve("log"), segment.sequence + 1);
    Files.createFile(segment.file);
    return append(new LogBounds(firstIndex, nextIndex, 1, bytes).toRecord());
  }

  OldFiles entry(long term, String command) throws IOException {
    return entry(term, ByteString.copyFromUtf8(command));
  }

  OldFiles entry(long term, ByteString command) throws IOException {
    return append(new LogRecord(LogRecord.DATA, nextIndex++, term, command.asReadOnlyByteBuffer()));
  }

  OldFiles members(long term, String voters, String outgoing, String learners) throws IOException {
    ByteString header = ByteString.copyFrom(new byte[6]);
    ByteString body =
        header.concat(nodes(4, voters)).concat(nodes(5, outgoing)).concat(nodes(8, learners));
    return append(new LogRecord(LogRecord.ENGINE, nextIndex++, term, body.asReadOnlyByteBuffer()));
  }

  OldFiles snapshot(long term, long index, String voters) throws IOException {
    Path folder = Files.createDirectory(root.resolve("snapshots/snapshot_" + index));
    Path image = Files.writeString(folder.resolve("image"), "as of " + index);
    ByteString meta = number(1, index).concat(number(2, term)).concat(nodes(3, voters));
    ByteString details = text(3, OldSnapshot.checksum(meta, 1, image));
    ByteString list = field(1, meta).concat(field(2, text(1, "image").concat(field(2, details))));
    try (DataOutputStream out =
        new DataOutputStream(Files.newOutputStream(folder.resolve("__raft_snapshot_meta")))) {
      for (ByteString part : List.of(ByteString.copyFromUtf8("jraft.LocalSnapshotPbMeta"), list)) {
        out.writeInt(part.size());
        part.writeTo(out);
      }
    }
    return this;
  }

  void flipLastBitOfLog() throws IOException {
    byte[] bytes = Files.readAllBytes(segment.file);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment.file, bytes);
  }

  private OldFiles append(LogRecord record) throws IOException {
    try (FileChannel file = FileChannel.open(segment.file, StandardOpenOption.APPEND)) {
      file.write(
          new ByteBuffer[] {
            record.header(segment.stamp, (int) file.size()), record.body().duplicate()
          });
      new SyncedEnd(
              root.resolve("log-end"), new SyncedEnd.Position(segment.sequence, (int) file.size()))
          .close();
    }
    return this;
  }

  private static ByteString nodes(int field, String nodes) {
    return ByteString.copyFrom(nodes.chars().mapToObj(node -> text(field, address(node))).toList());
  }

  private static ByteString text(int field, String text) {
    return field(field, ByteString.copyFromUtf8(text));
  }

  private static ByteString field(int field, ByteString value) {
    return UnknownFieldSet.newBuilder()
        .mergeLengthDelimitedField(field, value)
        .build()
        .toByteString();
  }

  private static ByteString number(int field, long value) {
    return UnknownFieldSet.newBuilder().mergeVarintField(field, (int) value).build().toByteString();
  }
}
