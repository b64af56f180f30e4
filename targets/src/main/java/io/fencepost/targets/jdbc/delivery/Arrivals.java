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
      "The UPDATE met no row, so the part was not written. Add the row and retry, or let the statement insert it.";
  private static final String NO_ROW =
      "After the write, the read statement gave no row, so the part was not written.";
  private static final String EARLIER_PART =
      "After the write, the read statement still gave the earlier part, so this one was not written.";

  /** The hashes of the rows that are known to show their entities' last parts. */
  private final Map<String, String> faithful = new HashMap<>();

  private final Map<String, Write> lastJudged = new HashMap<>();
  private final @Nullable OwnReads reads;
  private @Nullable String fault;

  public Arrivals(@Nullable OwnReads reads) {
    this.reads = reads;
  }

  /** Takes the count of an UPDATE that was to write a part. */
  public void noteRowsMet(long rows) {
    if (rows == 0) {
      fault = MET_NO_ROW;
    }
  }

  /** Takes the digests of the parts that the row may hold. */
  void noteBefore(String entity, List<String> parts, ByteString row) {
    if (!row.isEmpty() && parts.stream().anyMatch(part -> shows(row, part))) {
      faithful.put(entity, ReadBack.hashOf(row));
    }
  }

  /** Takes what {@code read} gives after the write. */
  public void judge(Write write, ByteString row) throws RejectedValue {
    String entity = write.getEntity();
    boolean isReadAgain = write.equals(lastJudged.put(entity, write));
    String before = faithful.remove(entity);
    if (write.getValue().isEmpty() || reads == null || !reads.seeksEntity()) {
      return;
    }
    if (row.isEmpty()) {
      fault = needsRow(write.getValue()) ? NO_ROW : fault;
    } else if (shows(row, PartDigest.of(write.getValue()))) {
      faithful.put(entity, ReadBack.hashOf(row));
    } else if (!isReadAgain
        && ReadBack.hashOf(row).equals(before)
        && differ(treeOf(write.getValue()), treeOf(row))) {
      fault = EARLIER_PART;
    }
  }

  /** It comes last, since a policy that hides rows or a rollback is no fault of the update. */
  public void requireAll(Connection connection) throws SQLException {
    Sql.afterQueued(
        connection,
        () -> {
          if (fault != null) {
            throw new RejectedValue(fault);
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
    return named.isEmpty() ? hasContent(whole) : named.stream().anyMatch(Arrivals::hasContent);
  }

  private static boolean hasContent(JsonNode value) {
    return value.isContainerNode()
        ? value.valueStream().anyMatch(Arrivals::hasContent)
        : !value.isNull();
  }
}
