package io.fencepost.harness.sim;

import io.fencepost.protocol.QueueControl;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Overlapping faults, at random, until it is told to end. */
final class Storm {
  private final Group group;
  private final Scenario scenario;
  private final World world;
  private final LogFaults logFaults;
  private final List<Runnable> faults = new ArrayList<>();
  private boolean over;

  Storm(Group group, Scenario scenario) {
    this.group = group;
    this.scenario = scenario;
    world = group.world;
    logFaults = group.log.faults(this, group);
    List<Runnable> all = new ArrayList<>(logFaults.kinds());
    all.addAll(
        List.of(
            this::sickenDatabase,
            this::sickenDatabase,
            this::makePicky,
            this::tamper,
            this::meddle));
    for (Runnable fault : all) {
      faults.addAll(Collections.nCopies(world.oneOf(0, 0, 1, 1, 3), fault));
    }
    faults.add(logFaults::snapshot);
    logFaults.begin(scenario.mishaps());
    world.setLateness(scenario.mishaps());
    strikeLater();
  }

  /** Faults of nodes and of the log end by themselves. Those of databases are left as they are. */
  void end() {
    over = true;
    world.setLateness(0);
    logFaults.end();
  }

  private void strikeLater() {
    world.after(
        world.between(0, 2 * scenario.faultGapMicros()),
        () -> {
          if (!over) {
            group.nodes.forEach(group.replicas::checkedReport);
            world.pick(faults).run();
            strikeLater();
          }
        });
  }

  void leapClock() {
    anyNode().advanceClock(world.anyMagnitude(10 * World.MILLISECOND, 20 * World.SECOND));
  }

  private void sickenDatabase() {
    DatabaseModel database = world.pick(group.cluster.databases);
    database.become(world.pick(List.of(DatabaseModel.Health.values())));
    unlessOverAfter(2 * aWhile(), () -> database.become(DatabaseModel.Health.UP));
  }

  private void makePicky() {
    DatabaseModel database = world.pick(group.cluster.databases);
    database.setPicky(true);
    repairLater(database);
  }

  private void tamper() {
    DatabaseModel database = world.pick(group.cluster.databases);
    if (world.chance(0.5)) {
      database.goBackInTime();
    } else {
      database.takeStrangersWrite(world.pick(scenario.entities()));
    }
    repairLater(database);
  }

  private void repairLater(DatabaseModel database) {
    unlessOverAfter(
        2 * aWhile(),
        () -> {
          database.repair();
          group.control(anyNode(), controlOf(database).setRetryParked(true));
        });
  }

  private void meddle() {
    QueueControl.Builder control = controlOf(world.pick(group.cluster.databases));
    switch (world.oneOf(0, 1, 2)) {
      case 0 -> control.setPaused(world.chance(0.5));
      case 1 -> control.setCatchUpCap(world.oneOf(0, 5, 100));
      default -> control.setRetryParked(true);
    }
    group.control(anyNode(), control);
  }

  private void unlessOverAfter(long micros, Runnable action) {
    world.after(
        micros,
        () -> {
          if (!over) {
            action.run();
          }
        });
  }

  /** Most often the leader. */
  Node anyNode() {
    Node leader = group.log.leader();
    return leader != null && world.chance(0.6) ? leader : world.pick(group.nodes);
  }

  long gapMicros() {
    return scenario.faultGapMicros();
  }

  long aWhile() {
    return world.anyMagnitude(5 * World.MILLISECOND, 1_500 * World.MILLISECOND);
  }

  private static QueueControl.Builder controlOf(DatabaseModel database) {
    return QueueControl.newBuilder().setDatabase(database.name());
  }
}
