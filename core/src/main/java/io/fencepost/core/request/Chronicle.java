package io.fencepost.core.request;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Failures;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.QueuedEvent;
import io.fencepost.protocol.Step;
import io.fencepost.protocol.StepPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/**
 * Makes every update name the history database, if there is one, with events that repeat what it
 * has for the others. From there on that database is like any other. Any thread may use it.
 */
public final class Chronicle {
  public static final Chronicle NONE = new Chronicle(List.of());

  /** Each value is logged twice, and a turn of the lock must still fit into a log entry. */
  private static final int MAX_WRITE_BYTES = 3 << 20;

  public static final Failure TOO_LARGE =
      Failures.ofThisCopy(
          Code.TOO_LARGE,
          "With a history database, one write may have at most 3 MiB. Divide it among several updates.");

  private static final ByteString NULL = ByteString.copyFromUtf8("null");

  private final Map<Integer, String> names = new HashMap<>();
  private final @Nullable Database history;

  public Chronicle(List<Database> databases) {
    databases.forEach(it -> names.put(it.getId(), it.getName()));
    history =
        databases.stream()
            .filter(it -> HistoryEvents.goTo(it) && !it.getClosed())
            .findAny()
            .orElse(null);
  }

  /** Null if there is none. */
  public @Nullable String database() {
    return history == null ? null : history.getName();
  }

  public boolean isTooLarge(long writeBytes) {
    return history != null && writeBytes > MAX_WRITE_BYTES;
  }

  /** A part that it rejects would keep the entity's later updates out of the history. */
  public @Nullable Failure refusalOfPartFor(String database) {
    return database.equals(database())
        ? Failures.ofThisCopy(
            Code.INVALID, "'%s' is the history database, which has no parts.".formatted(database))
        : null;
  }

  /**
   * Call it once the step has all else. Returns the bytes that it has added.
   *
   * @param link as for {@link StepEvents#add}
   */
  public int addTo(Step.Builder step, IntFunction<StepPart.Builder> link) {
    if (history == null || step.getPartsCount() == 0) {
      return 0;
    }
    List<ByteString> parts = new ArrayList<>();
    List<ByteString> events = new ArrayList<>();
    // No database's name and no event's type needs an escape.
    for (StepPart part : step.getPartsList()) {
      String name = names.get(part.getDatabase());
      if (!part.getKeepsValue()) {
        ByteString value = part.getValue().isEmpty() ? NULL : part.getValue();
        parts.add(text("\"" + name + "\":").concat(value));
      }
      for (QueuedEvent event : part.getEventsList()) {
        String head =
            "{\"database\":\"" + name + "\",\"type\":\"" + event.getType() + "\",\"value\":";
        events.add(text(head).concat(event.getValue()).concat(text("}")));
      }
    }
    int id = history.getId();
    int bytes = add(step, id, HistoryEvents.PARTS, joined("{", parts, "}"), link);
    return events.isEmpty()
        ? bytes
        : bytes + add(step, id, HistoryEvents.EVENTS, joined("[", events, "]"), link);
  }

  private static int add(
      Step.Builder step,
      int database,
      String type,
      ByteString value,
      IntFunction<StepPart.Builder> link) {
    Event event = Event.newBuilder().setType(type).setValue(value).build();
    StepEvents.add(step, database, event, () -> link.apply(database));
    return value.size();
  }

  private static ByteString joined(String open, List<ByteString> members, String close) {
    ByteString all = text(open);
    for (int i = 0; i < members.size(); i++) {
      all = (i == 0 ? all : all.concat(text(","))).concat(members.get(i));
    }
    return all.concat(text(close));
  }

  private static ByteString text(String ascii) {
    return ByteString.copyFromUtf8(ascii);
  }
}
