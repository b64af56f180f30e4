package io.fencepost.node.shard;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.WireFormat;
import io.fencepost.protocol.LogEntry;
import io.fencepost.protocol.wire.Messages;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;

/**
 * Spares a leader the parsing of what it has itself proposed, while callers wait for that. The log
 * hands back the very array that it was given, unless it had to read the entry from its disk.
 */
final class OwnEntries {
  /** More than are ever in flight. Those that never come back are pushed out. */
  private static final int MOST_KEPT = 8;

  private static final class Proposed {
    final byte[] bytes;
    final LogEntry entry;

    Proposed(LogEntry entry) {
      this.entry = entry;
      bytes = entry.toByteArray();
    }
  }

  private final ArrayDeque<Proposed> kept = new ArrayDeque<>();

  byte[] encode(LogEntry entry) {
    Proposed proposed = new Proposed(entry);
    synchronized (kept) {
      if (kept.size() == MOST_KEPT) {
        kept.removeFirst();
      }
      kept.add(proposed);
    }
    return proposed.bytes;
  }

  LogEntry decode(ByteBuffer bytes) throws InvalidProtocolBufferException {
    synchronized (kept) {
      for (Proposed proposed : kept) {
        if (bytes.hasArray() && bytes.array() == proposed.bytes) {
          kept.remove(proposed);
          return proposed.entry;
        }
      }
    }
    return Messages.parseStored(LogEntry.parser(), CodedInputStream.newInstance(bytes));
  }

  /** It builds no message. True too of an entry that cannot be read. */
  static boolean mayBeginReign(ByteBuffer bytes) {
    CodedInputStream input = CodedInputStream.newInstance(bytes);
    try {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        if (WireFormat.getTagFieldNumber(tag) == LogEntry.BEGIN_REIGN_FIELD_NUMBER) {
          return true;
        }
        input.skipField(tag);
      }
      return false;
    } catch (IOException malformed) {
      return true;
    }
  }

  void forget() {
    synchronized (kept) {
      kept.clear();
    }
  }
}
