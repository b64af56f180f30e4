package io.fencepost.targets.jdbc.delivery;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.TextNode;
import com.google.common.collect.Lists;
import com.google.common.collect.Sets;
import com.google.common.collect.Streams;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ReadScope;
import io.fencepost.targets.jdbc.OwnReads;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.PartDigest;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Tells whether a row that a write has left as it was should have changed. Only what spells the
 * earlier part exactly is evidence, since the statements may have respelled the rest.
 *
 * @param digests of the parts that the row may have held
 */
record EarlierPart(OwnReads reads, List<String> digests) {
  private static final DateTimeFormatter WITH_MILLISECONDS =
      new DateTimeFormatterBuilder().appendInstant(3).toFormatter(Locale.ROOT);

  /** Whether the row has something of it where the new part has something else. */
  boolean standsIn(ByteString row, ByteString part) throws RejectedValue {
    JsonNode held = Fields.parse(row.toStringUtf8());
    JsonNode wanted = Fields.parse(part.toStringUtf8());
    if (digests.stream().anyMatch(it -> PartDigest.isOf(it, held))) {
      return differ(List.of(), false, wanted, held);
    }
    return held.propertyStream()
        .anyMatch(
            it ->
                differ(List.of(it.getKey()), false, wanted.path(it.getKey()), it.getValue())
                    && (hasField(it.getKey(), it.getValue())
                        || keptItsTime(it.getKey(), wanted.path(it.getKey()), it.getValue())));
  }

  /** A server respells a time that ends in Z, and a column may round it to a second. */
  private boolean keptItsTime(String name, JsonNode part, JsonNode row) {
    try {
      Instant held = OffsetDateTime.parse(row.asText()).toInstant();
      Instant wanted = OffsetDateTime.parse(part.asText()).toInstant();
      return Duration.between(held, wanted).abs().toSeconds() > 0
          && reads.mirrors(List.of(name))
          && Stream.of(held.toString(), WITH_MILLISECONDS.format(held))
              .anyMatch(it -> hasField(name, TextNode.valueOf(it)));
    } catch (DateTimeException notATime) {
      return false;
    }
  }

  static boolean hasContent(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().anyMatch(EarlierPart::hasContent)
        : !value.isNull() && !value.isMissingNode();
  }

  private boolean hasField(String name, JsonNode value) {
    JsonNode alone = JsonNodeFactory.instance.objectNode().set(name, value);
    return PartDigest.explain(digests, ByteString.copyFromUtf8(alone.toString()));
  }

  /**
   * @param liesInWhole whether it is within a value that is stored and read in one piece. Elsewhere
   *     a field that the row lacks may just have been left out
   */
  private boolean differ(List<String> path, boolean liesInWhole, JsonNode part, JsonNode row) {
    if (part.equals(row) || (row.isMissingNode() && !(liesInWhole && reads.mirrors(path)))) {
      return false;
    }
    if (part.isObject() && row.isObject()) {
      List<String> given = Lists.newArrayList(row.fieldNames());
      List<String> missing = Streams.stream(part.fieldNames()).filter(it -> !row.has(it)).toList();
      boolean isWhole = liesInWhole || isWhole(path, given, missing);
      return Stream.concat(given.stream(), missing.stream())
          .anyMatch(it -> differ(within(path, it), isWhole, part.path(it), row.path(it)));
    }
    if (part.isArray() && row.isArray()) {
      return differInMembers(path, liesInWhole || isWhole(path, List.of(), List.of()), part, row);
    }
    if (!hasContent(part) || !hasContent(row)) {
      return hasContent(part) || (hasContent(row) && reads.mirrors(path));
    }
    if (part.isNumber() && row.isNumber()) {
      return part.decimalValue().compareTo(row.decimalValue()) != 0;
    }
    return part.isContainerNode() || row.isContainerNode() || !part.asText().equals(row.asText());
  }

  /** A list may be sorted, and rid of repeats and of nulls. */
  private boolean differInMembers(List<String> list, boolean isWhole, JsonNode part, JsonNode row) {
    List<String> path = within(list, "*");
    Set<JsonNode> wanted = Sets.newHashSet(part);
    Set<JsonNode> held = Sets.newHashSet(row);
    return Sets.difference(wanted, held).stream()
            .filter(EarlierPart::hasContent)
            .anyMatch(one -> held.stream().allMatch(it -> differ(path, isWhole, one, it)))
        || Sets.difference(held, wanted).stream()
            .filter(EarlierPart::hasContent)
            .anyMatch(one -> wanted.stream().allMatch(it -> differ(path, isWhole, it, one)));
  }

  private boolean isWhole(List<String> path, List<String> given, List<String> missing) {
    return !path.contains("*") && reads.scope(path, given, missing) == ReadScope.WHOLE_VALUE;
  }

  private static List<String> within(List<String> path, String name) {
    return Stream.concat(path.stream(), Stream.of(name)).toList();
  }
}
