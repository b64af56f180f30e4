package io.fencepost.cli.repair;

import io.fencepost.protocol.Database;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.ListRowsRequest;
import java.util.List;

/** One way through a database's entities, in an order of its own. */
public enum Listing {
  /** What a department's {@code keys} statement gives. It lacks the entities that were deleted. */
  OWN_KEYS,
  /** The keys of a mapped table. They lack an entity that can have no row, or has lost it. */
  MAPPED_KEYS,
  /** All that have a token. */
  TOKENS,
  /** All that have a token or a value, where the fence keeps both. */
  ROWS;

  /** Together they miss no entity. */
  public static List<Listing> allOf(Database database) {
    return switch (database.getJdbc().getWayCase()) {
      case COLUMNS -> List.of(MAPPED_KEYS, TOKENS);
      case STATEMENTS ->
          database.getJdbc().getStatements().getKeys().isBlank()
              ? List.of(TOKENS)
              : List.of(OWN_KEYS, TOKENS);
      case WAY_NOT_SET -> List.of(ROWS);
    };
  }

  public ListRowsRequest.Builder after(String entity) {
    return ListRowsRequest.newBuilder()
        .setAfter(entity)
        .setOwnKeys(this == OWN_KEYS)
        .setTokens(this == TOKENS);
  }

  /** Without those that another listing gives too. */
  List<HeldRow> onlyHere(List<HeldRow> page) {
    return page.stream()
        .filter(row -> this == ROWS || (row.getToken() != 0) == (this == TOKENS))
        .toList();
  }
}
