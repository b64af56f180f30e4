package io.fencepost.harness.workload;

import com.google.common.primitives.Ints;
import io.fencepost.harness.workload.TrafficStream.Op;
import io.fencepost.harness.workload.Workload.Writing;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Everything that a workload's seed decides about one operation, as pure functions of its id. The
 * traffic draws with them, and the checker draws again instead of storing the results. Entities and
 * databases are numbered from 0. Safe for any thread.
 */
public final class Draws {
  public static final int HOME_DATABASES = 6;

  public static final String EVENT_TYPE = "noted";

  private static final String KEY_PREFIX = "patient/";

  /** Far more than a caller manages in a second, so that a convoy outweighs a rate beside it. */
  private static final double WRITER_RATE = 1_000;

  /** How the caller of an update treats its lock. */
  public enum Conduct {
    NORMAL,
    STALL,
    ABANDON
  }

  /** What an update's function makes of the record that it is shown. */
  public enum Decision {
    WRITE,
    CHANGE_NOTHING,
    THROW
  }

  private final Workload workload;
  private final double[] weights;
  private final List<Zipf> ranks;
  private final Writing[] writings;
  private final int databaseWithBeds;

  public Draws(Workload workload) {
    this.workload = workload;
    this.weights = workload.databases().stream().mapToDouble(Workload.Database::weight).toArray();
    this.writings =
        workload.databases().stream().map(Workload.Database::writing).toArray(Writing[]::new);
    this.databaseWithBeds =
        IntStream.range(0, writings.length)
            .filter(at -> writings[at].hasBeds())
            .findAny()
            .orElse(-1);
    this.ranks =
        workload.traffic().stream()
            .map(TrafficStream::keys)
            .map(
                keys -> new Zipf(keys.zipf(), keys.firstRank(), keys.lastRank(workload.entities())))
            .toList();
  }

  public static String key(int entity) {
    return KEY_PREFIX + entity;
  }

  /** The entity that has this key, or -1 if none of the workload's does. */
  public int entityOf(String key) {
    if (!key.startsWith(KEY_PREFIX)) {
      return -1;
    }
    try {
      int entity = Integer.parseInt(key, KEY_PREFIX.length(), key.length(), 10);
      return entity >= 0 && entity < workload.entities() && key(entity).equals(key) ? entity : -1;
    } catch (NumberFormatException e) {
      return -1;
    }
  }

  public int entities() {
    return workload.entities();
  }

  public Writing writingOf(int database) {
    return writings[database];
  }

  /** The one database whose parts have a {@link Stay}, or -1. */
  public int databaseWithBeds() {
    return databaseWithBeds;
  }

  /** Whether anything can be drawn for this id, which may come from a damaged database. */
  public boolean mayHaveDrawn(long id) {
    int stream = WriteIds.stream(id);
    return stream == WriteIds.PRELOAD
        || (stream < ranks.size() && workload.traffic().get(stream).op() != Op.READ);
  }

  public int rank(long id) {
    return ranks.get(WriteIds.stream(id)).draw(Seeds.RANK.random(workload.seed(), id));
  }

  /** The entity that has this rank at this time. */
  public int entity(Keys keys, int rank, double seconds) {
    double period = keys.shiftEverySeconds();
    long shifts = period == 0 ? 0 : (long) Math.floor(seconds / period);
    long scattering = Seeds.mix(Double.doubleToLongBits(period)) + shifts;
    long seed = Seeds.SCATTER.derive(workload.seed(), scattering);
    return Scatter.place(rank - 1, workload.entities(), seed);
  }

  /** The key of the entity that the streams want most at this time. */
  public String busiestKey(double seconds) {
    Keys busiest = workload.traffic().get(0).keys();
    double highestRate = 0;
    for (TrafficStream candidate : workload.traffic()) {
      double rate = rateOfFirstRank(candidate.keys(), seconds);
      if (rate > highestRate) {
        highestRate = rate;
        busiest = candidate.keys();
      }
    }
    return key(entity(busiest, busiest.firstRank(), seconds));
  }

  /** The only databases that an entity's writes touch. */
  public int[] homes(int entity) {
    SplittableRandom random = Seeds.HOMES.random(workload.seed(), entity);
    return byWeight(weights.clone(), Math.min(HOME_DATABASES, weights.length), random);
  }

  /** The databases that a write touches, by weight from the entity's homes. */
  public int[] targets(long id, int entity) {
    int[] homes = homes(entity);
    double[] homeWeights = new double[homes.length];
    for (int i = 0; i < homes.length; i++) {
      homeWeights[i] = weights[homes[i]];
    }
    SplittableRandom random = Seeds.TARGETS.random(workload.seed(), id);
    int[] targets = byWeight(homeWeights, shapeOf(id).touches().drawWhole(random), random);
    for (int i = 0; i < targets.length; i++) {
      targets[i] = homes[targets[i]];
    }
    return WriteIds.stream(id) == WriteIds.PRELOAD ? withDepartments(targets, homes) : targets;
  }

  /** So that the traffic finds a department's table full, and inserts nothing. */
  private int[] withDepartments(int[] targets, int[] homes) {
    int[] all = targets;
    for (int home : homes) {
      if (writings[home].isDepartment() && !Ints.contains(all, home)) {
        all = Ints.concat(all, new int[] {home});
      }
    }
    return all;
  }

  /**
   * The part that a write gives one database.
   *
   * @param run counts from 0 the times that the client called the update's function
   * @param versionRead 0 for a patch
   * @param stay counts only in the database with beds
   */
  public byte[] part(long id, int run, long versionRead, int database, Stay stay) {
    if (writings[database].isDepartment()) {
      return chart(id, run, database, writings[database].hasBeds() ? stay : Stay.NOWHERE).bytes();
    }
    SplittableRandom random = forPayload(id, database);
    return Payload.of(id, run, versionRead, shapeOf(id).bytes().drawWhole(random), random);
  }

  /** For a write that has no stay. */
  public byte[] part(long id, int run, long versionRead, int database) {
    return part(id, run, versionRead, database, Stay.NOWHERE);
  }

  public Chart chart(long id, int run, int database, Stay stay) {
    SplittableRandom random = forPayload(id, database);
    return Chart.draw(id, run, stay, shapeOf(id).bytes().drawWhole(random), random);
  }

  /** Decides whether an update moves its patient, or names a mother. */
  public SplittableRandom forStay(long id) {
    return Seeds.STAY.random(workload.seed(), id);
  }

  private SplittableRandom forPayload(long id, int database) {
    return Seeds.PAYLOAD.random(workload.seed(), Seeds.mix(id) + database);
  }

  /**
   * The events that a write gives one database. A schema with orders gets one. Those of the stream
   * all go to the first stand-in among its targets.
   */
  public List<byte[]> events(long id, int run, int[] targets, int database) {
    if (writings[database].sendsOrders()) {
      return List.of(
          Chart.order(id, run, Chart.drawDrug(Seeds.EVENTS.random(workload.seed(), id))));
    }
    TrafficStream shape = shapeOf(id);
    if (shape.events().max() == 0 || database != firstStandIn(targets)) {
      return List.of();
    }
    SplittableRandom random = Seeds.EVENTS.random(workload.seed(), id);
    return IntStream.range(0, shape.events().drawWhole(random))
        .mapToObj(place -> Payload.of(id, run, place, shape.bytes().drawWhole(random), random))
        .toList();
  }

  private int firstStandIn(int[] targets) {
    return IntStream.of(targets)
        .filter(target -> workload.databases().get(target).kind() == null)
        .findFirst()
        .orElse(-1);
  }

  public Conduct conduct(long id) {
    TrafficStream stream = workload.traffic().get(WriteIds.stream(id));
    double drawn = Seeds.CONDUCT.random(workload.seed(), id).nextDouble();
    if (drawn < stream.stallShare()) {
      return Conduct.STALL;
    }
    return drawn < stream.stallShare() + stream.abandonShare() ? Conduct.ABANDON : Conduct.NORMAL;
  }

  /** It depends on the record, so a function that runs again may decide otherwise. */
  public Decision decision(long id, long versionRead) {
    TrafficStream stream = shapeOf(id);
    double writesNothing = stream.unchangedShare() + stream.throwShare();
    if (writesNothing == 0 || WriteIds.stream(id) == WriteIds.PRELOAD) {
      return Decision.WRITE;
    }
    double drawn = Seeds.DECISION.random(workload.seed(), Seeds.mix(id) + versionRead).nextDouble();
    if (drawn < stream.unchangedShare()) {
      return Decision.CHANGE_NOTHING;
    }
    return drawn < writesNothing ? Decision.THROW : Decision.WRITE;
  }

  public long thinkMicros(long id) {
    Range millis = workload.traffic().get(WriteIds.stream(id)).thinkMillis();
    return (long) (1000 * millis.draw(Seeds.THINK.random(workload.seed(), id)));
  }

  private double rateOfFirstRank(Keys keys, double seconds) {
    double rate = 0;
    for (int i = 0; i < ranks.size(); i++) {
      TrafficStream stream = workload.traffic().get(i);
      if (stream.runsAt(seconds) && stream.keys().shiftEverySeconds() == keys.shiftEverySeconds()) {
        double streamRate = stream.rate() + WRITER_RATE * stream.writers();
        rate += streamRate * ranks.get(i).share(keys.firstRank());
      }
    }
    return rate;
  }

  /** The stream whose touches and bytes a write has. The preload's is the first that writes. */
  public TrafficStream shapeOf(long id) {
    int stream = Math.max(0, WriteIds.stream(id));
    while (workload.traffic().get(stream).op() == Op.READ) {
      stream++;
    }
    return workload.traffic().get(stream);
  }

  /** Draws indexes without repeats, and uses up {@code remaining} as it goes. */
  private static int[] byWeight(double[] remaining, int count, SplittableRandom random) {
    double total = 0;
    for (double weight : remaining) {
      total += weight;
    }
    int[] drawn = new int[count];
    for (int i = 0; i < count; i++) {
      double point = random.nextDouble() * total;
      for (int index = 0; index < remaining.length; index++) {
        if (remaining[index] > 0) {
          drawn[i] = index;
          point -= remaining[index];
          if (point < 0) {
            break;
          }
        }
      }
      total -= remaining[drawn[i]];
      remaining[drawn[i]] = 0;
    }
    return drawn;
  }
}
