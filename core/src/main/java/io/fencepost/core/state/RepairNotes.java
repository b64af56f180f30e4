package io.fencepost.core.state;

import io.fencepost.core.port.Storage;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * What the repairs of one database note before they act, so that it is known even if they are cut
 * short: the updates that they go past, and the tokens that stand for decisions. Workers may read.
 */
public final class RepairNotes {
  private static final long NOT_LOOKED_FOR = -1;

  private final Notes<Loss> losses;
  private final Notes<Decision> decisions;

  /** No decision has a higher token. Only the shard's thread uses it, and finds it when needed. */
  private long latestDecision = NOT_LOOKED_FOR;

  RepairNotes(Storage storage, int database) {
    losses = new Notes<>(storage, database, Notes.Kind.LOSSES, Loss.parser());
    decisions = new Notes<>(storage, database, Notes.Kind.DECISIONS, Decision.parser());
  }

  /** The first losses of the entities in that range. */
  public List<Loss> losses(HashRange range, int most) {
    List<Loss> found = new ArrayList<>();
    losses.read(range, loss -> found.add(loss) && found.size() < most);
    return found;
  }

  /** Those that follow one in the list. */
  public List<Loss> lossesAfter(Loss last, long untilHash, int most) {
    List<Loss> found = new ArrayList<>();
    losses.readAfter(placeOf(last), untilHash, loss -> found.add(loss) && found.size() < most);
    return found;
  }

  /** Those that no operator has accepted yet. */
  public List<Loss> lossesOf(String entity) {
    return losses.of(entity);
  }

  /** Whether any entity has such. Only the shard's thread may ask. */
  public boolean hasLosses() {
    return !losses.isEmpty();
  }

  /** The tokens above that one which were meant for decisions. Not all were committed. */
  public List<Long> decisions(String entity, long above) {
    return decisions.of(entity).stream().map(Decision::getToken).filter(it -> it > above).toList();
  }

  /** It reads nothing for an update that is later than all decisions. */
  Optional<Decision> decisionOf(QueueEntry entry) {
    if (latestDecision == NOT_LOOKED_FOR) {
      latestDecision = 0;
      decisions.forEach(this::noteLatest);
    }
    return entry.token() > latestDecision
        ? Optional.empty()
        : decisions.find(Notes.Place.of(entry.entity(), entry.token()));
  }

  void add(Decision decision) {
    decisions.put(Notes.Place.of(decision.getEntity(), decision.getToken()), decision);
    noteLatest(decision);
  }

  void keepOnly(HashRange range) {
    losses.keepOnly(range);
    decisions.keepOnly(range);
  }

  /** It holds one page at a time. */
  Iterable<Loss> allLosses() {
    HashRange all = HashRange.newBuilder().setUntil(KeyHash.SPACE).build();
    return Pages.of(
        (last, most) ->
            last.map(it -> lossesAfter(it, KeyHash.SPACE, most))
                .orElseGet(() -> losses(all, most)));
  }

  /** Only {@link Fates} changes the list. */
  Notes<Loss> listedLosses() {
    return losses;
  }

  static Notes.Place placeOf(Loss loss) {
    return Notes.Place.of(loss.getEntity(), loss.getAfter(), loss.getAttempt());
  }

  private void noteLatest(Decision decision) {
    if (latestDecision != NOT_LOOKED_FOR) {
      latestDecision = Math.max(latestDecision, decision.getToken());
    }
  }
}
