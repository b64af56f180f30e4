package io.fencepost.node.kept;

import static io.fencepost.protocol.Standing.STANDING_TAKES_WRITES;

import com.google.common.collect.Comparators;
import com.google.common.collect.Maps;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.protocol.ShardStandings;
import io.fencepost.protocol.Standing;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/**
 * What the shards' logs show of each database. Only a replica that has just replayed a new entry
 * can vouch for one, but any can object. The writer's thread owns it.
 */
final class Standings {
  /** Even an idle shard logs an entry every second. */
  private static final long FRESH_MILLIS = 3_000;

  /** A replica that has said nothing for so long has left the node. */
  private static final long REMEMBERED_MILLIS = 60_000;

  private record Word(
      ShardStandings said, long logMillis, long saidMillis, long freshUntilMillis) {}

  private final LongSupplier clockMillis;

  /** By shard. */
  private final Map<Integer, Word> own = new HashMap<>();

  private final Map<String, List<Word>> ofPeers = new HashMap<>();

  Standings(LongSupplier clockMillis) {
    this.clockMillis = clockMillis;
  }

  /**
   * @param withoutFence the databases whose fence this node has found missing, or another's. Their
   *     stamps may still take marks
   */
  void note(int shard, ReplicaView view, boolean keepsUp, List<Integer> withoutFence) {
    long nowMillis = clockMillis.getAsLong();
    Word last = own.get(shard);
    long freshUntilMillis =
        last == null || !keepsUp
            ? nowMillis
            : view.timeMillis() > last.logMillis()
                ? nowMillis + FRESH_MILLIS
                : last.freshUntilMillis();
    Map<Integer, Standing> shown = new HashMap<>(view.standings());
    withoutFence.forEach(id -> shown.merge(id, Standing.STANDING_WENT_BACK, Comparators::max));
    ShardStandings said =
        ShardStandings.newBuilder().setShard(shard).putAllByDatabase(shown).build();
    own.put(shard, new Word(said, view.timeMillis(), nowMillis, freshUntilMillis));
  }

  void hear(String peer, List<ShardStandings> shards, long askedMillis) {
    ofPeers.put(
        peer,
        shards.stream()
            .map(it -> new Word(it, 0, askedMillis, askedMillis + FRESH_MILLIS))
            .toList());
  }

  void forgetOld() {
    long nowMillis = clockMillis.getAsLong();
    own.values().removeIf(word -> nowMillis - word.saidMillis() > REMEMBERED_MILLIS);
    ofPeers.values().removeIf(words -> words.stream().noneMatch(this::isFresh));
  }

  /** For peers, who must hear of no word at second hand. */
  List<ShardStandings> firstHand() {
    return own.values().stream().filter(this::isFresh).map(Word::said).toList();
  }

  /** By database. An old objection stands until there is a fresh word of its shard. */
  Map<Integer, Standing> all() {
    List<Word> fresh =
        Stream.concat(own.values().stream(), ofPeers.values().stream().flatMap(List::stream))
            .filter(this::isFresh)
            .toList();
    Map<Integer, Word> old = new HashMap<>(own);
    Map<Integer, Standing> standings = new HashMap<>();
    for (Word word : fresh) {
      old.remove(word.said().getShard());
      word.said().getByDatabaseMap().forEach((id, it) -> standings.merge(id, it, Comparators::max));
    }
    for (Word word : old.values()) {
      Maps.filterValues(word.said().getByDatabaseMap(), it -> it != STANDING_TAKES_WRITES)
          .forEach((id, it) -> standings.merge(id, it, Comparators::max));
    }
    return standings;
  }

  private boolean isFresh(Word word) {
    return clockMillis.getAsLong() < word.freshUntilMillis();
  }
}
