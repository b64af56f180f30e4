package io.fencepost.core.state;

import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/**
 * The updates that operators have given up for one database. The list of them is kept for as long
 * as the database is, in the table of parked chains, under the database's id with its top bit set.
 */
public final class GivenUp {
  private final Storage storage;
  private final int section;

  /** Those still in the queue. An entity's next rejection comes after its last has been trimmed. */
  private final Map<String, Long> undelivered;

  GivenUp(Storage storage, QueueImage image) {
    this.storage = storage;
    section = image.getDatabase().getId() | Integer.MIN_VALUE;
    undelivered = new HashMap<>(image.getTokenOnlyMap());
  }

  /** Workers may ask. */
  public boolean contains(String entity, long token) {
    return storage.get(Table.PARKED, Backlog.key(section, entity, token)) != null;
  }

  /** Workers may ask. */
  public Optional<GiveUp> find(String entity, long token) {
    return Optional.ofNullable(storage.get(Table.PARKED, Backlog.key(section, entity, token)))
        .map(stored -> Stored.parse(GiveUp.parser(), stored));
  }

  /** Workers may ask. */
  public boolean hasAnyOf(String entity) {
    return !of(entity).isEmpty();
  }

  List<GiveUp> of(String entity) {
    List<GiveUp> found = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        Backlog.key(section, entity, 0),
        Backlog.key(section, entity, Long.MAX_VALUE),
        (key, value) -> found.add(Stored.parse(GiveUp.parser(), value)));
    return found;
  }

  static Loss asLoss(GiveUp giveUp) {
    return Loss.newBuilder()
        .setEntity(giveUp.getEntity())
        .setCause(Loss.Cause.GIVEN_UP)
        .setAfter(giveUp.getToken() - 1)
        .setThrough(giveUp.getToken())
        .setUpdates(1)
        .setAtMs(giveUp.getAtMs())
        .setUnsure(giveUp.getUnsure())
        .build();
  }

  /** Those after that update, or from the first if the entity is empty. */
  public List<GiveUp> after(String entity, long token, int most) {
    List<GiveUp> found = new ArrayList<>();
    storage.scan(
        Table.PARKED,
        entity.isEmpty() ? Backlog.prefix(section) : Backlog.key(section, entity, token + 1),
        Backlog.prefix(section + 1),
        (key, value) -> {
          found.add(Stored.parse(GiveUp.parser(), value));
          return found.size() < most;
        });
    return found;
  }

  /** It holds one page at a time. */
  Iterable<GiveUp> all() {
    return Pages.of(
        (last, most) -> {
          GiveUp from = last.orElse(GiveUp.getDefaultInstance());
          return after(from.getEntity(), from.getToken(), most);
        });
  }

  /** Whether that entry of the queue is to be delivered without its data. It reads no disk. */
  public boolean isTokenOnly(QueueEntry entry) {
    // A rewind queues a given-up update with nothing but its token.
    return entry.keepsValue() && entry.events().isEmpty()
        || !undelivered.isEmpty() && undelivered.getOrDefault(entry.entity(), 0L) == entry.token();
  }

  /** It looks at the list only for the few updates that say what their row should hold. */
  public Write toWrite(QueueEntry entry) {
    Write write = isTokenOnly(entry) ? entry.toTokenOnlyWrite() : entry.toWrite();
    boolean speaksOfRow = entry.previous() > 0 && (entry.first() || entry.replaces() != null);
    return speaksOfRow && contains(entry.entity(), entry.previous())
        ? write.toBuilder().setAfterGiveUp(true).build()
        : write;
  }

  /** The first record of a decision stands. */
  void add(GiveUp giveUp) {
    if (!contains(giveUp.getEntity(), giveUp.getToken())) {
      storage.put(Table.PARKED, key(giveUp), giveUp.toByteArray());
    }
    undelivered.put(giveUp.getEntity(), giveUp.getToken());
  }

  /** Returns the record as it is afterwards. */
  Optional<GiveUp> doubt(String entity, long token) {
    Optional<GiveUp> unsure = find(entity, token).map(it -> it.toBuilder().setUnsure(true).build());
    unsure.ifPresent(it -> storage.put(Table.PARKED, key(it), it.toByteArray()));
    return unsure;
  }

  void trimmed(QueueEntry entry) {
    trimmed(entry.entity(), entry.token());
  }

  void trimmed(String entity, long token) {
    if (!undelivered.isEmpty()) {
      undelivered.remove(entity, token);
    }
  }

  void drop(Predicate<String> givenAway) {
    undelivered.keySet().removeIf(givenAway);
    for (GiveUp giveUp : all()) {
      if (givenAway.test(giveUp.getEntity())) {
        storage.delete(Table.PARKED, key(giveUp));
      }
    }
  }

  void addTo(QueueImage.Builder image) {
    image.putAllTokenOnly(undelivered);
  }

  byte[] key(GiveUp giveUp) {
    return Backlog.key(section, giveUp.getEntity(), giveUp.getToken());
  }
}
