package io.fencepost.cli;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ListRowsRequest;
import java.util.List;

/** One way through a database's entities, in an order of its own. */
enum Listing {
  /** What a department's {@code keys} statement gives. It lacks the entities that were deleted. */
  OWN_KEYS,
  /** All that have a token or a row. Of a department's own statements, those with a token. */
  ROWS;

  /** Together they miss no entity. */
  static List<Listing> allOf(Database database) {
    return database.getJdbc().getStatements().getKeys().isBlank()
        ? List.of(ROWS)
        : List.of(OWN_KEYS, ROWS);
  }

  ListRowsRequest.Builder after(String entity) {
    return ListRowsRequest.newBuilder().setAfter(entity).setOwnKeys(this == OWN_KEYS);
  }

  /** Without those that a later listing gives again. */
  List<HeldRow> onlyHere(List<HeldRow> page) {
    return page.stream().filter(row -> this == ROWS || row.getToken() == 0).toList();
  }
}
