package io.fencepost.node.convert;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnknownFieldSet;
import io.fencepost.node.base.DamagedDataException;
import java.util.List;

/** One of SOFAJRaft's protobuf messages, read by its fields' numbers and without that library. */
record Fields(UnknownFieldSet all) {
  static Fields of(ByteString message) {
    try {
      return new Fields(UnknownFieldSet.parseFrom(message));
    } catch (InvalidProtocolBufferException e) {
      throw new DamagedDataException("a list of files or members cannot be read", e);
    }
  }

  long number(int field) {
    return all.getField(field).getVarintList().stream().findFirst().orElse(0L);
  }

  ByteString bytes(int field) {
    return repeated(field).stream().findFirst().orElse(ByteString.EMPTY);
  }

  List<ByteString> repeated(int field) {
    return all.getField(field).getLengthDelimitedList();
  }

  List<String> texts(int field) {
    return repeated(field).stream().map(ByteString::toStringUtf8).toList();
  }
}
