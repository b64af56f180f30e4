package io.fencepost.targets.jdbc.delivery;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.OwnReads;
import io.fencepost.targets.jdbc.session.Sql;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.PartDigest;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.sql.Connection;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one transaction from committing a part that a department's own statement has passed over
 * without an error. A statement may round, sort and leave out, so the row need not equal the part.
 * See journal/applied-means-run.md.
 */
public final class Arrivals {
  private static final String MET_NO_ROW =
      "The UPDATE met no row, so the part was not written. Add the row and retry, or let the statement insert it. A row that a trigger skips does not count as met.";
  private static final String NO_ROW =
      "After the write, the read statement gave no row, so the part was not written.";
  private static final String EARLIER_PART =
      "After the write, the read statement still gave the earlier part, so this one was not written.";

  /** The hashes of the rows that are known to show their entities' last parts. */
  private final Map<String, String> faithful = new HashMap<>();

  /** What the reads have found wrong with each entity. */
  private final Map<String, String> faults = new LinkedHashMap<>();

  private final Map<String, Write> lastJudged = new HashMap<>();
  private final @Nullable OwnReads reads;
  private boolean hasMetNoRow;

  public Arrivals(@Nullable OwnReads reads) {
    this.reads = reads;
  }

  /** Takes the count of an UPDATE that was to write a part. */
  public void noteRowsMet(long rows) {
    hasMetNoRow |= rows == 0;
  }

  /** Takes the digests of the parts that the row may hold. */
  void noteBefore(String entity, List<String> parts, ByteString row) {
    if (!row.isEmpty() && parts.stream().anyMatch(part -> shows(row, part))) {
      faithful.put(entity, ReadBack.hashOf(row));
    }
  }

  /** Takes what {@code read} gives after the write. A second reading replaces the first. */
  public void judge(Write write, ByteString row) throws RejectedValue {
    String entity = write.getEntity();
    boolean isReadAgain = write.equals(lastJudged.put(entity, write));
    boolean wasInOrder = isReadAgain && faults.remove(entity) == null;
    String before = faithful.remove(entity);
    if (write.getValue().isEmpty() || reads == null || !reads.seeksEntity()) {
      return;
    }
    if (row.isEmpty()) {
      if (needsRow(write.getValue())) {
        faults.put(entity, NO_ROW);
      }
    } else if (shows(row, PartDigest.of(write.getValue()))) {
      faithful.put(entity, ReadBack.hashOf(row));
    } else if (!wasInOrder
        && ReadBack.hashOf(row).equals(before)
        && differ(treeOf(write.getValue()), treeOf(row))) {
      faults.put(entity, EARLIER_PART);
      faithful.put(entity, ReadBack.hashOf(row)); // A second reading is compared with it too.
    }
  }

  /** It comes last, since a policy that hides rows or a rollback is no fault of the update. */
  public void requireAll(Connection connection) throws SQLException {
    Sql.afterQueued(
        connection,
        () -> {
          if (hasMetNoRow) {
            throw new RejectedValue(MET_NO_ROW);
          }
          if (!faults.isEmpty()) {
            throw new RejectedValue(faults.values().iterator().next());
          }
        });
  }

  private static boolean shows(ByteString row, String digest) {
    return PartDigest.since(digest, row) == HeldRow.Since.UNCHANGED;
  }

  /** Only a single value that both have counts, since a list may be sorted or thinned. */
  private static boolean differ(JsonNode part, JsonNode row) {
    if (part.isObject()) {
      return part.propertyStream().anyMatch(it -> differ(it.getValue(), row.path(it.getKey())));
    }
    if (part.isNumber() && row.isNumber()) {
      return part.decimalValue().compareTo(row.decimalValue()) != 0;
    }
    return part.isValueNode()
        && !part.isNull()
        && row.isValueNode()
        && !part.asText().equals(row.asText());
  }

  private static JsonNode treeOf(ByteString value) throws RejectedValue {
    return Fields.parse(value.toStringUtf8());
  }

  /** An empty list has no rows. The fields that the statement leaves out say nothing. */
  private boolean needsRow(ByteString part) throws RejectedValue {
    JsonNode whole = treeOf(part);
    List<JsonNode> named =
        whole
            .propertyStream()
            .filter(field -> reads != null && reads.names(field.getKey()))
            .map(Map.Entry::getValue)
            .toList();
    boolean mayGiveAny = named.isEmpty() && (reads == null || !reads.listsItsFields());
    return mayGiveAny ? hasContent(whole) : named.stream().anyMatch(Arrivals::hasContent);
  }

  private static boolean hasContent(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().anyMatch(Arrivals::hasContent)
        : !value.isNull();
  }
}
