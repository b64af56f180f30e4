package io.fencepost.core.request;

import com.google.protobuf.ByteString;
import io.fencepost.core.base.Json;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.RunningHash;
import io.fencepost.protocol.Update;
import java.util.List;

/** Tells a second copy of a write from a different write under the same identity. */
public enum Digest {
  CURRENT,

  /** Only for the receipts that were written up to format 8. Two names may have one hash code. */
  OLD;

  public long of(Request request) {
    if (request.hasPatch()) {
      return ofPatch(request.getPatch());
    }
    long digest = 0;
    for (Update update : request.getCommit().getUpdatesList()) {
      digest =
          RunningHash.next(digest, 1, of(update.getPartsList()) + ofEvents(update.getEventsList()));
    }
    return digest;
  }

  /** As if it had come over HTTP, which drops the space between tokens. */
  public long ofCompact(Patch patch) {
    Patch.Builder compact = patch.toBuilder();
    compact.getPartsBuilderList().forEach(part -> part.setValue(compact(part.getValue())));
    compact.getEventsBuilderList().forEach(event -> event.setValue(compact(event.getValue())));
    return ofPatch(compact.build());
  }

  private static ByteString compact(ByteString json) {
    return Json.withoutSpace(json.toByteArray(), 0, json.size());
  }

  private long ofPatch(Patch patch) {
    long condition = patch.hasIfVersion() ? patch.getIfVersion() : -1;
    return RunningHash.next(
        patch.getDeletesAll() ? 1 : 0,
        condition,
        of(patch.getPartsList()) + ofEvents(patch.getEventsList()));
  }

  /** 0 for none, so that an earlier version's receipts still fit. */
  private long ofEvents(List<Event> events) {
    long hash = 0;
    for (Event event : events) {
      hash =
          RunningHash.withEvent(
              hash + ofName(event.getDatabase()), event.getType(), event.getValue());
    }
    return hash;
  }

  /** A sum, because the order in which parts are named means nothing. */
  private long of(List<Part> parts) {
    long sum = 0;
    for (Part part : parts) {
      ByteString value = Json.orDeletion(part.getValue());
      sum += RunningHash.next(0, ofName(part.getDatabase()), RunningHash.ofValue(value));
    }
    return sum;
  }

  private long ofName(String database) {
    return this == OLD
        ? database.hashCode()
        : RunningHash.ofValue(ByteString.copyFromUtf8(database));
  }
}
