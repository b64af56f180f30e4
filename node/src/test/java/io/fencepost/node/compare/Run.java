package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashBasedTable;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Table;
import com.google.common.collect.TreeMultimap;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.KeyHash;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Part;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Response;
import io.fencepost.protocol.Update;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** Shards under updates, deletions, elections and splits, all from one seed. */
final class Run {
  static final List<String> ENTITIES = entitiesOfWhichTwoShareAHash();
  private static final int LONGEST_MILLIS = 600_000;

  /** The tokens of each entity's acknowledged updates. */
  final SetMultimap<String, Long> saved = TreeMultimap.create();

  /** Of those, the ones with an event. */
  final SetMultimap<String, Long> savedEvents = TreeMultimap.create();

  /** By entity and token, the part as each update would leave it. Not all were saved. */
  final Table<String, Long, ByteString> parts = HashBasedTable.create();

  final Random random;
  final PaperShards shards;
  boolean busy = true;

  /** The part that each of those began from. */
  final Table<String, Long, ByteString> partsBefore = HashBasedTable.create();

  /** Whether most updates carry an event, whose value is their token, and some have no part. */
  boolean withEvents;

  /** Whether resyncs are told to replace rows that someone else has changed. */
  boolean replacesChanged;

  /** White space after each event's value. */
  int eventPadding;

  Run(int seed) {
    random = new Random(seed);
    shards = new PaperShards(random);
    until(() -> shards.database.rows.size() == ENTITIES.size());
  }

  Multiset<Standing> sweep(boolean restore) {
    Sweep sweep = new Sweep(this, restore);
    until(sweep::isDone);
    return sweep.found;
  }

  void drain() {
    busy = false;
    pass(3_000);
    shards.retryParked();
    until(shards::isDrained);
  }

  ByteString partOf(String entity) {
    List<Response> answers = new ArrayList<>();
    shards.send(request(entity).setRead(Read.getDefaultInstance()), answers::add);
    until(() -> !answers.isEmpty());
    assertThat(answers.get(0).hasRecord()).isTrue();
    return partOf(answers.get(0).getRecord().getPartsList());
  }

  private static ByteString partOf(List<Part> all) {
    return all.stream().map(Part::getValue).findAny().orElse(ByteString.EMPTY);
  }

  void pass(int millis) {
    for (int i = 0; i < millis; i++) {
      if (busy && random.nextInt(6) == 0) {
        update(ENTITIES.get(random.nextInt(ENTITIES.size())));
      }
      if (busy && random.nextInt(500) == 0) {
        shards.electOrSplit();
      }
      shards.passMillisecond();
    }
  }

  void until(BooleanSupplier done) {
    for (int millis = 0; !done.getAsBoolean(); millis += 10) {
      assertThat(millis).isLessThan(LONGEST_MILLIS);
      pass(10);
    }
  }

  /** A token that is none of the entity's chain. */
  long lapsedToken(String entity) {
    List<Response> answers = new ArrayList<>();
    shards.send(request(entity).setLock(Lock.newBuilder().setLeaseMs(100)), answers::add);
    until(() -> !answers.isEmpty());
    pass(500);
    return answers.get(0).getGranted().getToken();
  }

  void update(String entity) {
    ByteString value = random.nextInt(4) == 0 ? ByteString.EMPTY : json(random.nextInt(1_000));
    boolean hasEvent = withEvents && random.nextInt(4) > 0;
    update(entity, hasEvent && random.nextBoolean() ? null : value, hasEvent);
  }

  void update(String entity, @Nullable ByteString value, boolean hasEvent) {
    shards.send(
        request(entity).setLock(Lock.newBuilder().setLeaseMs(300).setWaitMs(100)),
        answer -> {
          if (answer.hasGranted()) {
            long token = answer.getGranted().getToken();
            ByteString before = partOf(answer.getGranted().getRecord().getPartsList());
            partsBefore.put(entity, token, before);
            parts.put(entity, token, value != null ? value : before);
            commit(entity, token, value, hasEvent);
          }
        });
  }

  void commit(String entity, long token, @Nullable ByteString value, boolean hasEvent) {
    Update.Builder update = Update.newBuilder();
    if (value != null) {
      update.addPartsBuilder().setDatabase(DATABASE).setValue(value);
    }
    if (hasEvent) {
      update
          .addEventsBuilder()
          .setDatabase(DATABASE)
          .setType("charge")
          .setValue(ByteString.copyFromUtf8(token + " ".repeat(eventPadding)));
    }
    shards.send(
        request(entity).setCommit(Commit.newBuilder().setToken(token).addUpdates(update)),
        outcome -> {
          if (outcome.hasSaved()) {
            saved.put(entity, token);
            if (hasEvent) {
              savedEvents.put(entity, token);
            }
          }
        });
  }

  static Request.Builder request(String entity) {
    return Request.newBuilder().setEntity(entity);
  }

  static ByteString json(int number) {
    return ByteString.copyFromUtf8(Integer.toString(number));
  }

  private static List<String> entitiesOfWhichTwoShareAHash() {
    List<String> entities = new ArrayList<>();
    IntStream.range(0, 38).forEach(number -> entities.add("patient/" + number));
    Map<Long, String> byHash = new HashMap<>();
    Random random = new Random(1);
    while (true) {
      String entity = "patient/" + random.nextLong();
      String twin = byHash.put(KeyHash.of(entity), entity);
      if (twin != null) {
        entities.addAll(List.of(entity, twin));
        return entities;
      }
    }
  }
}
