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
public final class Digest {
  private Digest() {}

  public static long of(Request request) {
    if (request.hasPatch()) {
      Patch patch = request.getPatch();
      long condition = patch.hasIfVersion() ? patch.getIfVersion() : -1;
      return RunningHash.next(
          0, condition, of(patch.getPartsList()) + ofEvents(patch.getEventsList()));
    }
    long digest = 0;
    for (Update update : request.getCommit().getUpdatesList()) {
      digest =
          RunningHash.next(digest, 1, of(update.getPartsList()) + ofEvents(update.getEventsList()));
    }
    return digest;
  }

  /** 0 for none, so that an earlier version's receipts still fit. */
  private static long ofEvents(List<Event> events) {
    long hash = 0;
    for (Event event : events) {
      hash =
          RunningHash.withEvent(
              hash + event.getDatabase().hashCode(), event.getType(), event.getValue());
    }
    return hash;
  }

  /** A sum, because the order in which parts are named means nothing. */
  private static long of(List<Part> parts) {
    long sum = 0;
    for (Part part : parts) {
      ByteString value = Json.orDeletion(part.getValue());
      sum += RunningHash.next(0, part.getDatabase().hashCode(), RunningHash.ofValue(value));
    }
    return sum;
  }
}
