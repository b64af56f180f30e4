package io.fencepost.core.patch;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import java.io.IOException;
import java.util.function.Predicate;
import java.util.regex.Pattern;

/** Reads a list of operations, and refuses one that could not be carried out on any part. */
public final class Operations {
  private static final int MAX_OPERATIONS = 1_000;
  private static final int SHORT_BYTES = 64 << 10;
  private static final Pattern BAD_ESCAPE = Pattern.compile("~(?![01])");

  /** So much is parsed on a thread that must not stall. */
  private static final int MOST_BYTES_OF_TESTS = 1_024;

  private Operations() {}

  /**
   * For any number of threads at once. A tree can take fifty times the memory of its text, so a
   * long text need only be JSON for now, and one of the few workers does the rest.
   */
  public static void check(ByteString text) throws PatchRefused {
    if (text.size() <= SHORT_BYTES) {
      parse(text);
    } else if (!Json.isUnambiguous(text)) {
      throw invalid("it is not JSON, or repeats a name");
    }
  }

  /** Returns a JSON array of well-formed operations. */
  public static JsonNode parse(ByteString text) throws PatchRefused {
    JsonNode operations;
    try {
      operations = Json.parseUnambiguous(text);
    } catch (IOException | NumberFormatException malformed) {
      throw invalid("it is not JSON, or repeats a name");
    }
    if (!operations.isArray() || operations.size() > MAX_OPERATIONS || !text.isValidUtf8()) {
      throw invalid("it must be an array of at most " + MAX_OPERATIONS + " operations, in UTF-8");
    }
    for (int i = 0; i < operations.size(); i++) {
      check(operations.get(i), i);
    }
    return operations;
  }

  /** Whether a patch writes nothing to those databases. Long operations count as a write. */
  public static boolean onlyTest(Patch patch, Predicate<String> databases) {
    if (patch.getDeletesAll()) {
      return false;
    }
    int bytes = 0;
    try {
      for (Part part : patch.getPartsList()) {
        if (databases.test(part.getDatabase())) {
          bytes += part.getValue().size();
          if (bytes > MOST_BYTES_OF_TESTS || !onlyTest(part.getValue())) {
            return false;
          }
        }
      }
      return patch.getEventsList().stream().map(Event::getDatabase).noneMatch(databases);
    } catch (PatchRefused malformed) {
      return false;
    }
  }

  /** Whether they are a mere condition, which leaves their part as it is. */
  static boolean onlyTest(ByteString text) throws PatchRefused {
    return parse(text).valueStream().allMatch(it -> it.path("op").asText().equals("test"));
  }

  private static void check(JsonNode operation, int index) throws PatchRefused {
    switch (operation.path("op").asText()) {
      case "add", "replace", "test" -> require(operation.has("value"), index, "a value");
      case "increment" -> require(operation.path("value").isNumber(), index, "a number as value");
      case "move", "copy" -> require(isPointer(operation.path("from")), index, "a pointer as from");
      case "remove" -> {}
      default ->
          require(false, index, "an op: add, remove, replace, move, copy, test or increment");
    }
    require(isPointer(operation.path("path")), index, "a pointer such as /a/b as path");
    if (operation.path("op").asText().equals("move")) {
      String inside = operation.path("from").asText() + "/";
      require(!operation.path("path").asText().startsWith(inside), index, "a path outside from");
    }
  }

  private static boolean isPointer(JsonNode node) {
    if (!node.isTextual()) {
      return false;
    }
    String text = node.textValue();
    return (text.isEmpty() || text.startsWith("/"))
        && (text.indexOf('~') < 0 || !BAD_ESCAPE.matcher(text).find());
  }

  private static void require(boolean met, int index, String what) throws PatchRefused {
    if (!met) {
      throw invalid("operation " + index + " needs " + what);
    }
  }

  private static PatchRefused invalid(String why) {
    return new PatchRefused(Code.INVALID, why);
  }
}
