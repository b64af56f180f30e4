package io.fencepost.node.http;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Limits;
import java.util.HexFormat;
import java.util.Optional;

/**
 * {@code /v1/entities/{key}} or {@code /v1/entities/{key}/{action}}. It is read from the path as
 * the client sent it, because a normalised path would turn different keys into one.
 */
record EntityPath(String key, Optional<String> action) {
  private static final String PREFIX = "/v1/entities/";

  static EntityPath parse(String rawPath) {
    int query = rawPath.indexOf('?');
    String path = query < 0 ? rawPath : rawPath.substring(0, query);
    if (!path.startsWith(PREFIX)) {
      throw Problem.unknownPath();
    }
    String[] segments = path.substring(PREFIX.length()).split("/", -1);
    if (segments.length > 2) {
      throw Problem.unknownPath();
    }
    return new EntityPath(
        decode(segments[0]), segments.length == 2 ? Optional.of(segments[1]) : Optional.empty());
  }

  /** Unlike the JDK's decoders, it leaves "+" alone and replaces nothing that is malformed. */
  private static String decode(String segment) {
    ByteString.Output bytes = ByteString.newOutput(segment.length());
    int at = 0;
    while (at < segment.length()) {
      char next = segment.charAt(at);
      if (next == '%') {
        bytes.write(escapedByte(segment, at));
        at += 3;
      } else if (next < 0x80) {
        bytes.write(next);
        at++;
      } else {
        throw badEncoding();
      }
    }
    ByteString key = bytes.toByteString();
    if (key.isEmpty() || key.size() > Limits.MAX_KEY_BYTES) {
      throw Problem.invalid(
          "A key has 1 to %d bytes, but this one has %d."
              .formatted(Limits.MAX_KEY_BYTES, key.size()));
    }
    if (!key.isValidUtf8()) {
      throw badEncoding();
    }
    return key.toStringUtf8();
  }

  private static int escapedByte(String segment, int percentAt) {
    try {
      return HexFormat.fromHexDigits(segment, percentAt + 1, percentAt + 3);
    } catch (IllegalArgumentException | IndexOutOfBoundsException malformed) {
      throw badEncoding();
    }
  }

  private static Problem badEncoding() {
    return Problem.invalid("Write the key as percent-encoded UTF-8, such as patient%2F42.");
  }
}
