package io.fencepost.cli.entity;

import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.protocol.Charter;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.HistoryEvents;
import io.fencepost.protocol.Member;
import io.fencepost.protocol.TrailRequest;
import io.fencepost.protocol.TrailRow;
import io.grpc.StatusRuntimeException;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Reads the history database, through whichever node can. */
record Trail(NodeLinks links, Charter charter, Database database) {
  static Optional<Trail> of(NodeLinks links, Charter charter) {
    return charter.getDatabasesList().stream()
        .filter(HistoryEvents::goTo)
        .findAny()
        .map(database -> new Trail(links, charter, database));
  }

  /** Oldest first, and read as they are needed. It throws {@link IllegalStateException}. */
  Stream<TrailRow> rowsOf(String entity) {
    return Stream.iterate(
            page(entity, 0),
            rows -> !rows.isEmpty(),
            rows -> page(entity, rows.get(rows.size() - 1).getToken()))
        .flatMap(List::stream);
  }

  private List<TrailRow> page(String entity, long afterToken) {
    TrailRequest request =
        TrailRequest.newBuilder()
            .setDatabase(database)
            .setEntity(entity)
            .setAfterToken(afterToken)
            .build();
    String trouble = "";
    for (Member member : charter.getMembersList()) {
      try {
        return links.trail(member.getAddress()).read(request).getRowsList();
      } catch (StatusRuntimeException failed) {
        trouble = member.getName() + ": " + NodeLinks.explain(failed);
      }
    }
    throw new IllegalStateException("No node could read the history (%s).".formatted(trouble));
  }
}
