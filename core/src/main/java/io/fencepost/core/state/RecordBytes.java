package io.fencepost.core.state;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.WireFormat;
import io.fencepost.protocol.StepPart;
import io.fencepost.protocol.StoredPart;
import io.fencepost.protocol.StoredRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Lays updates over a stored record without parsing the parts that they leave alone. */
final class RecordBytes {
  private record Slice(int database, long token, int from, int until, @Nullable StoredPart fresh) {}

  private final byte[] stored;
  private final List<Slice> parts = new ArrayList<>();
  private long version;

  RecordBytes(byte[] stored) {
    this.stored = stored;
    CodedInputStream in = CodedInputStream.newInstance(stored);
    try {
      for (int from = 0; !in.isAtEnd(); from = in.getTotalBytesRead()) {
        if (WireFormat.getTagFieldNumber(in.readTag()) == StoredRecord.VERSION_FIELD_NUMBER) {
          version = in.readUInt64();
        } else {
          int until = in.readRawVarint32() + in.getTotalBytesRead();
          in.readTag();
          int database = in.readUInt32();
          in.readTag();
          parts.add(new Slice(database, in.readUInt64(), from, until, null));
          in.skipRawBytes(until - in.getTotalBytesRead());
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("A stored row cannot be read", e);
    }
  }

  long version() {
    return version;
  }

  /** Returns the token of the part that this one replaces, or 0. */
  long put(long token, StepPart part) {
    version = token;
    StoredPart.Builder fresh = StoredPart.newBuilder().setDatabase(part.getDatabase());
    fresh.setToken(token).setValue(part.getValue());
    Slice next = new Slice(part.getDatabase(), token, 0, 0, fresh.build());
    for (int i = 0; i < parts.size(); i++) {
      if (parts.get(i).database() == part.getDatabase()) {
        return parts.set(i, next).token();
      }
    }
    parts.add(next);
    return 0;
  }

  byte[] build() {
    int size = CodedOutputStream.computeUInt64Size(StoredRecord.VERSION_FIELD_NUMBER, version);
    for (Slice part : parts) {
      size +=
          part.fresh() == null
              ? part.until() - part.from()
              : CodedOutputStream.computeMessageSize(StoredRecord.PARTS_FIELD_NUMBER, part.fresh());
    }
    byte[] bytes = new byte[size];
    CodedOutputStream out = CodedOutputStream.newInstance(bytes);
    try {
      out.writeUInt64(StoredRecord.VERSION_FIELD_NUMBER, version);
      for (Slice part : parts) {
        if (part.fresh() == null) {
          out.writeRawBytes(stored, part.from(), part.until() - part.from());
        } else {
          out.writeMessage(StoredRecord.PARTS_FIELD_NUMBER, part.fresh());
        }
      }
    } catch (IOException e) {
      throw new IllegalStateException("A record is larger than was reckoned", e);
    }
    return bytes;
  }
}
