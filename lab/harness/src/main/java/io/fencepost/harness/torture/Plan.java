package io.fencepost.harness.torture;

import io.fencepost.harness.cluster.Roster;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Everything that a seed decides about the faults. A longer plan begins with the shorter one.
 *
 * @param clockSpeedPercent how fast each node's monotonic clock runs, at least until all have
 *     caught up
 * @param reforms what the operator does meanwhile, for as far as the time suffices
 */
record Plan(List<Step> steps, Map<String, Integer> clockSpeedPercent, List<Reform> reforms) {
  static final List<String> NODES = List.of("node-1", "node-2", "node-3");
  static final List<String> CLIENTS = List.of("client-1", "client-2");

  private static final List<Integer> CLOCK_SPEEDS = List.of(100, 100, 100, 50, 80, 125, 200);
  private static final List<Mischief> BY_WEIGHT =
      Arrays.stream(Mischief.values())
          .flatMap(mischief -> Collections.nCopies(mischief.weight, mischief).stream())
          .toList();
  private static final List<Mischief> GROWING_PAINS =
      List.of(
          Mischief.OLD_DISK, Mischief.OLD_DISK, Mischief.KILL_PLACEMENT, Mischief.PAUSE_PLACEMENT);
  private static final List<Mischief> IN_TRANSACTION =
      List.of(
          Mischief.KILL_IN_TRANSACTION,
          Mischief.POWER_LOSS_IN_TRANSACTION,
          Mischief.PAUSE_IN_TRANSACTION,
          Mischief.RIVAL_COURIERS);
  private static final List<Mischief> SICK_DISKS =
      List.of(
          Mischief.HANG_DISK, Mischief.HANG_SYNCS, Mischief.NEARLY_FULL_DISK, Mischief.FULL_DISK);
  private static final List<Reform.Kind> REFORMS_BY_WEIGHT =
      Arrays.stream(Reform.Kind.values())
          .flatMap(kind -> Collections.nCopies(kind.weight, kind).stream())
          .toList();

  static Plan draw(long seed, double seconds, List<String> databases) {
    // Random's algorithm is fixed for all Java versions, but close seeds begin alike.
    Random random = new Random(new SplittableRandom(seed).nextLong());
    Map<String, Integer> speeds = new HashMap<>();
    NODES.forEach(node -> speeds.put(node, pick(CLOCK_SPEEDS, random)));
    List<Step> steps = new ArrayList<>();
    for (double at = gapSeconds(random); at < seconds; at += gapSeconds(random)) {
      steps.add(drawStep(at, databases, random));
    }
    return new Plan(List.copyOf(steps), Map.copyOf(speeds), List.of());
  }

  /**
   * The same faults and some more, while nodes come and go. The nodes that the steps name stand for
   * whichever there are by then.
   */
  Plan withGrowth(long seed, double seconds) {
    SplittableRandom streams = new SplittableRandom(~seed);
    Random forReforms = new Random(streams.nextLong());
    List<Reform> drawn = new ArrayList<>();
    // Each takes at least a second.
    while (drawn.size() < seconds) {
      drawn.add(new Reform(pick(REFORMS_BY_WEIGHT, forReforms), forReforms.nextLong()));
    }
    Random random = new Random(streams.nextLong());
    Map<String, Integer> speeds = new HashMap<>(clockSpeedPercent);
    Roster.POSSIBLE_NAMES.forEach(node -> speeds.putIfAbsent(node, pick(CLOCK_SPEEDS, random)));
    List<Step> all = new ArrayList<>(steps);
    for (double at = between(0, 15, random); at < seconds; at += between(10, 30, random)) {
      Mischief mischief = pick(GROWING_PAINS, random);
      double forSeconds = between(1, mischief == Mischief.OLD_DISK ? 2 : 6, random);
      all.add(new Step(at, forSeconds, mischief, NODES.get(0), NODES.get(1), random.nextLong()));
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), Map.copyOf(speeds), List.copyOf(drawn));
  }

  /** The same faults, and some that meet these real databases in mid-transaction. */
  Plan withRealDatabases(long seed, double seconds, List<String> databases) {
    Random random = new Random(new SplittableRandom(seed).split().nextLong());
    List<Step> all = new ArrayList<>(steps);
    for (double at = between(0, 2, random); at < seconds; at += between(3, 9, random)) {
      Mischief mischief = pick(IN_TRANSACTION, random);
      double forSeconds = between(mischief == Mischief.RIVAL_COURIERS ? 3 : 0, 6, random);
      String database = pick(databases, random);
      String node = pick(NODES, random);
      String victim = mischief.victim == Mischief.Victim.NODE ? node : database;
      all.add(new Step(at, forSeconds, mischief, victim, node, random.nextLong()));
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  /** The same faults, and some that keep a grant from its client until the lease is over. */
  Plan withLateGrants(long seed, double seconds) {
    Random random = new Random(new SplittableRandom(Long.reverse(~seed)).nextLong());
    List<Step> all = new ArrayList<>(steps);
    boolean freeze = random.nextBoolean();
    for (double at = between(0, 4, random); at < seconds; at += between(4, 8, random)) {
      Mischief mischief = freeze ? Mischief.FREEZE_CLIENT : Mischief.LATE_ANSWERS;
      String victim = freeze ? pick(CLIENTS, random) : "";
      all.add(
          new Step(at, between(3, 6, random), mischief, victim, NODES.get(0), random.nextLong()));
      freeze = !freeze;
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  /** The same faults, and poison values, and locked rows if there are real databases. */
  Plan withStuckUpdates(long seed, double seconds, List<String> realDatabases) {
    Random random = new Random(new SplittableRandom(Long.reverse(~seed)).nextLong());
    List<Step> all = new ArrayList<>(steps);
    boolean locks = random.nextBoolean();
    for (double at = between(1, 6, random); at < seconds; at += between(5, 14, random)) {
      locks = !locks && !realDatabases.isEmpty();
      Mischief mischief = locks ? Mischief.LOCKED_ROWS : Mischief.POISON_VALUE;
      String victim = realDatabases.isEmpty() ? Tally.DATABASE : pick(realDatabases, random);
      all.add(new Step(at, between(2, 25, random), mischief, victim, "", random.nextLong()));
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  /**
   * The same faults, and disks that hang or fill, most for long enough that a node stands aside.
   */
  Plan withSickDisks(long seed, double seconds) {
    Random random = new Random(new SplittableRandom(~seed).split().nextLong());
    List<Step> all = new ArrayList<>(steps);
    for (double at = between(0, 10, random); at < seconds; at += between(6, 20, random)) {
      Mischief mischief = pick(SICK_DISKS, random);
      String victim = pick(NODES, random);
      all.add(new Step(at, between(1, 10, random), mischief, victim, "", random.nextLong()));
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  /**
   * The same faults, and deaths of a minority that last beyond its suspension and another's reboot.
   */
  Plan withLongDeaths(long seed, double seconds, int replicas) {
    Random random = new Random(new SplittableRandom(Long.reverseBytes(~seed)).nextLong());
    List<Step> all = new ArrayList<>(steps);
    Mischief death = replicas > NODES.size() ? Mischief.KILL_PLACEMENT : Mischief.KILL;
    for (double at = between(0, 40, random); at < seconds; at += between(40, 80, random)) {
      List<String> nodes = new ArrayList<>(NODES);
      Collections.shuffle(nodes, random);
      all.add(
          new Step(
              at, between(9, 14, random), death, nodes.get(0), nodes.get(1), random.nextLong()));
      double rebootAt = at + between(2, 7, random);
      Step reboot =
          new Step(rebootAt, 0, Mischief.POWER_LOSS, nodes.get(2), nodes.get(0), random.nextLong());
      if (rebootAt < seconds) {
        all.add(reboot);
      }
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  /**
   * The same faults and some overrides, but for those that make a disk forget: beside one of them
   * an override may lose updates, as it says.
   */
  Plan withOverrides(long seed, double seconds) {
    Random random = new Random(new SplittableRandom(Long.reverse(seed)).split().nextLong());
    List<Step> all = new ArrayList<>(steps);
    all.removeIf(step -> step.mischief().victim == Mischief.Victim.DISK);
    for (double at = between(0, 8, random); at < seconds; at += between(15, 30, random)) {
      List<String> nodes = new ArrayList<>(NODES);
      Collections.shuffle(nodes, random);
      double forSeconds = between(5, 15, random);
      all.add(
          new Step(
              at, forSeconds, Mischief.OVERRIDE, nodes.get(0), nodes.get(1), random.nextLong()));
    }
    all.sort(Comparator.comparingDouble(Step::atSeconds));
    return new Plan(List.copyOf(all), clockSpeedPercent, reforms);
  }

  boolean hasOverrides() {
    return steps.stream().anyMatch(step -> step.mischief() == Mischief.OVERRIDE);
  }

  /** One fault in three follows hard on the last, while the cluster is still reacting to that. */
  private static double gapSeconds(Random random) {
    return random.nextInt(3) == 0 ? between(0, 1.5, random) : between(2, 8, random);
  }

  private static Step drawStep(double atSeconds, List<String> databases, Random random) {
    Mischief mischief = pick(BY_WEIGHT, random);
    int node = random.nextInt(NODES.size());
    String peer = NODES.get((node + 1 + random.nextInt(NODES.size() - 1)) % NODES.size());
    String victim =
        switch (mischief.victim) {
          case NODE, DISK -> NODES.get(node);
          case DATABASE -> pick(databases, random);
          case CLIENT -> pick(CLIENTS, random);
          case NOBODY_IN_PARTICULAR -> "";
        };
    double forSeconds =
        switch (mischief) {
          case KILL, RESTART, POWER_LOSS, POWER_LOSS_EVERYWHERE -> between(0, 5, random);
          case WIPE, ROLLBACK, CRASH_IN_TRANSFER, TEAR_LOG, FLIP_LOG_BITS, FLIP_SNAPSHOT_BITS ->
              between(0, 2, random);
          case CRASH_IN_SNAPSHOT, KILL_DATABASE, PAUSE_DATABASE -> between(5, 20, random);
          default -> between(0.5, 8, random);
        };
    return new Step(atSeconds, forSeconds, mischief, victim, peer, random.nextLong());
  }

  private static double between(double least, double most, Random random) {
    return least + (most - least) * random.nextDouble();
  }

  static <T> T pick(List<T> choices, Random random) {
    return choices.get(random.nextInt(choices.size()));
  }
}
