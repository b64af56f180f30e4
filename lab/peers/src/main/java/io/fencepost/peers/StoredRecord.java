package io.fencepost.peers;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** An entity's record as a peer holds it. Its version is 0 until it is first written. */
public record StoredRecord(long version, List<Part> parts) {
  public static final StoredRecord EMPTY = new StoredRecord(0, List.of());

  private static final int PART_HEAD_BYTES = 2 * Integer.BYTES;

  /** Reads what {@link #encode} wrote. No bytes are the empty record. */
  public static StoredRecord decode(byte[] encoded) {
    if (encoded.length == 0) {
      return EMPTY;
    }
    ByteBuffer in = ByteBuffer.wrap(encoded);
    long version = in.getLong();
    List<Part> parts = new ArrayList<>();
    while (in.hasRemaining()) {
      Part part = new Part(in.getInt(), new byte[in.getInt()]);
      in.get(part.bytes());
      parts.add(part);
    }
    return new StoredRecord(version, parts);
  }

  public byte[] encode() {
    int size = Long.BYTES;
    for (Part part : parts) {
      size += PART_HEAD_BYTES + part.bytes().length;
    }
    ByteBuffer out = ByteBuffer.allocate(size).putLong(version);
    for (Part part : parts) {
      out.putInt(part.database()).putInt(part.bytes().length).put(part.bytes());
    }
    return out.array();
  }

  public StoredRecord with(long newVersion, List<Part> changed) {
    List<Part> next = new ArrayList<>(parts);
    for (Part part : changed) {
      next.removeIf(old -> old.database() == part.database());
      next.add(part);
    }
    return new StoredRecord(newVersion, next);
  }
}
