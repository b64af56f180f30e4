package io.fencepost.protocol.wire;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.DiscardUnknownFieldsParser;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.google.protobuf.WireFormat;
import java.io.IOException;

/**
 * Parses messages without their unknown fields. Protobuf would keep those at a hundred times their
 * size, count them when it compares, and copy them into entries that nest too deeply to be read.
 */
public final class Messages {
  /** Of all the lists in a message. An empty element takes two bytes to send, and fifty to hold. */
  public static final int MAX_ELEMENTS = 1 << 17;

  /** Protobuf's own limit is 100. Earlier versions stored what had just passed that, deeper yet. */
  private static final int MAX_STORED_DEPTH = 200;

  private Messages() {}

  /** For what anybody may have sent. */
  @SuppressWarnings("unchecked") // A message's parser makes messages of its own class.
  public static <T extends Message> T parseReceived(T type, byte[] bytes, int start, int length)
      throws InvalidProtocolBufferException {
    if (length > MAX_ELEMENTS && new Census(type, bytes, start, length).elements > MAX_ELEMENTS) {
      throw new InvalidProtocolBufferException(
          "Its lists have more than " + MAX_ELEMENTS + " elements.");
    }
    return (T)
        DiscardUnknownFieldsParser.wrap(type.getParserForType()).parseFrom(bytes, start, length);
  }

  /** For what a node has written, in whichever version. */
  public static <T extends Message> T parseStored(Parser<T> parser, CodedInputStream input)
      throws InvalidProtocolBufferException {
    input.setRecursionLimit(MAX_STORED_DEPTH);
    T message = DiscardUnknownFieldsParser.wrap(parser).parseFrom(input);
    input.checkLastTagWas(0);
    return message;
  }

  /** Whether only {@link #parseStored} reads it, so that an earlier version took it for damage. */
  public static boolean nestsTooDeeply(Parser<? extends Message> parser, byte[] stored) {
    try {
      parser.parseFrom(stored);
      return false;
    } catch (InvalidProtocolBufferException asBefore) {
      try {
        parseStored(parser, CodedInputStream.newInstance(stored));
        return true;
      } catch (InvalidProtocolBufferException malformed) {
        return false;
      }
    }
  }

  /** Of all its lists, at any depth. */
  public static long elementsOf(Message message) {
    byte[] bytes = message.toByteArray();
    try {
      return new Census(message, bytes, 0, bytes.length).elements;
    } catch (InvalidProtocolBufferException impossible) {
      throw new IllegalStateException(impossible);
    }
  }

  /** At any depth. */
  static boolean hasUnknownFields(Message type, byte[] bytes)
      throws InvalidProtocolBufferException {
    return new Census(type, bytes, 0, bytes.length).unknownFields;
  }

  /** Goes through a message without building any of it. No type contains itself. */
  private static final class Census {
    private final CodedInputStream input;
    private long elements;
    private boolean unknownFields;

    Census(Message type, byte[] bytes, int start, int length)
        throws InvalidProtocolBufferException {
      input = CodedInputStream.newInstance(bytes, start, length);
      try {
        count(type.getDescriptorForType());
      } catch (IOException malformed) {
        throw new InvalidProtocolBufferException(malformed);
      }
    }

    private void count(Descriptor type) throws IOException {
      for (int tag = input.readTag(); tag != 0; tag = input.readTag()) {
        FieldDescriptor field = type.findFieldByNumber(WireFormat.getTagFieldNumber(tag));
        if (field == null) {
          unknownFields = true;
          input.skipField(tag);
        } else {
          count(field, tag);
        }
      }
    }

    private void count(FieldDescriptor field, int tag) throws IOException {
      boolean delimited = WireFormat.getTagWireType(tag) == WireFormat.WIRETYPE_LENGTH_DELIMITED;
      // Of a closed enum, protobuf keeps every number that it does not know in a list.
      elements += field.isRepeated() || field.legacyEnumFieldTreatedAsClosed() ? 1 : 0;
      if (delimited && field.getJavaType() == FieldDescriptor.JavaType.MESSAGE) {
        int outerLimit = input.pushLimit(input.readRawVarint32());
        count(field.getMessageType());
        input.popLimit(outerLimit);
      } else if (delimited && field.isPackable()) {
        int bytes = input.readRawVarint32();
        input.skipRawBytes(bytes);
        elements += bytes;
      } else {
        input.skipField(tag);
      }
    }
  }
}
