package io.fencepost.node.placement;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.fencepost.core.Shard;
import io.fencepost.protocol.Database;
import io.fencepost.protocol.Limits;
import io.fencepost.targets.Target;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * A database that was down when it was listed left its highest token to a guess by the clock. This
 * reads that token once the database answers, and has all shards leap again if the guess was low.
 */
final class LateTokens {
  private final Function<Database, Optional<Target>> targets;
  private final Function<Database, CompletableFuture<?>> replace;

  /** The ids of those that have been read, or are being read. */
  private final Set<Integer> asked = ConcurrentHashMap.newKeySet();

  LateTokens(
      Function<Database, Optional<Target>> targets,
      Function<Database, CompletableFuture<?>> replace) {
    this.targets = targets;
    this.replace = replace;
  }

  /** It does not wait. What fails is tried again at the next call. */
  @SuppressWarnings("FutureReturnValueIgnored")
  void look(List<Database> databases) {
    for (Database database : databases) {
      if (database.getImporting() && database.getTokensAbove() > 0 && asked.add(database.getId())) {
        completedFuture(database)
            .thenCompose(it -> highestOfOthers(targets.apply(it).orElseThrow()))
            .thenCompose(highest -> leapAbove(highest, database))
            .exceptionally(failed -> asked.remove(database.getId()));
      }
    }
  }

  /** This cluster delivers nothing before a mark, so without one every token is another's. */
  private static CompletableFuture<Long> highestOfOthers(Target target) {
    long below = Limits.ROW_TOKEN_LIMIT + Shard.FORGOTTEN_TOKENS;
    return target
        .marks()
        .thenCompose(own -> own.isEmpty() ? target.highestEarlierToken(below) : completedFuture(0L))
        .thenCompose(highest -> target.marks().thenApply(own -> own.isEmpty() ? highest : 0L));
  }

  private CompletableFuture<Boolean> leapAbove(long highest, Database database) {
    long above = highest + Shard.FORGOTTEN_TOKENS;
    return above > database.getTokensAbove()
        ? replace
            .apply(database.toBuilder().setTokensAbove(above).clearTakenBack().build())
            .thenApply(done -> true)
        : completedFuture(false);
  }
}
