package io.fencepost.node.compare;

import static io.fencepost.node.compare.PaperShards.DATABASE;
import static io.fencepost.node.compare.RepairTest.isListed;
import static io.fencepost.node.compare.Run.json;
import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.fencepost.protocol.ComparedEntity.Standing;
import io.fencepost.protocol.Decision;
import io.fencepost.protocol.HeldRow;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Loss;
import io.fencepost.protocol.ParkedChain.Reason;
import io.fencepost.protocol.ReconcileRequest;
import io.fencepost.protocol.ReconcileRequest.Step;
import io.fencepost.protocol.Write;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Every queue of up to four updates meets each kind of damage and each command. The database's
 * {@code write} adds to what it finds, and only its {@code restore} sets the state.
 */
class EveryQueueTest {
  private static final ByteString DECIDED = json(-7);

  enum Kind {
    PART,
    EVENT,
    BOTH,
    DELETION
  }

  enum Damage {
    BEHIND,
    EMPTIED,
    CHANGED_AND_BEHIND,
    AHEAD
  }

  enum Command {
    RESYNC,
    KEEP_PART,
    DECIDE
  }

  enum Mishap {
    NONE,
    WRITE_IS_LOST,
    LEADER_IS_DEPOSED
  }

  private record Update(Kind kind, long token, ByteString before, ByteString after) {}

  private static final class Entity {
    final String name;
    final List<Kind> kinds;
    final List<Update> queued = new ArrayList<>();
    ByteString part = ByteString.EMPTY;
    long grant;

    Entity(List<Kind> kinds) {
      this.kinds = kinds;
      name = kinds.toString();
    }
  }

  private final Run run = new Run(1);
  private final PaperDatabase database = run.shards.database;
  private final Map<Long, Update> updates = new HashMap<>();
  private final List<Entity> entities =
      IntStream.rangeClosed(1, 4)
          .mapToObj(length -> Collections.nCopies(length, List.of(Kind.values())))
          .flatMap(places -> Lists.cartesianProduct(places).stream())
          .map(Entity::new)
          .toList();

  static Stream<Arguments> scenes() {
    return Lists.<Object>cartesianProduct(
            List.of(List.of(Damage.values()), List.of(Command.values()), List.of(Mishap.values())))
        .stream()
        .filter(scene -> !scene.containsAll(List.of(Damage.AHEAD, Command.RESYNC)))
        .map(scene -> Arguments.of(scene.toArray()));
  }

  @ParameterizedTest
  @MethodSource("scenes")
  void eachEventRunsOnceOnItsRowAndTheRowEndsAsThePart(
      Damage damage, Command command, Mishap mishap) {
    damage(damage);
    for (int place = 0; place < 4; place++) {
      queueUpdatesAt(place);
    }
    database.history.clear();
    database.refusesUpdates = false;
    run.pass(2_000);

    database.beforeRestore = () -> strike(mishap);
    give(command);
    run.drain();

    List<Loss> losses = RepairTest.losses(run);
    entities.forEach(entity -> check(entity, command == Command.DECIDE, losses));
    assertThat(run.sweep(/* restore= */ false)).containsOnly(Standing.IN_STEP);
  }

  private void check(Entity entity, boolean isDecided, List<Loss> losses) {
    List<Long> parts = new ArrayList<>();
    for (Update update : entity.queued) {
      if (update.kind == Kind.EVENT || update.kind == Kind.BOTH) {
        assertThat(database.foundByEvents.get(update.token))
            .as("The rows that an event of %s found", entity.name)
            .containsExactly(isDecided ? DECIDED : update.after);
      }
      if (update.kind != Kind.EVENT && !isDecided) {
        parts.add(update.token);
      }
      assertThat(isListed(entity.name, update.token, losses))
          .as("Whether an update of %s is listed", entity.name)
          .isEqualTo(isDecided && update.kind != Kind.EVENT);
    }
    assertThat(database.history)
        .filteredOn(it -> it.getEntity().equals(entity.name))
        .filteredOn(it -> it.getKind() == Write.Kind.UPDATE && !it.getDecision())
        .extracting(Write::getToken)
        .as("The parts that were written for %s", entity.name)
        .isEqualTo(parts);
    assertThat(database.row(entity.name).getValue())
        .as("The row of %s", entity.name)
        .isEqualTo(isDecided ? DECIDED : entity.part);
  }

  private void damage(Damage damage) {
    run.drain();
    database.writing = this::add;
    deliverPartToEach();
    Map<String, HeldRow> backup = Map.copyOf(database.rows);
    deliverPartToEach();
    database.refusesUpdates = true;
    lock(entities, 1_000);
    run.pass(2_000);
    for (Entity entity : entities) {
      HeldRow.Builder row = requireNonNull(backup.get(entity.name)).toBuilder();
      HeldRow.Builder damaged =
          switch (damage) {
            case BEHIND -> row;
            case EMPTIED -> row.setToken(0).setValue(ByteString.EMPTY);
            case CHANGED_AND_BEHIND -> row.setValue(json(-1));
            case AHEAD -> row.setToken(entity.grant).setValue(json(-1));
          };
      database.rows.put(entity.name, damaged.build());
    }
  }

  private ByteString add(Write write, ByteString row) {
    Update update = updates.get(write.getToken());
    boolean setsState =
        write.getKind() == Write.Kind.RESTORE || write.getDecision() || write.getAlsoRestores();
    return update == null || setsState || write.getValue().isEmpty()
        ? write.getValue()
        : json(numberOf(row) + numberOf(update.after) - numberOf(update.before));
  }

  private void strike(Mishap mishap) {
    database.beforeRestore = () -> {};
    if (mishap == Mishap.WRITE_IS_LOST) {
      throw new IllegalStateException("It is down");
    } else if (mishap == Mishap.LEADER_IS_DEPOSED) {
      run.shards.electEverywhere();
    }
  }

  private void give(Command command) {
    if (command == Command.RESYNC) {
      assertThat(run.sweep(/* restore= */ true)).doesNotContain(Standing.LEFT);
      return;
    }
    if (command == Command.DECIDE) {
      lock(entities, 60_000);
      take(Step.PREPARE);
      entities.forEach(it -> run.commit(it.name, it.grant, DECIDED, false));
      awaitSaved(entities);
    }
    for (int tries = 0; tries < 2; tries++) {
      take(command == Command.DECIDE ? Step.FINISH : Step.KEEP_PART);
      run.pass(2_000);
    }
  }

  private void take(Step step) {
    ReconcileRequest.Builder request =
        ReconcileRequest.newBuilder()
            .setDatabase(DATABASE)
            .setStep(step)
            .addAllReasons(List.of(Reason.DATABASE_BEHIND, Reason.DATABASE_AHEAD));
    for (Entity entity : entities) {
      Decision.Builder shown = RepairTest.asShown(run, entity.name);
      request.addEntities(shown.setToken(entity.grant));
    }
    CompletableFuture<?> answer = run.shards.comparerFor(0).reconcile(request.build());
    run.until(answer::isDone);
  }

  private void deliverPartToEach() {
    lock(entities, 60_000);
    entities.forEach(it -> commit(it, Kind.PART));
    awaitSaved(entities);
    run.drain();
    run.pass(1_000);
  }

  private void queueUpdatesAt(int place) {
    List<Entity> some = entities.stream().filter(it -> it.kinds.size() > place).toList();
    lock(some, 60_000);
    some.forEach(it -> it.queued.add(commit(it, it.kinds.get(place))));
    awaitSaved(some);
  }

  private void lock(List<Entity> some, int leaseMillis) {
    for (Entity entity : some) {
      entity.grant = 0;
      run.shards.send(
          Run.request(entity.name).setLock(Lock.newBuilder().setLeaseMs(leaseMillis)),
          answer -> entity.grant = answer.getGranted().getToken());
    }
    run.until(() -> some.stream().allMatch(it -> it.grant > 0));
  }

  private Update commit(Entity entity, Kind kind) {
    ByteString after =
        switch (kind) {
          case PART, BOTH -> json(updates.size() + 1);
          case EVENT -> entity.part;
          case DELETION -> ByteString.EMPTY;
        };
    Update update = new Update(kind, entity.grant, entity.part, after);
    updates.put(entity.grant, update);
    entity.part = after;
    boolean hasEvent = kind == Kind.EVENT || kind == Kind.BOTH;
    run.commit(entity.name, entity.grant, kind == Kind.EVENT ? null : after, hasEvent);
    return update;
  }

  private void awaitSaved(List<Entity> some) {
    run.until(() -> some.stream().allMatch(it -> run.saved.containsEntry(it.name, it.grant)));
  }

  private static int numberOf(ByteString value) {
    return value.isEmpty() ? 0 : Integer.parseInt(value.toStringUtf8());
  }
}
