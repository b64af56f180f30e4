package io.fencepost.harness.sim;

import io.fencepost.harness.raft.RaftSighting;
import io.fencepost.harness.raft.RaftSimulation;
import io.fencepost.harness.raft.Tenancy;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** One seed's run: clients in a storm of faults, and then recovery. */
public final class Simulation {
  /**
   * A locked row is parked only after ten seconds, which makes such a run several times as long.
   */
  private static final int SEEDS_FOR_ONE_CLERK = 8;

  /** Whose production code runs. */
  public enum Subject {
    /** The core, on a model of the replicated log. */
    CORE(""),

    /** Consensus, the restart guard and the node's log, with commands that mean nothing. */
    RAFT(" --subject raft"),

    /** The core on that consensus and log. */
    BOTH(" --subject both");

    private final String option;

    Subject(String option) {
      this.option = option;
    }
  }

  /**
   * What a run has besides its faults. A seed gives another run for each.
   *
   * @param growing whether shards also split and their replicas move
   * @param ahead whether most callers offer to work ahead
   * @param events whether many updates carry events, and many callers wait for delivery
   */
  public record Mode(Subject subject, boolean growing, boolean ahead, boolean events) {
    static final Mode BOTH = new Mode(Subject.BOTH, false, true);
    public static final Mode RAFT = new Mode(Subject.RAFT, false, true);
    static final Mode LOCK_FIRST = new Mode(false, false);
    static final Mode LOCK_FIRST_AND_GROWING = new Mode(true, false);

    public Mode(Subject subject, boolean growing, boolean ahead) {
      this(subject, growing, ahead, false);
    }

    public Mode(boolean growing, boolean ahead) {
      this(Subject.CORE, growing, ahead);
    }

    /** What such runs count. */
    public List<Enum<?>> sightings() {
      List<Enum<?>> all = new ArrayList<>();
      if (subject != Subject.RAFT) {
        all.addAll(List.of(Sighting.values()));
      }
      if (subject != Subject.CORE) {
        all.addAll(List.of(RaftSighting.values()));
      }
      return all;
    }

    String options() {
      return subject.option
          + (growing ? " --grow" : "")
          + (ahead ? "" : " --lock-first")
          + (events ? " --events" : "");
    }
  }

  private Simulation() {}

  /**
   * Throws if a rule is broken, or if the core stops itself. The same seed always gives the same
   * run.
   *
   * @param trace takes the story, line by line
   */
  public static Tally run(long seed, Mode mode, @Nullable Consumer<String> trace) {
    return run(seed, mode, trace, (cluster, scenario) -> {});
  }

  /** The same, with further events, which {@code more} schedules before the storm begins. */
  static Tally run(
      long seed, Mode mode, @Nullable Consumer<String> trace, BiConsumer<Cluster, Scenario> more) {
    World world = new World(seed, trace);
    if (mode.subject() == Subject.RAFT) {
      RaftSimulation.run(world);
      return world.tally;
    }
    Scenario scenario = Scenario.draw(world);
    world.tell(scenario::toString);
    Cluster cluster =
        new Cluster(
            world,
            mode.subject() == Subject.BOTH,
            scenario.settings(),
            scenario.databases(),
            clockSpeed(world),
            clockSpeed(world),
            clockSpeed(world));
    List<Storm> storms = new ArrayList<>(List.of(new Storm(cluster.groups.get(0), scenario)));
    cluster.whenFounded = child -> storms.add(new Storm(child, scenario));
    Optional<Growth> growth =
        mode.growing() ? Optional.of(new Growth(cluster, scenario)) : Optional.empty();
    List<Client> clients =
        IntStream.rangeClosed(1, scenario.clients())
            .mapToObj(number -> new Client(number, cluster, scenario, mode))
            .toList();
    if (seed % SEEDS_FOR_ONE_CLERK == 2) {
      new Clerk(cluster, scenario);
    }
    more.accept(cluster, scenario);
    try {
      world.runFor(scenario.stormMicros());
      growth.ifPresent(Growth::end);
      storms.forEach(Storm::end);
      cluster.whenFounded = child -> {};
      clients.forEach(Client::stop);
      new Recovery(cluster).run(clients);
    } catch (Tenancy.EntriesGivenUp end) {
      world.saw(Sighting.REAL_ENTRIES_GIVEN_UP);
    }
    return world.tally;
  }

  private static double clockSpeed(World world) {
    return world.oneOf(50, 99, 100, 101, 200) / 100.0;
  }
}
