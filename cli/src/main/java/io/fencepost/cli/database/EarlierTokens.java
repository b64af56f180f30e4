package io.fencepost.cli.database;

import com.google.common.primitives.Longs;
import io.fencepost.cli.calls.NodeLinks;
import io.fencepost.core.Shard;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.DatabaseCheckRequest;
import io.fencepost.protocol.DatabaseCheckResponse;
import io.fencepost.protocol.Limits;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;

/**
 * Keeps a cluster's tokens above all those of an earlier cluster that wrote to one of its
 * databases. An entity's last token may be in another database, or in none, so the tokens leap as
 * they do after an override.
 */
public record EarlierTokens(NodeLinks links, List<String> nodes) {
  private static final Instant BEFORE_ANY_CLUSTER = Instant.parse("2020-01-01T00:00:00Z");

  /** More than a shard can use, and few enough to last beyond the year 2150. */
  private static final long TOKENS_A_SECOND = 1_000_000;

  /** Only a database that is to be imported can hold tokens. */
  public Database notedIn(Database database) throws InterruptedException {
    if (!database.getImporting()) {
      return database;
    }
    DatabaseCheckResponse found = highestIn(database);
    long highest = found.getHighestToken();
    return highest == 0
        ? database
        : database.toBuilder()
            .setTokensAbove(highest + Shard.FORGOTTEN_TOKENS)
            .setTakenBack(found.getTakenBack())
            .build();
  }

  private DatabaseCheckResponse highestIn(Database database) throws InterruptedException {
    DatabaseCheckRequest request =
        DatabaseCheckRequest.newBuilder()
            .setDatabase(database.toBuilder().clearId())
            .setOnlyHighestToken(true)
            .build();
    for (String node : nodes) {
      DatabaseCheckResponse answer = ask(node, request);
      if (answer.hasHighestToken()) {
        return answer;
      }
    }
    return DatabaseCheckResponse.newBuilder().setHighestToken(mostByNow()).build();
  }

  private DatabaseCheckResponse ask(String node, DatabaseCheckRequest request)
      throws InterruptedException {
    try {
      return links.databaseCheck(node).check(request).get();
    } catch (ExecutionException silent) {
      return DatabaseCheckResponse.getDefaultInstance();
    }
  }

  /** A database that is down must hold nobody up, so the clock stands in for its answer. */
  static long mostByNow() {
    long seconds = Duration.between(BEFORE_ANY_CLUSTER, Instant.now()).toSeconds();
    return Longs.constrainToRange(seconds * TOKENS_A_SECOND, 1, Limits.ROW_TOKEN_LIMIT);
  }
}
