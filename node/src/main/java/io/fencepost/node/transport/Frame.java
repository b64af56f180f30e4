package io.fencepost.node.transport;

import com.google.protobuf.ByteString;
import com.google.protobuf.CodedOutputStream;
import io.fencepost.protocol.PeerWire.Head;
import io.netty.buffer.ByteBuf;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * What is sent in one piece: its length, the length of its head, a checksum of the rest, the head,
 * and the load. The load is kept out of the head so that heads can be small, and so cheap to parse
 * whatever they hold.
 */
record Frame(Head head, List<ByteString> load) {
  static final int PREFIX_BYTES = 3 * Integer.BYTES;
  static final int MOST_BYTES = 64 << 20;
  static final int MOST_HEAD_BYTES = 1 << 20;

  static Frame of(Head.Builder head) {
    return new Frame(head.build(), List.of());
  }

  int bytes() {
    int bytes = PREFIX_BYTES + head.getSerializedSize();
    for (ByteString piece : load) {
      bytes += piece.size();
    }
    return bytes;
  }

  void writeTo(ByteBuf out) {
    int bytes = bytes();
    int headBytes = head.getSerializedSize();
    out.ensureWritable(bytes);
    ByteBuffer rest = out.nioBuffer(out.writerIndex() + PREFIX_BYTES, bytes - PREFIX_BYTES).slice();
    try {
      CodedOutputStream stream = CodedOutputStream.newInstance(rest);
      head.writeTo(stream);
      stream.flush();
    } catch (IOException e) {
      throw new AssertionError("A head is longer than it says", e);
    }
    load.forEach(piece -> piece.copyTo(rest));
    out.writeInt(bytes).writeInt(headBytes).writeInt(checksum(headBytes, rest.flip()));
    out.writerIndex(out.writerIndex() + bytes - PREFIX_BYTES);
  }

  static int checksum(int headBytes, ByteBuffer rest) {
    CRC32C crc = new CRC32C();
    crc.update(rest.duplicate());
    return (int) crc.getValue() ^ headBytes;
  }
}
