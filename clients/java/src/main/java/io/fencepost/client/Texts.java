package io.fencepost.client;

import com.google.protobuf.ByteString;

/** Checks of the application's text that only the client can make, since sending would hide it. */
final class Texts {
  private Texts() {}

  /** Encoding turns half a surrogate pair into "?", and so makes different texts the same. */
  static boolean isUnicode(String text) {
    for (int i = 0; i < text.length(); i++) {
      if (Character.isSurrogate(text.charAt(i))) {
        if (!Character.isSupplementaryCodePoint(text.codePointAt(i))) {
          return false;
        }
        i++;
      }
    }
    return true;
  }

  /**
   * Whether the text closes all that it opens and nothing else, and has no comma outside that. In
   * the place of a JSON value, such text either is one value or makes the whole invalid.
   */
  static boolean staysInItsPlace(ByteString json) {
    int depth = 0;
    boolean inString = false;
    boolean escaped = false;
    for (ByteString.ByteIterator bytes = json.iterator(); bytes.hasNext(); ) {
      byte next = bytes.nextByte();
      if (inString) {
        inString = escaped || next != '"';
        escaped = !escaped && next == '\\';
      } else if (next == '"') {
        inString = true;
      } else if (next == '[' || next == '{') {
        depth++;
      } else if (next == ']' || next == '}') {
        depth--;
      }
      if (depth < 0 || (depth == 0 && !inString && next == ',')) {
        return false;
      }
    }
    return depth == 0 && !inString;
  }
}
