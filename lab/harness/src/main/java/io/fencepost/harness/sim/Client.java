package io.fencepost.harness.sim;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Await;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Commit;
import io.fencepost.protocol.EntityRecord;
import io.fencepost.protocol.Event;
import io.fencepost.protocol.Failure;
import io.fencepost.protocol.Granted;
import io.fencepost.protocol.Lock;
import io.fencepost.protocol.Patch;
import io.fencepost.protocol.Read;
import io.fencepost.protocol.Release;
import io.fencepost.protocol.Renew;
import io.fencepost.protocol.Request;
import io.fencepost.protocol.Update;
import io.fencepost.protocol.WriteId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** An application that does one thing after another, and is sometimes slow, rude or confused. */
final class Client {
  private static final long PATIENCE_MICROS = 250 * World.MILLISECOND;

  private final int number;
  private final Cluster cluster;
  private final Scenario scenario;
  private final boolean worksAhead;
  private final boolean hasEvents;
  private final World world;
  private final Network network;
  private final Map<String, EntityRecord> lastSeen = new HashMap<>();
  private long patches;
  private boolean stopping;
  private boolean busy;

  Client(int number, Cluster cluster, Scenario scenario, Simulation.Mode mode) {
    worksAhead = mode.ahead();
    hasEvents = mode.events();
    this.number = number;
    this.cluster = cluster;
    this.scenario = scenario;
    world = cluster.world;
    network = new Network("client-" + number, cluster, scenario.mishaps());
    rest();
  }

  /** It still finds out how its last write ended. */
  void stop() {
    stopping = true;
    network.calm();
  }

  boolean isBusy() {
    return busy;
  }

  /** Clients tend to wake at the same moments, which makes crowds. */
  private void rest() {
    busy = false;
    long pauseMicros = scenario.pauseMicros();
    long untilCrowd = 2 * pauseMicros - world.nowMicros() % (2 * pauseMicros);
    long micros = world.chance(0.5) ? untilCrowd : world.anyMagnitude(10, 4 * pauseMicros);
    world.after(micros, this::begin);
  }

  private void begin() {
    if (stopping) {
      return;
    }
    busy = true;
    String entity =
        world.chance(0.3) ? scenario.entities().get(0) : world.pick(scenario.entities());
    if (world.chance(0.15)) {
      read(entity);
    } else if (world.chance(scenario.patchShare())) {
      write(about(entity).setPatch(patch(entity)));
    } else {
      lock(entity);
    }
    if (world.chance(0.02)) {
      world.after(world.delay(World.MILLISECOND), network::hangUp);
    }
  }

  private void read(String entity) {
    network.ask(
        about(entity).setRead(Read.getDefaultInstance()),
        PATIENCE_MICROS,
        response -> {
          lastSeen.put(entity, response.getRecord());
          rest();
        });
  }

  private void lock(String entity) {
    Lock.Builder lock =
        Lock.newBuilder()
            .setLeaseMs(world.oneOf(10, 30, 30, 100))
            .setWaitMs(waitMillis())
            .setCallers(world.oneOf(0, 0, 1, 5))
            .setAhead(worksAhead && world.chance(0.8));
    if (worksAhead) {
      lock.setClient(number % 3);
    }
    if (hasEvents && world.chance(0.25)) {
      lock.addAllWaitFor(someDatabases());
    }
    Runnable cancel =
        network.ask(
            about(entity).setLock(lock),
            PATIENCE_MICROS + lock.getWaitMs() * World.MILLISECOND,
            response -> {
              if (response.hasGranted()) {
                lastSeen.put(entity, response.getGranted().getRecord());
                hold(entity, response.getGranted());
              } else {
                rest();
              }
            });
    if (world.chance(0.05)) {
      world.after(world.delay(World.MILLISECOND), cancel);
    }
  }

  /** A stalled holder commits around the end of its lease, or long after. */
  private void hold(String entity, Granted grant) {
    long leaseMicros = grant.getLeaseMs() * World.MILLISECOND;
    if (world.chance(0.03)) {
      rest();
    } else if (world.chance(0.05)) {
      Release.Builder release = Release.newBuilder().setToken(grant.getToken());
      network.ask(about(entity).setRelease(release), PATIENCE_MICROS, response -> rest());
    } else if (world.chance(0.05)) {
      renew(entity, grant, world.oneOf(1, 2, 6));
    } else {
      long thinkMicros =
          world.chance(0.08)
              ? world.anyMagnitude(leaseMicros / 2, 4 * leaseMicros)
              : world.delay(300);
      world.after(thinkMicros, () -> commit(entity, grant));
    }
  }

  private void renew(String entity, Granted grant, int times) {
    if (times == 0) {
      commit(entity, grant);
      return;
    }
    Request.Builder renew = about(entity).setRenew(Renew.newBuilder().setToken(grant.getToken()));
    world.after(
        grant.getLeaseMs() * World.MILLISECOND / 2,
        () -> network.ask(renew, PATIENCE_MICROS, response -> renew(entity, grant, times - 1)));
  }

  private void commit(String entity, Granted grant) {
    Commit.Builder commit = Commit.newBuilder().setToken(grant.getToken());
    for (long left = world.between(1, Math.min(grant.getTokens(), 4)); left > 0; left--) {
      Update.Builder update = commit.addUpdatesBuilder().addAllEvents(someEvents());
      for (String database : databasesBeside(update.getEventsList())) {
        ByteString value = Values.part(world.between(0, 1_000_000), scenario.paddingBytes());
        update
            .addPartsBuilder()
            .setDatabase(database)
            .setValue(world.chance(0.05) ? ByteString.EMPTY : value);
      }
    }
    write(about(entity).setCommit(commit));
    if (world.chance(0.05)) {
      // Neither may free the lock if the commit gets there first.
      long token = grant.getToken();
      network.sendStray(
          world.chance(0.5)
              ? about(entity).setRelease(Release.newBuilder().setToken(token))
              : about(entity).setRenew(Renew.newBuilder().setToken(token)),
          world.delay(500));
    }
  }

  private Patch.Builder patch(String entity) {
    EntityRecord seen = lastSeen.getOrDefault(entity, EntityRecord.getDefaultInstance());
    Map<String, ByteString> parts = EntityHistory.byDatabase(seen.getPartsList());
    Patch.Builder patch =
        Patch.newBuilder().setWaitMs(waitMillis()).setReturnParts(world.chance(0.3));
    patch.addAllEvents(someEvents());
    for (String database : databasesBeside(patch.getEventsList())) {
      long count = Values.countOf(parts.getOrDefault(database, ByteString.EMPTY));
      long by = world.between(1, 9);
      ByteString value = world.chance(0.05) ? Values.incrementIf(count, by) : Values.increment(by);
      patch.addPartsBuilder().setDatabase(database).setValue(value);
    }
    if (world.chance(0.1)) {
      patch.setIfVersion(seen.getVersion());
    }
    patches++;
    return world.chance(0.3)
        ? patch.setIdempotencyKey(number + "/" + patches)
        : patch.setWriteId(
            WriteId.newBuilder()
                .setBornMs(cluster.ownerOf(entity).truth.logMillis())
                .setClient(number)
                .setSequence(patches));
  }

  /** Sends the same write again until its outcome is settled, or can no longer be learnt. */
  private void write(Request.Builder write) {
    network.ask(
        write,
        world.chance(0.05) ? World.MILLISECOND : PATIENCE_MICROS,
        response -> {
          Failure failure = response.getFailure();
          if (response.hasSaved() || failure.getSettled() || failure.getCode() == Code.TOO_OLD) {
            haunt(write, response.hasSaved());
            if (hasEvents && response.hasSaved() && world.chance(0.2)) {
              await(write.getEntity(), response.getSaved().getVersion());
            } else {
              rest();
            }
          } else {
            world.after(world.anyMagnitude(1_000, 100_000), () -> write(write));
          }
        });
  }

  private void await(String entity, long version) {
    Await.Builder await =
        Await.newBuilder()
            .setVersion(version)
            .addAllWaitFor(someDatabases())
            .setWaitMs(waitMillis());
    network.ask(
        about(entity).setAwait(await),
        PATIENCE_MICROS + await.getWaitMs() * World.MILLISECOND,
        response -> {
          if (world.chance(0.3)) {
            await(entity, version);
          } else {
            rest();
          }
        });
  }

  /** Now and then a finished write comes back, even with other content. */
  private void haunt(Request.Builder write, boolean saved) {
    if (stopping || !world.chance(0.1)) {
      return;
    }
    if (saved && write.hasCommit() && world.chance(0.2)) {
      Update.Builder update = write.getCommitBuilder().getUpdatesBuilder(0);
      if (update.getEventsCount() > 0) {
        update.getEventsBuilder(0).setValue(Values.part(-1, 0));
      } else {
        update.getPartsBuilder(0).setValue(Values.part(-1, 0));
      }
    } else if (saved && write.getPatch().hasWriteId() && world.chance(0.2)) {
      if (write.getPatch().getEventsCount() > 0) {
        write.getPatchBuilder().getEventsBuilder(0).setType("other");
      } else {
        write.getPatchBuilder().getPartsBuilder(0).setValue(Values.increment(100));
      }
    }
    long micros = world.chance(0.5) ? world.between(0, 8 * World.SECOND) : world.delay(50_000);
    network.sendStray(write, micros);
  }

  private int waitMillis() {
    return world.oneOf(0, 5, 100, 500, 500, 500);
  }

  private List<Event> someEvents() {
    List<Event> events = new ArrayList<>();
    while (hasEvents && world.chance(0.55)) {
      events.add(
          Event.newBuilder()
              .setDatabase(world.pick(scenario.databases()))
              .setType(world.pick(List.of("order", "charge")))
              .setValue(Values.part(world.between(0, 1_000_000), 0))
              .build());
    }
    return events;
  }

  private List<String> databasesBeside(List<Event> events) {
    return !events.isEmpty() && world.chance(0.4) ? List.of() : someDatabases();
  }

  private List<String> someDatabases() {
    List<String> some = scenario.databases().stream().filter(any -> world.chance(0.6)).toList();
    return some.isEmpty() ? List.of(world.pick(scenario.databases())) : some;
  }

  private static Request.Builder about(String entity) {
    return Request.newBuilder().setEntity(entity);
  }
}
