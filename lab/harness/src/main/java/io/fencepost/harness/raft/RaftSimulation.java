package io.fencepost.harness.raft;

import com.google.protobuf.ByteString;
import io.fencepost.harness.timeline.Timeline;

/** One seed's run of consensus alone: writes and confirmations in a storm, and then healing. */
public final class RaftSimulation {
  private final Site site;
  private final Timeline timeline;
  private final long pauseMicros;
  private long writes;
  private boolean over;

  private RaftSimulation(Site site, long pauseMicros) {
    this.site = site;
    this.pauseMicros = pauseMicros;
    timeline = site.timeline;
  }

  /** Throws if a {@link Promise} is broken, or if a replica stops itself. */
  public static void run(Timeline timeline) {
    Conditions usual = Conditions.draw(timeline).impatient(timeline);
    Conditions conditions = timeline.chance(0.02) ? usual.slowed(timeline) : usual;
    int replicas = timeline.oneOf(3, 3, 5);
    long stormMicros = timeline.between(2 * Timeline.SECOND, 8 * Timeline.SECOND);
    timeline.tell(conditions::toString);
    Site site = new Site(timeline, conditions, host -> StateMachine.NONE);
    for (int number = replicas + timeline.oneOf(0, 1, 1, 2); number > 0; number--) {
      site.addMachine(Character.toString('A' + site.machines.size()));
    }
    site.found(site.machines.subList(0, replicas), StateMachine.NONE.image());
    Placement placement = new Placement(site, replicas);
    Faults faults = new Faults(site, placement, replicas, stormMicros / timeline.oneOf(10, 30, 80));
    RaftSimulation clients = new RaftSimulation(site, stormMicros / timeline.oneOf(20, 100, 200));
    clients.callLater();
    timeline.runFor(stormMicros);
    faults.end();
    clients.over = true;
    new Healing(site, placement).run();
    // Rot may lie unnoticed until the next start, and then rightly calls for an operator.
    if (!site.mayRot && timeline.chance(0.25)) {
      new Bereavement(site).run();
      new Healing(site, placement).run();
    }
  }

  /** Everyone who believes that it leads is called, deposed leaders too. */
  private void callLater() {
    timeline.after(
        timeline.between(0, 2 * pauseMicros),
        () -> {
          if (!over) {
            for (Host host : site.hostsOf(timeline.pick(site.shards))) {
              if (host.ledTerm() > 0) {
                host.now(() -> call(host));
              }
            }
            callLater();
          }
        });
  }

  private void call(Host host) {
    for (int count = timeline.oneOf(0, 1, 1, 1, 4); count > 0; count--) {
      String padding = " ".repeat(timeline.chance(0.03) ? 600 : 0);
      host.replica.propose(host.ledTerm(), ByteString.copyFromUtf8(++writes + padding));
    }
    if (timeline.chance(0.7)) {
      host.confirm(host.ledTerm(), () -> {});
    }
  }
}
