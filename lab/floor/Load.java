package floor;

import io.netty.buffer.ByteBuf;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;

/**
 * The open-loop generator: Poisson arrivals, Zipf keys, and times counted from when an update was
 * due. An update adds one to a counter in its record. Every grant must show all earlier updates,
 * and at the end so must all three replicas.
 */
public final class Load {
  private static final long SECOND = 1_000_000_000;
  private static final int ALL = 0,
      BUSIEST = 1,
      OTHERS = 2,
      LOCKING = 3,
      COMMITTING = 4,
      KINDS = 5,
      MAX_OPEN = 1 << 14;

  /** A rate for some seconds, of which the first is not measured. */
  private record Step(int rate, long from, long until) {}

  private final Options options;
  private final int shards, generator, generators, threads;
  private final double[] zipf;
  private final AtomicIntegerArray written;
  private final List<Driver> drivers = new ArrayList<>();
  private final List<Step> steps = new ArrayList<>();
  private final BlockingQueue<ByteBuf> answers = new LinkedBlockingQueue<>();
  private final Loop control = new Loop("control");
  private final Link[][] replicas;
  private volatile boolean overloaded, abandoned;

  public static void main(String[] arguments) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, problem) -> Node.die(problem));
    Runtime.getRuntime().halt(new Load(new Options(arguments)).run() ? 0 : 1);
  }

  private Load(Options options) throws InterruptedException {
    this.options = options;
    shards = options.shards();
    generator = options.number("generator", 0);
    generators = options.number("generators", 1);
    threads = options.number("threads", 6);
    written = new AtomicIntegerArray(options.entities());
    zipf = new double[options.entities()];
    double exponent = Double.parseDouble(options.text("zipf", "0.7")), sum = 0;
    for (int key = 0; key < zipf.length; key++) {
      zipf[key] = sum += Math.pow(key + 1, -exponent);
    }
    replicas = new Link[shards][3];
    for (int i = 0; i < shards * 3; i++) {
      replicas[i / 3][i % 3] =
          control.connect(
              options.clientAddress(i % 3, i / 3), (from, type, body) -> answers.add(body.copy()));
    }
    for (int i = 0; i < threads; i++) {
      drivers.add(new Driver(i, options.number("clients", 600) / generators / threads));
    }
  }

  private boolean run() throws InterruptedException {
    long startMillis = Long.parseLong(options.text("start", "0")) * 1000;
    long at = System.nanoTime() + Math.max(0, startMillis - System.currentTimeMillis()) * 1_000_000;
    for (String step : options.text("steps", "10000x2,40000x6,40000x16").split(",")) {
      String[] parts = step.split("x");
      steps.add(
          new Step(Integer.parseInt(parts[0]), at, at += Integer.parseInt(parts[1]) * SECOND));
    }
    drivers.forEach(Driver::start);
    List<String> costs = new ArrayList<>();
    for (Step step : steps) {
      long[] before = statsAt(step.from + SECOND), after = statsAt(step.until);
      if (overloaded) {
        break;
      }
      Arrays.setAll(after, i -> after[i] - before[i]);
      costs.add(costs(step, after));
    }
    for (int i = 0; i < 200 && !drivers.stream().allMatch(driver -> driver.finished); i++) {
      Thread.sleep(10);
    }
    abandoned = true;
    Thread.sleep(overloaded ? 2000 : 200); // for the commits that are under way
    for (Driver driver : drivers) {
      driver.loop.io.submit(driver::countUnfinished).await();
    }
    for (int i = options.number("warmup", 2); i < steps.size(); i++) {
      System.out.println(
          "rate "
              + steps.get(i).rate
              + (i < costs.size() ? waits(i) + costs.get(i) : " not sustained"));
    }
    return audit();
  }

  private String waits(int step) {
    Histogram[] sums = new Histogram[KINDS];
    Arrays.setAll(sums, i -> new Histogram(3));
    for (int i = 0; i < sums.length; i++) {
      for (Driver driver : drivers) {
        sums[i].add(driver.waits[step][i]);
      }
    }
    long unfinished = sums[ALL].getTotalCount() - sums[COMMITTING].getTotalCount();
    return " n "
        + sums[ALL].getTotalCount()
        + " unfinished "
        + unfinished
        + " | ms"
        + percentiles(sums[ALL], 50, 99, 99.9)
        + " | busiest"
        + percentiles(sums[BUSIEST], 50, 99, 99.9)
        + " | others"
        + percentiles(sums[OTHERS], 99)
        + " | lock"
        + percentiles(sums[LOCKING], 50, 99)
        + " commit"
        + percentiles(sums[COMMITTING], 50, 99)
        + bySecond(steps.get(step));
  }

  /** Tells a stall from a steady tail. */
  private String bySecond(Step step) {
    double[] p99 =
        IntStream.range(second(step.from) + 1, second(step.until))
            .mapToDouble(
                second -> {
                  Histogram sum = new Histogram(2);
                  drivers.forEach(driver -> sum.add(driver.seconds[second]));
                  return sum.getValueAtPercentile(99) / 1e3;
                })
            .sorted()
            .toArray();
    return String.format(
        " | p99 of the median second %.2f worst %.2f", p99[p99.length / 2], p99[p99.length - 1]);
  }

  private int second(long time) {
    return (int) ((time - steps.get(0).from) / SECOND);
  }

  private static String percentiles(Histogram histogram, double... which) {
    return Arrays.stream(which)
        .mapToObj(p -> String.format(" %.2f", histogram.getValueAtPercentile(p) / 1e3))
        .reduce("", String::concat);
  }

  private String costs(Step step, long[] used) {
    double nanos = step.until - step.from - SECOND,
        seconds = nanos / SECOND,
        updates = step.rate * seconds;
    return String.format(
        " | cpu us nodes %.0f load %.0f | leader loop %.0f%% | a shard: entries/s %.0f rounds/s"
            + " %.0f | a node: syncs/s %.0f of %.0f us | steal cores node %.2f load %.2f",
        used[Stats.CPU] / updates / 1e3,
        used[Stats.COUNT] * generators / updates / 1e3,
        used[Stats.LOOP_CPU] * 100 / nanos / shards,
        used[Stats.ENTRIES] / seconds / shards,
        used[Stats.ROUNDS] / seconds / shards,
        used[Stats.SYNCS] / seconds / 3,
        used[Stats.SYNC_NANOS] / 1e3 / used[Stats.SYNCS],
        used[Stats.STEAL] / nanos / 3,
        used[Stats.COUNT + 1] / nanos);
  }

  /**
   * The leaders' counters, summed, and then this process's own. What a whole node counts is taken
   * once.
   */
  private long[] statsAt(long time) throws InterruptedException {
    Thread.sleep(overloaded ? 0 : Math.max(0, time - System.nanoTime()) / 1_000_000);
    long[] sums = new long[Stats.COUNT + 2];
    sums[Stats.COUNT] = Stats.cpu();
    sums[Stats.COUNT + 1] = Stats.steal();
    for (int shard = 0; shard < shards; shard++) {
      ByteBuf answer = ask(replicas[shard][shard % 3], link -> link.send(Link.STATS, 0));
      for (int i = 0; i < Stats.COUNT; i++) {
        sums[i] +=
            shard < 3 || i == Stats.LOOP_CPU || i >= Stats.ENTRIES ? answer.getLong(8 * i) : 0;
      }
    }
    return sums;
  }

  private ByteBuf ask(Link link, Consumer<Link> question) throws InterruptedException {
    control.io.execute(() -> question.accept(link));
    return answers.take();
  }

  private boolean audit() throws InterruptedException {
    long[] expected = new long[shards];
    for (int key = 0; key < zipf.length; key++) {
      expected[key % shards] += weight(key / shards) * written.get(key);
    }
    int agree = 0;
    for (int turn = 0; turn < 3; turn++) { // the leaders first
      for (int shard = 0; shard < shards; shard++) {
        ByteBuf digest =
            ask(
                replicas[shard][(shard + turn) % 3],
                link -> link.send(Link.AUDIT, 4).writeInt(generator));
        agree += digest.readLong() == expected[shard] ? 1 : 0;
      }
      Thread.sleep(turn == 0 ? 200 : 0);
    }
    long stale = drivers.stream().mapToLong(driver -> driver.stale).sum();
    System.out.printf(
        "audit: %d of %d replicas have every update; %d stale grants%n", agree, shards * 3, stale);
    return agree == shards * 3 && stale == 0;
  }

  static long weight(int slot) {
    return Long.rotateLeft((slot + 1) * 0x9E3779B97F4A7C15L, 29) * 0xBF58476D1CE4E5B9L | 1;
  }

  /** One thread's share of the clients. Each client has a connection to each shard's leader. */
  private final class Driver implements Link.Handler {
    private final Loop loop;
    private final Link[][] clients;
    private final SplittableRandom random;
    private final ArrayDeque<Integer> freeIds = new ArrayDeque<>();
    private final long[] dueAt = new long[MAX_OPEN], grantedAt = new long[MAX_OPEN];
    private final int[] keys = new int[MAX_OPEN], stepOf = new int[MAX_OPEN];
    private Histogram[][] waits;
    private Histogram[] seconds;
    private long next, stale;
    private int step;
    private volatile boolean finished;

    Driver(int number, int count) throws InterruptedException {
      loop = new Loop("load-" + number);
      random = new SplittableRandom(generator * 1000L + number);
      clients = new Link[count][shards];
      for (int i = 0; i < count * shards; i++) {
        clients[i / shards][i % shards] =
            loop.connect(options.clientAddress(i % 3, i % shards), this);
      }
      for (int id = 0; id < MAX_OPEN; id++) {
        freeIds.add(id);
      }
    }

    void start() {
      waits = new Histogram[steps.size()][KINDS];
      Arrays.stream(waits).forEach(row -> Arrays.setAll(row, i -> new Histogram(600_000_000, 3)));
      seconds = new Histogram[second(steps.get(steps.size() - 1).until)];
      Arrays.setAll(seconds, i -> new Histogram(600_000_000, 2));
      next = steps.get(0).from;
      loop.atEndOfTurn(this::sendWhatIsDue);
    }

    private void sendWhatIsDue() {
      for (long now = System.nanoTime(); step < steps.size() && !overloaded && next <= now; ) {
        int id = freeIds.pop();
        int key = Math.abs(Arrays.binarySearch(zipf, random.nextDouble(zipf[zipf.length - 1])) + 1);
        keys[id] = key;
        dueAt[id] = next;
        stepOf[id] = step;
        clients[random.nextInt(clients.length)][key % shards]
            .send(Link.LOCK, 8)
            .writeInt(id)
            .writeInt(key);
        next +=
            (long)
                (random.nextExponential() * SECOND * generators * threads / steps.get(step).rate);
        step += next >= steps.get(step).until ? 1 : 0;
        if (freeIds.isEmpty()) {
          overloaded = true;
        }
      }
      if (step < steps.size() && !overloaded) {
        loop.wakeBy(next);
      } else {
        finished = freeIds.size() == MAX_OPEN;
      }
    }

    @Override
    public void frame(Link from, int type, ByteBuf body) {
      int id = body.readInt(), key = keys[id];
      long now = System.nanoTime();
      if (type == Link.ACK) {
        record(id, now, true);
        dueAt[id] = 0;
        freeIds.push(id);
      } else if (!abandoned) {
        grantedAt[id] = now;
        long token = body.readLong(), version = body.readLong();
        int counter = body.readerIndex() + 4 * generator, count = body.getInt(counter);
        stale += count == written.getAndIncrement(key) && token > version ? 0 : 1;
        from.send(Link.COMMIT, 12 + Shard.PART)
            .writeInt(key)
            .writeLong(token)
            .writeBytes(body.setInt(counter, count + 1), Shard.PART);
      }
    }

    /** Who still waits 2 s after the last step counts with the wait so far. */
    void countUnfinished() {
      for (int id = 0; id < MAX_OPEN; id++) {
        record(id, System.nanoTime(), false);
      }
    }

    private void record(int id, long now, boolean saved) {
      if (dueAt[id] >= steps.get(stepOf[id]).from + SECOND) {
        Histogram[] row = waits[stepOf[id]];
        row[ALL].recordValue((now - dueAt[id]) / 1000);
        seconds[second(dueAt[id])].recordValue((now - dueAt[id]) / 1000);
        row[keys[id] < 10 ? BUSIEST : OTHERS].recordValue((now - dueAt[id]) / 1000);
        if (saved) {
          row[LOCKING].recordValue((grantedAt[id] - dueAt[id]) / 1000);
          row[COMMITTING].recordValue((now - grantedAt[id]) / 1000);
        }
      }
    }
  }
}
