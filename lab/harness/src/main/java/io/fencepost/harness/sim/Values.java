package io.fencepost.harness.sim;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.TextFormat;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The parts and patches that simulated clients write. A part is a counter with some padding, so the
 * checks can work out a patch's result without the code that they check.
 */
final class Values {
  private static final String COUNTER = "{\"n\":";
  private static final Pattern OPERAND = Pattern.compile("\"value\":(\\d+)");
  private static final Pattern LONG_TEXT =
      Pattern.compile("x{20,}| ?detail: \"(?:[^\"\\\\]|\\\\.)*\"");

  private Values() {}

  static ByteString part(long count, int paddingBytes) {
    String padding = paddingBytes == 0 ? "" : ",\"pad\":\"" + "x".repeat(paddingBytes) + "\"";
    return ByteString.copyFromUtf8(COUNTER + count + padding + "}");
  }

  /** 0 for a part that does not exist. */
  static long countOf(ByteString part) {
    return part.isEmpty()
        ? 0
        : Long.parseLong(part.substring(COUNTER.length(), endOfCount(part)).toStringUtf8());
  }

  static ByteString increment(long by) {
    return ByteString.copyFromUtf8("[" + operation("increment", by) + "]");
  }

  static ByteString incrementIf(long count, long by) {
    return ByteString.copyFromUtf8(
        "[" + operation("test", count) + "," + operation("increment", by) + "]");
  }

  /** What one of the patches above makes of a part, or null if its test fails. */
  static @Nullable ByteString patched(ByteString part, ByteString patch) {
    List<Long> operands =
        OPERAND.matcher(patch.toStringUtf8()).results().map(m -> Long.valueOf(m.group(1))).toList();
    if (operands.size() > 1 && (part.isEmpty() || countOf(part) != operands.get(0))) {
      return null;
    }
    long count = countOf(part) + operands.get(operands.size() - 1);
    return part.isEmpty()
        ? part(count, 0)
        : ByteString.copyFromUtf8(COUNTER + count).concat(part.substring(endOfCount(part)));
  }

  /** On one line, without padding and explanations. */
  static String describe(Message message) {
    String text = TextFormat.printer().emittingSingleLine(true).printToString(message);
    return LONG_TEXT.matcher(text).replaceAll("").replace("\\\"", "").strip();
  }

  private static String operation(String name, long value) {
    return "{\"op\":\"" + name + "\",\"path\":\"/n\",\"value\":" + value + "}";
  }

  private static int endOfCount(ByteString part) {
    int end = COUNTER.length();
    while (Character.isDigit(part.byteAt(end))) {
      end++;
    }
    return end;
  }
}
