package io.fencepost.targets.jdbc.delivery;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.base.Suppliers;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.jdbc.NamedStatement;
import io.fencepost.targets.jdbc.OwnReads;
import io.fencepost.targets.jdbc.values.Fields;
import io.fencepost.targets.jdbc.values.PartDigest;
import io.fencepost.targets.jdbc.values.RejectedValue;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one transaction from committing a part that a department's own statement has passed over
 * without an error. A statement may round, sort and leave out, so the row need not equal the part.
 * See journal/applied-means-run.md.
 */
public final class Arrivals {
  private static final String MET_NO_ROW =
      "The UPDATE met no row, so the part was not written. Add the row and retry, or let the statement insert it. A row that a trigger of yours skips does not count as met.";
  private static final String NO_ROW =
      "After the write, the read statement gave no row, so the part was not written.";
  private static final String EARLIER_PART =
      "After the write, the read statement still gave the earlier part, so this one was not written.";

  private record Update(String entity, long token) {
    Update(Write write) {
      this(write.getEntity(), write.getToken());
    }
  }

  /**
   * @param parts the digests of the parts that the row may have held
   * @param row its hash, unless it was not read
   */
  private record Before(Supplier<List<String>> parts, @Nullable String row) {}

  private static final Before UNKNOWN = new Before(List::of, null);

  /** What each entity's next write will be judged by. */
  private final Map<String, Before> next = new HashMap<>();

  private final Map<Update, Before> judged = new HashMap<>();
  private final Map<Update, String> faults = new LinkedHashMap<>();
  private final Map<Update, NamedStatement> missed = new HashMap<>();
  private final @Nullable OwnReads reads;

  public Arrivals(@Nullable OwnReads reads) {
    this.reads = reads;
  }

  /** Takes the count of an UPDATE that was to write a part. */
  public void noteRowsMet(Write write, NamedStatement statement, long rows) {
    if (rows == 0) {
      missed.put(new Update(write), statement);
    }
  }

  public boolean hasMissed(Write write) {
    return missed.containsKey(new Update(write));
  }

  public boolean hasMissedAny() {
    return !missed.isEmpty();
  }

  /** The count was wrong, since the row is there and right already. */
  public void excuse(Write write) {
    missed.remove(new Update(write));
  }

  /** Takes the digests of the parts that the row may hold. */
  void noteBefore(String entity, List<String> parts, ByteString row) {
    next.put(entity, new Before(() -> parts, ReadBack.hashOf(row)));
  }

  /** In place of {@link #noteBefore}, where the row is not read before its write. */
  public void noteEarlierPart(String entity, String digest) {
    next.putIfAbsent(entity, new Before(() -> List.of(digest), null));
  }

  /** Takes what {@code read} gives after the write. A second reading replaces the first. */
  public void judge(Write write, ByteString row) throws RejectedValue {
    ByteString part = write.getValue();
    Update update = new Update(write);
    boolean wasInOrder = judged.containsKey(update) && faults.remove(update) == null;
    Before before = judged.computeIfAbsent(update, it -> next.getOrDefault(it.entity(), UNKNOWN));
    next.put(
        write.getEntity(),
        new Before(Suppliers.memoize(() -> List.of(PartDigest.of(part))), ReadBack.hashOf(row)));
    if (part.isEmpty() || reads == null || !reads.seeksEntity()) {
      return;
    }
    if (row.isEmpty()) {
      boolean mayBeArchived = wasInOrder && write.getEventsCount() > 0;
      if (!mayBeArchived && needsRow(reads, treeOf(part))) {
        faults.put(update, NO_ROW);
      }
      return;
    }
    NamedStatement statement = missed.get(update);
    if (statement != null && givesAllTaken(statement, part, row)) {
      excuse(write);
    }
    if (!wasInOrder
        && isAsBefore(before, row)
        && new EarlierPart(reads, before.parts().get()).standsIn(row, part)) {
      faults.put(update, EARLIER_PART);
    }
  }

  /** It comes last, since a policy that hides rows or a rollback is no fault of the update. */
  public void requireAll() throws RejectedValue {
    if (hasMissedAny()) {
      throw new RejectedValue(MET_NO_ROW);
    }
    if (!faults.isEmpty()) {
      throw new RejectedValue(faults.values().iterator().next());
    }
  }

  private static boolean isAsBefore(Before before, ByteString row) {
    return before.row() == null
        ? PartDigest.explain(before.parts().get(), row)
        : before.row().equals(ReadBack.hashOf(row));
  }

  /** Whether the row shows the part in every field that the statement takes from it. */
  private static boolean givesAllTaken(NamedStatement statement, ByteString part, ByteString row) {
    return OwnReads.matches(part, row)
        && PartDigest.namesIn(row).containsAll(statement.fieldsAmong(PartDigest.namesIn(part)));
  }

  private static JsonNode treeOf(ByteString value) throws RejectedValue {
    return Fields.parse(value.toStringUtf8());
  }

  /** An empty list has no rows. The fields that the statement leaves out say nothing. */
  private static boolean needsRow(OwnReads reads, JsonNode part) {
    return reads.listsItsFields()
        ? part.propertyStream()
            .anyMatch(it -> reads.names(it.getKey()) && EarlierPart.hasContent(it.getValue()))
        : EarlierPart.hasContent(part);
  }
}
