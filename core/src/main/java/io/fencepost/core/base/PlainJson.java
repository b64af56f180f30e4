package io.fencepost.core.base;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/**
 * Passes ordinary JSON without making a parser, which costs more than reading a small part does
 * (journal/cost-of-an-update.md). It refuses nothing: whatever it does not pass, the parser judges.
 */
final class PlainJson {
  private static final int MOST_DEPTH = 32;
  private static final int MOST_NAMES_OF_AN_OBJECT = 64;

  /** Of a name or a number, and far below the parser's limits. */
  private static final int MOST_TOKEN_BYTES = 200;

  /** It ends in a zero, at which every scan stops. */
  private final byte[] text;

  /** Where each name of the open objects begins. */
  private int[] names = new int[8];

  private int nameCount;
  private int at;

  private PlainJson(ByteString value) {
    text = new byte[value.size() + 1];
    value.copyTo(text, 0);
  }

  /** True only of one JSON value in UTF-8, in which no object repeats a name. */
  static boolean passes(ByteString value) {
    PlainJson json = new PlainJson(value);
    return json.value(0) && json.at == value.size() && value.isValidUtf8();
  }

  private boolean value(int depth) {
    skipSpace();
    boolean passed =
        switch (text[at]) {
          case '{' -> depth < MOST_DEPTH && object(depth + 1);
          case '[' -> depth < MOST_DEPTH && array(depth + 1);
          case '"' -> string(/* mayEscape= */ true);
          case 't' -> word("true");
          case 'f' -> word("false");
          case 'n' -> word("null");
          default -> number();
        };
    skipSpace();
    return passed;
  }

  private boolean object(int depth) {
    int firstName = nameCount;
    at++;
    skipSpace();
    if (text[at] != '}') {
      do {
        if (!newName(firstName) || !take(':') || !value(depth)) {
          return false;
        }
      } while (take(','));
    }
    nameCount = firstName;
    return take('}');
  }

  private boolean array(int depth) {
    at++;
    skipSpace();
    if (text[at] != ']') {
      do {
        if (!value(depth)) {
          return false;
        }
      } while (take(','));
    }
    return take(']');
  }

  /** Without escapes, two names are the same only if their bytes are, quotes included. */
  private boolean newName(int firstName) {
    skipSpace();
    int from = at;
    if (!string(/* mayEscape= */ false)
        || at - from > MOST_TOKEN_BYTES
        || nameCount - firstName == MOST_NAMES_OF_AN_OBJECT) {
      return false;
    }
    for (int i = firstName; i < nameCount; i++) {
      if (Arrays.equals(text, names[i], names[i] + at - from, text, from, at)) {
        return false;
      }
    }
    if (nameCount == names.length) {
      names = Arrays.copyOf(names, 2 * nameCount);
    }
    names[nameCount++] = from;
    skipSpace();
    return true;
  }

  private boolean string(boolean mayEscape) {
    if (!take('"')) {
      return false;
    }
    do {
      int end = at;
      while (text[end] != '"' && text[end] != '\\' && Byte.toUnsignedInt(text[end]) >= ' ') {
        end++;
      }
      at = end;
      if (take('"')) {
        return true;
      }
    } while (mayEscape && take('\\') && takeOneOf("\"\\/bfnrt"));
    return false;
  }

  private boolean number() {
    int from = at;
    take('-');
    if (!(take('0') || digits()) || (take('.') && !digits())) {
      return false;
    }
    return at - from <= MOST_TOKEN_BYTES;
  }

  private boolean digits() {
    int from = at;
    while (text[at] >= '0' && text[at] <= '9') {
      at++;
    }
    return at > from;
  }

  private boolean word(String word) {
    for (int i = 0; i < word.length(); i++) {
      if (!take(word.charAt(i))) {
        return false;
      }
    }
    return true;
  }

  private void skipSpace() {
    while (text[at] == ' ' || text[at] == '\n' || text[at] == '\r' || text[at] == '\t') {
      at++;
    }
  }

  private boolean takeOneOf(String choices) {
    return choices.indexOf(text[at]) >= 0 && take((char) text[at]);
  }

  private boolean take(char wanted) {
    if (text[at] != wanted) {
      return false;
    }
    at++;
    return true;
  }
}
