package io.fencepost.core.patch;

import static io.fencepost.protocol.JsonTrees.MAX_CONTAINERS;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.fabric8.zjsonpatch.CompatibilityFlags;
import io.fabric8.zjsonpatch.JsonPatch;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Limits;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.EnumSet;
import java.util.List;

/**
 * Carries out one patch on one part. The library does what RFC 6902 asks; this adds {@code
 * increment}, compares numbers by value in {@code test}, and keeps a small patch from costing much.
 */
public final class PartPatcher {
  private static final JsonNodeFactory NODES = JsonNodeFactory.instance;
  private static final EnumSet<CompatibilityFlags> STRICT =
      EnumSet.of(CompatibilityFlags.FORBID_REMOVE_MISSING_OBJECT);

  /** Adding 1 to 1e999999999 would write out every digit between them. */
  private static final int MAX_SCALE = 400;

  /** A {@code copy} can double the part each time. */
  private static final long MAX_BYTES_MEANWHILE = 4L * Limits.MAX_PART_BYTES;

  private final Effort effort;
  private JsonNode part;
  private long partBytes;

  private PartPatcher(JsonNode part, long partBytes, Effort effort) {
    this.effort = effort;
    this.part = part;
    this.partBytes = partBytes;
  }

  /** An empty value stands for a part that does not exist, both going in and coming out. */
  public static ByteString apply(ByteString operations, ByteString value) throws PatchRefused {
    return apply(operations, value, new Effort(Effort.MAX_BYTES));
  }

  static ByteString apply(ByteString operations, ByteString value, Effort effort)
      throws PatchRefused {
    effort.spend(value.size());
    try {
      if (value.size() + operations.size() > 2 * MAX_CONTAINERS
          && Json.containersIn(value) + Json.containersIn(operations) > MAX_CONTAINERS) {
        throw Effort.tooMuch();
      }
      JsonNode start = value.isEmpty() ? NODES.objectNode() : treeOf(value);
      PartPatcher patcher = new PartPatcher(start, value.size() + operations.size(), effort);
      int index = 0;
      for (JsonNode operation : Operations.parse(operations)) {
        patcher.carryOut(operation, index++);
      }
      return patcher.result();
    } catch (IOException | NumberFormatException | StackOverflowError beyondLimits) {
      throw new PatchRefused(Code.TOO_LARGE, "the part is nested too deeply, or a number is huge");
    }
  }

  private ByteString result() throws IOException, PatchRefused {
    ByteString value = part.isNull() ? ByteString.EMPTY : Json.write(part);
    if (value.size() > Limits.MAX_PART_BYTES) {
      throw new PatchRefused(Code.TOO_LARGE, "it would make the part larger than 1 MiB");
    }
    // A path can make a name that no commit's value may have, and no later patch could parse.
    if (!value.isEmpty() && !Json.isValid(value)) {
      throw new PatchRefused(
          Code.INVALID, "it would make a field name that is too long or is not Unicode");
    }
    return value;
  }

  /** A part from an older version, or from an import, may repeat a name. */
  private static JsonNode treeOf(ByteString value) throws PatchRefused {
    try {
      return Json.parseUnambiguous(value);
    } catch (IOException repeatedName) {
      throw new PatchRefused(Code.INVALID, "the part repeats a name, so replace it by a commit");
    }
  }

  private void carryOut(JsonNode operation, int index) throws PatchRefused, IOException {
    String path = operation.path("path").asText();
    switch (operation.path("op").asText()) {
      case "test" -> {
        if (!part.at(path).equals(PartPatcher::compare, operation.get("value"))) {
          throw new PatchRefused(
              Code.PRECONDITION_FAILED, "the test in operation " + index + " failed");
        }
      }
      case "increment" -> byLibrary(incrementAt(path, operation.path("value"), index), index);
      case "copy" -> {
        JsonNode source = part.at(operation.path("from").asText());
        ByteString copied = source.isMissingNode() ? ByteString.EMPTY : Json.write(source);
        partBytes += copied.size();
        limitContainers(copied);
        byLibrary(operation, index);
      }
      case "remove" -> {
        if (path.isEmpty()) {
          part = NODES.nullNode();
        } else {
          byLibrary(operation, index);
        }
      }
      default -> byLibrary(operation, index);
    }
  }

  /** The plain operation that has the increment's effect. */
  private JsonNode incrementAt(String path, JsonNode amount, int index) throws PatchRefused {
    JsonNode current = part.at(path);
    if (!current.isMissingNode() && !current.isNumber()) {
      throw new PatchRefused(Code.INVALID, "operation " + index + " increments what is no number");
    }
    BigDecimal start = current.isNumber() ? current.decimalValue() : BigDecimal.ZERO;
    BigDecimal step = amount.decimalValue();
    if (isHuge(start) || isHuge(step)) {
      throw new PatchRefused(Code.TOO_LARGE, "operation " + index + " has too many digits");
    }
    return NODES
        .objectNode()
        .put("op", current.isNumber() ? "replace" : "add")
        .put("path", path)
        .put("value", start.add(step));
  }

  private void byLibrary(JsonNode operation, int index) throws PatchRefused {
    effort.spend(partBytes);
    if (partBytes > MAX_BYTES_MEANWHILE) {
      throw Effort.tooMuch();
    }
    // The library lets some paths pass that lead nowhere, such as "-" in an array.
    String source =
        switch (operation.path("op").asText()) {
          case "remove", "replace" -> operation.path("path").asText();
          case "move", "copy" -> operation.path("from").asText();
          default -> "";
        };
    if (part.at(source).isMissingNode()) {
      throw badPath(index);
    }
    ArrayNode single = NODES.arrayNode(1).add(escapedAgain(operation));
    try {
      part = JsonPatch.apply(single, part, STRICT);
    } catch (RuntimeException failed) {
      // The library's own message may quote the part, and some bad paths are not its own exception.
      throw badPath(index);
    }
  }

  /** Only a copy makes any that the texts did not have. Short texts are spared the count. */
  private void limitContainers(ByteString copied) throws IOException, PatchRefused {
    if (partBytes > 2L * MAX_CONTAINERS
        && Json.containersIn(Json.write(part)) + Json.containersIn(copied) > MAX_CONTAINERS) {
      throw Effort.tooMuch();
    }
  }

  /** The library unescapes a pointer's last name twice, and so would take "~01" for "/". */
  private static JsonNode escapedAgain(JsonNode operation) {
    ObjectNode copy = NODES.objectNode().setAll((ObjectNode) operation);
    for (String field : List.of("path", "from")) {
      String pointer = operation.path(field).asText();
      int lastName = pointer.lastIndexOf('/') + 1;
      copy.put(
          field, pointer.substring(0, lastName) + pointer.substring(lastName).replace("~0", "~00"));
    }
    return copy;
  }

  private static PatchRefused badPath(int index) {
    return new PatchRefused(Code.INVALID, "a path of operation " + index + " is not in the part");
  }

  private static boolean isHuge(BigDecimal number) {
    return Math.abs((long) number.scale()) > MAX_SCALE || number.precision() > MAX_SCALE;
  }

  private static int compare(JsonNode one, JsonNode other) {
    if (one.isNumber() && other.isNumber()) {
      return one.decimalValue().compareTo(other.decimalValue());
    }
    return one.equals(other) ? 0 : 1;
  }
}
