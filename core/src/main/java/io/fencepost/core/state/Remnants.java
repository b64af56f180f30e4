package io.fencepost.core.state;

import static java.util.stream.Collectors.toSet;

import com.google.protobuf.ByteString;
import io.fencepost.core.port.Storage;
import io.fencepost.core.port.Storage.Table;
import io.fencepost.protocol.Blanking;
import io.fencepost.protocol.GiveUp;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Receipt;
import io.fencepost.protocol.Rewind;
import io.fencepost.protocol.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;

/**
 * What one replica's state still holds of entities whose parts have been deleted. A shard may hold
 * that of another's entities too, since a split. It is made on the shard's thread, and a worker may
 * then {@link #search}.
 */
public final class Remnants {
  private static final int MOST_BLANKED_AT_ONCE = 200;

  /**
   * While this stays the same, replay brings no value of the entities back.
   *
   * @param versions of those that the shard owns
   */
  public record Standing(Map<String, Long> versions, List<Rewind> rewinds) {}

  /**
   * @param waits none if the state holds no value
   * @param blanking for a leader to log
   * @param bornFromMillis spares the next search the receipts that this one has passed
   */
  public record Found(List<String> waits, Blanking blanking, long bornFromMillis) {
    public static Found nothingYet(String wait) {
      return new Found(List.of(wait), Blanking.getDefaultInstance(), 0);
    }
  }

  private final ShardState state;
  private final Map<String, Long> deletedAt;
  private final List<ApplyQueue> queues;
  private final long[] keyPeriods;
  private final Standing standing;
  private final List<String> inLines = new ArrayList<>();

  /**
   * @param deletedAt for each entity, the version at which it has no parts
   */
  public Remnants(ShardState state, Map<String, Long> deletedAt) {
    this.state = state;
    this.deletedAt = deletedAt;
    queues = state.queues().all();
    keyPeriods = state.receipts().keptPeriods().toArray();
    Map<String, Long> versions = new HashMap<>();
    for (String entity : deletedAt.keySet()) {
      if (KeyHash.contains(state.range(), KeyHash.of(entity))) {
        versions.put(entity, state.records().versionOf(entity));
      }
    }
    standing = new Standing(versions, queues.stream().map(it -> it.rewinds().latest()).toList());
    for (ApplyQueue queue : queues) {
      queue.line().between(0, queue.line().end()).stream()
          .filter(entry -> deletedAt.containsKey(entry.entity()))
          .forEach(entry -> inLines.add(queued(queue, entry.entity())));
      if (queue.rewinds().isUnderWay()) {
        inLines.add("%s is being rewound".formatted(queue.database().getName()));
      }
    }
  }

  public Standing standing() {
    return standing;
  }

  /** It reads the disk. An entry only moves from a line to a backlog, so none is missed. */
  public Found search(long bornFromMillis) {
    for (Map.Entry<String, Long> own : standing.versions().entrySet()) {
      if (!own.getValue().equals(deletedAt.get(own.getKey())) || hasValue(own.getKey())) {
        return Found.nothingYet(
            "the deletion of %s has yet to be replayed".formatted(own.getKey()));
      }
    }
    List<String> waits = new ArrayList<>(inLines);
    Blanking.Builder blanking = Blanking.newBuilder();
    for (String entity : deletedAt.keySet()) {
      queues.forEach(queue -> searchQueue(queue, entity, waits, blanking));
      searchKeys(entity, blanking);
    }
    if (blanking.getReceiptsCount() + blanking.getGivenUpCount() > 0) {
      waits.add("receipts and the notes of given-up updates are being blanked");
    }
    OptionalLong born = firstWriteId(bornFromMillis);
    if (born.isPresent()) {
      waits.add("the receipts of recent patches have yet to expire (receipt_millis)");
    }
    return new Found(waits, blanking.build(), born.orElse(Long.MAX_VALUE - 1));
  }

  /** A repeat has not been shown those parts since their deletion, so no answer changes. */
  static void replay(Blanking blanking, Storage storage) {
    for (ByteString key : blanking.getReceiptsList()) {
      byte[] row = storage.get(Table.RECEIPTS, key.toByteArray());
      if (row != null) {
        Receipt receipt = Stored.parse(Receipt.parser(), row);
        Saved blank = Receipts.withoutParts(receipt.getSaved(), Remnants::hasValue);
        storage.put(
            Table.RECEIPTS,
            key.toByteArray(),
            receipt.toBuilder().setSaved(blank).build().toByteArray());
      }
    }
    for (ByteString key : blanking.getGivenUpList()) {
      byte[] row = storage.get(Table.PARKED, key.toByteArray());
      if (row != null) {
        GiveUp blank = Stored.parse(GiveUp.parser(), row).toBuilder().clearMessage().build();
        storage.put(Table.PARKED, key.toByteArray(), blank.toByteArray());
      }
    }
  }

  private boolean hasValue(String entity) {
    return RecordDraft.bytesOf(state.records().read(entity).getPartsList()) > 0;
  }

  private static boolean hasValue(Part part) {
    return !part.getValue().isEmpty();
  }

  private static void searchQueue(
      ApplyQueue queue, String entity, List<String> waits, Blanking.Builder blanking) {
    if (queue.backlog().isParked(entity)) {
      waits.add(
          "%s is parked for %2$s. See `fencepost database parked %2$s`"
              .formatted(entity, queue.database().getName()));
    } else if (!queue.backlog().readChain(entity, 0, entry -> false)) {
      waits.add(queued(queue, entity));
    }
    for (GiveUp giveUp : queue.givenUp().of(entity)) {
      if (!giveUp.getMessage().isEmpty() && blanking.getGivenUpCount() < MOST_BLANKED_AT_ONCE) {
        blanking.addGivenUp(ByteString.copyFrom(queue.givenUp().key(giveUp)));
      }
    }
  }

  private static String queued(ApplyQueue queue, String entity) {
    return "%s has yet to take the queued updates of %s"
        .formatted(queue.database().getName(), entity);
  }

  private void searchKeys(String entity, Blanking.Builder blanking) {
    state
        .receipts()
        .scanKeysOf(
            entity,
            keyPeriods,
            (key, row) -> {
              if (blanking.getReceiptsCount() < MOST_BLANKED_AT_ONCE
                  && holdsValues(Stored.parse(Receipt.parser(), row), entity)) {
                blanking.addReceipts(ByteString.copyFrom(key));
              }
              return blanking.getReceiptsCount() < MOST_BLANKED_AT_ONCE;
            });
  }

  /** These know their entity only by a hash that another may share, so they are left to expire. */
  private OptionalLong firstWriteId(long bornFromMillis) {
    Set<Integer> hashes =
        deletedAt.keySet().stream().map(it -> (int) KeyHash.of(it)).collect(toSet());
    return state
        .receipts()
        .firstBirth(
            bornFromMillis,
            receipt ->
                hashes.contains(receipt.getEntityHash())
                    && deletedAt.keySet().stream().anyMatch(it -> holdsValues(receipt, it)));
  }

  private boolean holdsValues(Receipt receipt, String entity) {
    return receipt.getEntityHash() == (int) KeyHash.of(entity)
        && receipt.getSaved().getVersion() <= deletedAt.getOrDefault(entity, 0L)
        && receipt.getSaved().getPartsList().stream().anyMatch(Remnants::hasValue);
  }
}
