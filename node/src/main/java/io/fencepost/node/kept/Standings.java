package io.fencepost.node.kept;

import static io.fencepost.protocol.Standing.STANDING_TAKES_WRITES;
import static io.fencepost.protocol.Standing.STANDING_UNSPECIFIED;

import com.google.common.collect.Comparators;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.protocol.ShardStandings;
import io.fencepost.protocol.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * What the shards' logs show of each database. Only a replica that has just replayed a new entry
 * can vouch for one, but any can object. The writer's thread owns it.
 */
final class Standings {
  /** Even an idle shard logs an entry every second. */
  private static final long FRESH_MILLIS = 3_000;

  /** A replica that has said nothing for so long has left the node. */
  private static final long REMEMBERED_MILLIS = 60_000;

  private record Word(ShardStandings said, long logMillis, long saidMillis, long freshUntilMillis) {
    Standing of(int database) {
      return said.getByDatabaseOrDefault(database, STANDING_UNSPECIFIED);
    }
  }

  private final LongSupplier clockMillis;

  // Both by shard.
  private final Map<Integer, Word> own = new HashMap<>();
  private final Map<Integer, Word> ofPeers = new HashMap<>();

  Standings(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  void note(int shard, ReplicaView view, boolean keepsUp) {
    long nowMillis = clockMillis.getAsLong();
    Word last = own.get(shard);
    long freshUntilMillis =
        last == null || !keepsUp
            ? nowMillis
            : view.timeMillis() > last.logMillis()
                ? nowMillis + FRESH_MILLIS
                : last.freshUntilMillis();
    ShardStandings said =
        ShardStandings.newBuilder().setShard(shard).putAllByDatabase(view.standings()).build();
    own.put(shard, new Word(said, view.timeMillis(), nowMillis, freshUntilMillis));
  }

  void hear(ShardStandings said, long askedMillis) {
    ofPeers.put(said.getShard(), new Word(said, 0, askedMillis, askedMillis + FRESH_MILLIS));
  }

  void forgetOld() {
    long nowMillis = clockMillis.getAsLong();
    own.values().removeIf(word -> nowMillis - word.saidMillis() > REMEMBERED_MILLIS);
    ofPeers.values().removeIf(word -> !isFresh(word));
  }

  /** As when it is behind, or its shards have moved away. */
  boolean needsPeers() {
    return own.isEmpty() || !own.values().stream().allMatch(this::isFresh);
  }

  /** For peers, who must hear of no word at second hand. */
  List<ShardStandings> firstHand() {
    return own.values().stream().filter(this::isFresh).map(Word::said).toList();
  }

  Standing of(int database) {
    Map<Integer, Word> words = new HashMap<>(own);
    ofPeers.forEach(
        (shard, word) -> {
          if (isFresh(word)) {
            words.merge(shard, word, (mine, theirs) -> isFresh(mine) ? mine : theirs);
          }
        });
    Standing standing = STANDING_UNSPECIFIED;
    for (Word word : words.values()) {
      if (isFresh(word) || word.of(database) != STANDING_TAKES_WRITES) {
        standing = Comparators.max(standing, word.of(database));
      }
    }
    return standing;
  }

  private boolean isFresh(Word word) {
    return clockMillis.getAsLong() < word.freshUntilMillis();
  }
}
