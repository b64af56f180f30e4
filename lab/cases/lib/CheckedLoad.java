import io.fencepost.client.*;
import java.io.*;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.*;
import java.util.stream.*;
import java.util.zip.CRC32C;
import org.HdrHistogram.ConcurrentHistogram;

/**
 * Eight clients with default options call the given endpoints at a fixed rate, whatever the answers: 85% update, 8% patch, 7% get.
 * Five busy keys take 10%. Every write adds one to its entity's counter, so every answer can be checked.
 * It reads "rate N", "mark PHASE" and "narrow N" (use only the first Nth of the keys' space). At the end of its input it prints its findings as lines of JSON.
 */
public class CheckedLoad {
  static final int RANGES = 24;
  static final long START = System.nanoTime();
  static final Pattern COUNTER = Pattern.compile("\"n\": ?(\\d+)");
  static final String PADDING = "x".repeat(300);

  static final class Key {
    final String name;
    final long hash;
    final BitSet acknowledged = new BitSet();
    int unknown;

    Key(String name) {
      this.name = name;
      CRC32C crc = new CRC32C();
      crc.update(name.getBytes());
      hash = crc.getValue();
    }

    synchronized int highest() {
      return Math.max(0, acknowledged.length() - 1);
    }
  }

  static final class Phase {
    final String name;
    final double from = now();
    final ConcurrentHistogram millis = new ConcurrentHistogram(2);
    final LongAdder failed = new LongAdder();
    double until;

    Phase(String name) {
      this.name = name;
    }
  }

  /** A time in which one range of keys saved nothing. */
  record Gap(double from, double until) {}

  static final List<Key> keys = IntStream.range(0, 10_000).mapToObj(n -> new Key("patient/" + n)).toList();
  static final List<Gap> gaps = new ArrayList<>();
  static final double[] lastSaved = new double[RANGES];
  static final Set<String> wrong = ConcurrentHashMap.newKeySet();
  static final AtomicLong open = new AtomicLong();
  static volatile List<Key> inUse = keys;
  static volatile Phase phase = new Phase("warm-up");
  static volatile double rate = 300;

  public static void main(String[] args) throws Exception {
    List<Fencepost> clients = Stream.generate(() -> Fencepost.builder(args[0]).executor(Runnable::run).connect()).limit(8).toList();
    List<Phase> phases = new ArrayList<>(List.of(phase));
    Thread sender = new Thread(() -> send(clients));
    sender.start();
    System.out.println("ready");
    for (Scanner in = new Scanner(System.in); in.hasNext(); ) {
      switch (in.next()) {
        case "rate" -> rate = in.nextInt();
        case "narrow" -> {
          long end = (1L << 32) / in.nextInt();
          inUse = keys.stream().filter(key -> key.hash < end).toList();
        }
        default -> {
          phase.until = now();
          phases.add(phase = new Phase(in.nextLine().strip()));
        }
      }
    }
    rate = 0;
    sender.join();
    phase.until = now();
    IntStream.range(0, RANGES).forEach(CheckedLoad::endGap);
    for (int looks = 0; looks < 600 && open.get() > 0; looks++) Thread.sleep(100);
    check(open.get() == 0, "a call never ended");
    phases.forEach(CheckedLoad::print);
    System.out.printf("{\"saved\": %d, \"wrong\": \"%s\"}%n", readAll(clients.get(0)), String.join("; ", wrong));
    System.exit(0);
  }

  static void send(List<Fencepost> clients) {
    Random random = new Random(1);
    for (double due = now(), perSecond; (perSecond = rate) > 0; due += 1 / perSecond) {
      while (due > now()) LockSupport.parkNanos(1_000_000);
      List<Key> some = inUse;
      call(clients.get(random.nextInt(clients.size())), some.get(random.nextInt(random.nextInt(10) == 0 ? 5 : some.size())), random.nextInt(100), due);
    }
  }

  static void call(Fencepost client, Key key, int lot, double due) {
    Phase began = phase;
    int floor = key.highest();
    boolean writes = lot < 93;
    AtomicInteger seen = new AtomicInteger();
    Patch increment = Patch.create().increment("billing", "/n", 1).increment("records", "/n", 1).returningParts();
    open.incrementAndGet();
    CompletableFuture<?> answer = lot < 85
        ? client.updateAsync(key.name, record -> {
            seen.set(counter(record) + 1);
            return Change.put("billing", "{\"n\":" + seen + "}").put("records", "{\"n\":" + seen + ",\"pad\":\"" + PADDING + "\"}");
          })
        : (writes ? client.patchAsync(key.name, increment) : client.getAsync(key.name)).thenAccept(record -> seen.set(counter(record)));
    answer.whenComplete((result, failure) -> {
      if (failure == null) {
        began.millis.recordValue((long) ((now() - due) * 1000));
        check(seen.get() >= floor + (writes ? 1 : 0), "an answer is older than an acknowledged update");
        if (writes) saved(key, seen.get());
      } else {
        began.failed.increment();
        if (writes && !(failure instanceof RefusedException || failure.getCause() instanceof RefusedException)) synchronized (key) { key.unknown++; }
      }
      open.decrementAndGet();
    });
  }

  static void saved(Key key, int counter) {
    synchronized (key) {
      check(!key.acknowledged.get(counter), "one value of a counter was acknowledged twice");
      key.acknowledged.set(counter);
    }
    endGap((int) (key.hash * RANGES >>> 32));
  }

  static synchronized void endGap(int range) {
    if (now() - lastSaved[range] > 0.3) gaps.add(new Gap(lastSaved[range], now()));
    lastSaved[range] = now();
  }

  static void print(Phase of) {
    double longest = gaps.stream().mapToDouble(gap -> Math.min(gap.until, of.until) - Math.max(gap.from, of.from)).reduce(0, Math::max);
    System.out.printf(Locale.ROOT, "{\"phase\": \"%s\", \"answered\": %d, \"failed\": %d, \"p50_ms\": %d, \"p99_ms\": %d, \"max_ms\": %d, \"longest_gap\": %.1f}%n",
        of.name, of.millis.getTotalCount(), of.failed.sum(), of.millis.getValueAtPercentile(50), of.millis.getValueAtPercentile(99), of.millis.getMaxValue(), longest);
  }

  /** Returns the sum of all counters. */
  static long readAll(Fencepost client) {
    long sum = 0;
    for (int first = 0; first < keys.size(); first += 500) {
      for (var read : keys.subList(first, first + 500).stream().collect(Collectors.toMap(key -> key, key -> client.getAsync(key.name))).entrySet()) {
        Key key = read.getKey();
        int counter = counter(read.getValue().join());
        check(counter >= key.highest(), "acknowledged updates are missing at the end");
        check(counter <= key.acknowledged.cardinality() + key.unknown, "more was saved than was acknowledged or unknown");
        sum += counter;
      }
    }
    return sum;
  }

  static int counter(EntityRecord record) {
    int[] both = Stream.of("billing", "records")
        .mapToInt(part -> record.partBytes(part).map(bytes -> COUNTER.matcher(bytes.toStringUtf8())).filter(Matcher::find).map(found -> Integer.parseInt(found.group(1))).orElse(0))
        .toArray();
    check(both[0] == both[1], "two parts of a record disagree");
    return both[0];
  }

  static void check(boolean holds, String breach) {
    if (!holds) wrong.add(breach);
  }

  static double now() {
    return (System.nanoTime() - START) / 1e9;
  }
}
