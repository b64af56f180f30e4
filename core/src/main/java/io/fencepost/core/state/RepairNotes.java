package io.fencepost.core.state;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.primitives.Bytes;
import com.google.common.primitives.Longs;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueControl;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * What the repairs of one database note before they act, so that it is known even if they are cut
 * short: the updates that they go past, and the tokens that stand for decisions. Workers may read.
 *
 * <p>The notes lie in the table of parked chains, in the section that {@link GivenUp} would give a
 * database with the id 0. They are in the order of their entities' hashes, so that a place in the
 * list means the same after a split, and a split reads none of them.
 */
public final class RepairNotes {
  private static final byte LOSSES = 1;
  private static final byte DECISIONS = 2;
  private static final long NOT_LOOKED_FOR = -1;
  private static final byte[] END_OF_ENTITY = {(byte) 0xFF};

  private final Storage storage;
  private final int database;

  /** No decision has a higher token. Only the shard's thread uses it, and finds it when needed. */
  private long latestDecision = NOT_LOOKED_FOR;

  RepairNotes(Storage storage, int database) {
    this.storage = storage;
    this.database = database;
  }

  /** The first losses of the entities in that range. */
  public List<Loss> losses(HashRange range, int most) {
    return losses(prefix(LOSSES, range.getFrom()), range.getUntil(), most);
  }

  /** Those that follow one in the list. */
  public List<Loss> lossesAfter(Loss last, long untilHash, int most) {
    return losses(Bytes.concat(key(last), new byte[1]), untilHash, most);
  }

  /** The first of the entity's losses that passes the test. */
  public Optional<Loss> lossOf(String entity, Predicate<Loss> test) {
    List<Loss> found = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        key(LOSSES, entity, 0),
        key(LOSSES, entity, Long.MAX_VALUE),
        (key, value) -> {
          Optional.of(Stored.parse(Loss.parser(), value)).filter(test).ifPresent(found::add);
          return found.isEmpty();
        });
    return found.stream().findFirst();
  }

  /** The tokens above that one which were meant for decisions. Not all were committed. */
  public List<Long> decisions(String entity, long above) {
    List<Long> tokens = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        key(DECISIONS, entity, above + 1),
        key(DECISIONS, entity, Long.MAX_VALUE),
        (key, value) -> tokens.add(Stored.parse(Decision.parser(), value).getToken()));
    return tokens;
  }

  /** It reads nothing for an update that is later than all decisions. */
  boolean isDecision(QueueEntry entry) {
    if (latestDecision == NOT_LOOKED_FOR) {
      latestDecision = 0;
      storage.scan(
          Table.PARKED,
          prefix(DECISIONS, 0),
          prefix(DECISIONS, KeyHash.SPACE),
          (key, value) -> {
            noteLatest(Stored.parse(Decision.parser(), value));
            return true;
          });
    }
    return entry.token() <= latestDecision
        && storage.get(Table.PARKED, key(DECISIONS, entry.entity(), entry.token())) != null;
  }

  void replay(QueueControl control) {
    for (Loss loss : control.getLossesList()) {
      storage.put(Table.PARKED, key(loss), loss.toByteArray());
    }
    for (Loss loss : control.getForgottenLossesList()) {
      storage.delete(Table.PARKED, key(loss));
    }
    for (Decision decision : control.getDecisionsList()) {
      byte[] key = key(DECISIONS, decision.getEntity(), decision.getToken());
      storage.put(Table.PARKED, key, decision.toByteArray());
      noteLatest(decision);
    }
  }

  void replay(GiveUp giveUp) {
    if (giveUp.getNotesLoss()) {
      Loss loss =
          Loss.newBuilder()
              .setEntity(giveUp.getEntity())
              .setCause(Loss.Cause.GIVEN_UP)
              .setAfter(giveUp.getToken() - 1)
              .setThrough(giveUp.getToken())
              .setUpdates(1)
              .setAtMs(giveUp.getAtMs())
              .build();
      storage.put(Table.PARKED, key(loss), loss.toByteArray());
    }
  }

  void keepOnly(HashRange range) {
    drop(0, range.getFrom());
    drop(range.getUntil(), KeyHash.SPACE);
  }

  void clear() {
    drop(0, KeyHash.SPACE);
  }

  private void noteLatest(Decision decision) {
    if (latestDecision != NOT_LOOKED_FOR) {
      latestDecision = Math.max(latestDecision, decision.getToken());
    }
  }

  private void drop(long fromHash, long untilHash) {
    if (fromHash < untilHash) {
      storage.deleteRange(Table.PARKED, prefix(LOSSES, fromHash), prefix(LOSSES, untilHash));
      storage.deleteRange(Table.PARKED, prefix(DECISIONS, fromHash), prefix(DECISIONS, untilHash));
    }
  }

  private List<Loss> losses(byte[] from, long untilHash, int most) {
    List<Loss> found = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        from,
        prefix(LOSSES, untilHash),
        (key, value) -> found.add(Stored.parse(Loss.parser(), value)) && found.size() < most);
    return found;
  }

  private byte[] key(Loss loss) {
    return Bytes.concat(
        key(LOSSES, loss.getEntity(), loss.getAfter()), Longs.toByteArray(loss.getAttempt()));
  }

  private byte[] key(byte kind, String entity, long token) {
    return Bytes.concat(
        prefix(kind, KeyHash.of(entity)),
        entity.getBytes(UTF_8),
        END_OF_ENTITY,
        Longs.toByteArray(token));
  }

  private byte[] prefix(byte kind, long hash) {
    return ByteBuffer.allocate(2 * Integer.BYTES + 1 + Long.BYTES)
        .putInt(Integer.MIN_VALUE)
        .putInt(database)
        .put(kind)
        .putLong(hash)
        .array();
  }
}
