package io.fencepost.harness.raft;

import io.fencepost.harness.timeline.Timeline;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Goal;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The machines, faults and operator of a run of consensus, for commands that mean something. */
public final class Tenancy {
  /** What runs on the machines. */
  public interface Tenant {
    StateMachine open(Host host);

    void split(Host leader);

    /**
     * An override goes on from a log that has those entries beyond what is committed. Returns the
     * image of the state after them.
     */
    Object salvage(int shard, List<Entry> tail);
  }

  /** Ends a run in which an override loses committed entries. Nothing after it can be judged. */
  public static final class EntriesGivenUp extends RuntimeException {}

  private static final int REPLICAS = 3;
  private static final long LOOK_EVERY_MICROS = 100 * Timeline.MILLISECOND;

  public final Site site;

  private final Timeline timeline;
  private final Placement placement;
  private final Healing operator;
  private @Nullable Faults faults;

  public Tenancy(Timeline timeline, Tenant tenant) {
    this.timeline = timeline;
    site = new Site(timeline, Conditions.draw(timeline).impatient(timeline), tenant::open);
    for (int number = REPLICAS + timeline.oneOf(0, 1, 1, 2); number > 0; number--) {
      site.addMachine(Character.toString('A' + site.machines.size()));
    }
    placement = new TenantsPlacement(site, REPLICAS, tenant);
    operator = new Healing(site, placement);
    look();
  }

  public void found(Object image) {
    site.found(site.machines.subList(0, REPLICAS), image);
  }

  public void beginFaults(long gapMicros) {
    faults = new Faults(site, placement, REPLICAS, gapMicros);
  }

  public void endFaults() {
    if (faults != null) {
      faults.end();
    }
    site.shards.forEach(history -> history.goal = Goal.of(history.goal.voters()));
  }

  /** Those that are sent that shard's log. */
  public List<Machine> membersOf(int shard) {
    return site.historyOf(shard).configuration().members().named().stream()
        .map(site::machine)
        .toList();
  }

  private void look() {
    List.copyOf(site.shards).forEach(operator::overrideIfStuck);
    timeline.after(LOOK_EVERY_MICROS, this::look);
  }
}
