package io.fencepost.cli.repair;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.LostUpdates;
import io.fencepost.protocol.ShowLossesRequest;
import io.fencepost.protocol.StoredQueueEntry;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Reads what lost updates held, as far as some node still keeps them. */
record KeptLosses(ComparisonCalls calls, String database) {
  /**
   * @param part absent if the update had only events, and JSON's null if it deleted the part
   */
  record Update(
      String entity,
      long token,
      String committed,
      @JsonInclude(JsonInclude.Include.NON_NULL) @JsonRawValue @Nullable String part,
      List<Event> events) {}

  record Event(String type, @JsonRawValue String value) {}

  /** By entity and token. One shard must own all the losses. */
  List<Update> of(List<Loss> losses) throws InterruptedException {
    Set<Update> found =
        new TreeSet<>(Comparator.comparing(Update::entity).thenComparingLong(Update::token));
    ShowLossesRequest.Builder request =
        ShowLossesRequest.newBuilder().setDatabase(database).addAllLosses(losses);
    long hash = KeyHash.of(losses.get(0).getEntity());
    LostUpdates page;
    do {
      page = calls.persist(() -> calls.leaderOf(hash).showLosses(request.build()), why -> {});
      page.getUpdatesList().forEach(update -> found.add(shown(update)));
      request.setBelow(page.getNext());
    } while (page.hasNext());
    return List.copyOf(found);
  }

  private static Update shown(StoredQueueEntry update) {
    return new Update(
        update.getEntity(),
        update.getToken(),
        Instant.ofEpochMilli(update.getWallUs() / 1_000).toString(),
        update.getKeepsValue() ? null : onOneLine(update.getValue()),
        update.getEventsList().stream()
            .map(event -> new Event(event.getType(), onOneLine(event.getValue())))
            .toList());
  }

  /** Within JSON, a line can only end between tokens. */
  private static String onOneLine(ByteString json) {
    return json.isEmpty() ? "null" : json.toStringUtf8().replaceAll("[\\r\\n]", " ");
  }
}
