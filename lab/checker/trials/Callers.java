import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.client.Result;
import io.fencepost.client.UnknownOutcomeException;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * One application process. For each call it prints a JSON line with every run of its function: what
 * that was shown, and what it decided. It judges nothing, and stops when its input ends.
 *
 * <p>Arguments: name, addresses, databases (the ledger first), groups of entities as name:size,
 * seed, threads, milliseconds of rest, milliseconds of lease.
 */
public final class Callers {
  private static final Pattern COUNT = Pattern.compile("\"count\":\\s*(\\d+)");
  private static final PrintStream OUT =
      new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
  private static volatile boolean ended;
  private static Fencepost fencepost;
  private static List<String> databases;

  private Callers() {}

  public static void main(String[] arguments) throws Exception {
    databases = List.of(arguments[2].split(","));
    Options options = Options.DEFAULTS.withLease(Duration.ofMillis(Long.parseLong(arguments[7])));
    fencepost = Fencepost.connect(arguments[1]);
    List<Thread> threads = new ArrayList<>();
    for (int n = 0; n < Integer.parseInt(arguments[5]); n++) {
      String name = arguments[0] + "." + n;
      Random random = new Random((arguments[4] + name).hashCode());
      int restMillis = Integer.parseInt(arguments[6]);
      String[] groups = arguments[3].split(",");
      Thread thread = new Thread(() -> work(name, groups, options, restMillis, random));
      thread.setUncaughtExceptionHandler(
          (source, failure) -> {
            failure.printStackTrace();
            System.exit(1);
          });
      thread.start();
      threads.add(thread);
    }
    System.in.readAllBytes();
    ended = true;
    for (Thread thread : threads) {
      thread.join();
    }
    fencepost.close();
    OUT.flush();
  }

  private static void work(
      String name, String[] groups, Options options, int restMillis, Random random) {
    for (int calls = 0; !ended; calls++) {
      String[] group = groups[random.nextInt(groups.length)].split(":");
      String entity = group[0] + "/" + random.nextInt(Integer.parseInt(group[1]));
      OUT.println(new Call(name + "." + calls, entity, options, random.nextLong()).make());
      pause(random.nextInt(2 * restMillis + 1));
    }
  }

  private static void pause(int millis) {
    LockSupport.parkNanos(millis * 1_000_000L);
  }

  private static String json(Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry -> '"' + entry.getKey() + "\":" + entry.getValue())
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static final class Thrown extends RuntimeException {
    final int run;

    Thrown(int run) {
      super(null, null, false, false);
      this.run = run;
    }
  }

  private static final class Call {
    private final String name;
    private final String entity;
    private final Random random;
    private final boolean hasty;
    private final boolean lockFirst;
    private final Options options;
    private final List<String> runs = new CopyOnWriteArrayList<>();
    private final AtomicInteger begun = new AtomicInteger();
    private final AtomicInteger running = new AtomicInteger();
    private volatile boolean overlapped;
    private String api = "update";
    private long token;

    Call(String name, String entity, Options options, long seed) {
      this.name = name;
      this.entity = entity;
      this.random = new Random(seed);
      // A hasty call gives up in mid-flight, and must still tell the truth.
      this.hasty = random.nextInt(10) == 0;
      Duration brief = Duration.ofMillis(1L << random.nextInt(1, 10));
      this.lockFirst = random.nextInt(10) == 0;
      this.options = (hasty ? options.withTimeout(brief) : options).withLockFirst(lockFirst);
    }

    String make() {
      long sent = System.nanoTime();
      String outcome = outcome();
      long got = System.nanoTime();
      return "{\"call\":\"" + name + "\",\"entity\":\"" + entity + "\",\"api\":\"" + api
          + "\",\"token\":" + token + ",\"hasty\":" + hasty + ",\"overlapped\":" + overlapped
          + ",\"lock_first\":" + lockFirst + ",\"sent\":" + sent + ",\"got\":" + got
          + ",\"runs\":[" + String.join(",", runs) + "],\"outcome\":" + outcome + "}";
    }

    private String outcome() {
      try {
        Result result = invoke();
        return (result.changed() ? "\"saved\"" : "\"unchanged\"")
            + ",\"version\":" + result.version();
      } catch (RuntimeException failure) {
        Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
        if (cause instanceof Thrown thrown) {
          return "\"threw\",\"run\":" + thrown.run;
        } else if (cause instanceof RefusedException refused) {
          return "\"refused\",\"code\":\"" + refused.code() + "\"";
        } else if (cause instanceof UnknownOutcomeException) {
          return "\"unknown\"";
        }
        return "\"broke\",\"code\":\"" + cause.getClass().getName() + "\"";
      }
    }

    private Result invoke() {
      return switch (random.nextInt(20)) {
        case 0, 1 -> get();
        case 2 -> lock();
        case 3, 4, 5 -> fencepost.updateAsync(entity, options, this::run).join();
        case 6 -> fencepost.updateComposeAsync(entity, options, this::runElsewhere).join();
        default -> fencepost.update(entity, options, this::run);
      };
    }

    private Result get() {
      api = "get";
      EntityRecord record = fencepost.get(entity, options);
      run(record);
      return new Result(record.version(), false);
    }

    private Result lock() {
      api = "lock";
      try (Grant grant = fencepost.lock(entity, options)) {
        token = grant.token();
        return grant.commit(run(grant.record()));
      }
    }

    private CompletableFuture<Change> runElsewhere(EntityRecord record) {
      return CompletableFuture.supplyAsync(() -> run(record));
    }

    private Change run(EntityRecord record) {
      if (running.incrementAndGet() > 1) {
        overlapped = true;
      }
      try {
        return decide(record, begun.getAndIncrement(), System.nanoTime());
      } finally {
        running.decrementAndGet();
      }
    }

    /** Each run decides anew and signs by itself, so the databases tell which one was saved. */
    private Change decide(EntityRecord record, int run, long at) {
      Map<String, String> shown = new LinkedHashMap<>();
      Map<String, String> unknown = new LinkedHashMap<>();
      Map<String, String> written = new LinkedHashMap<>();
      for (String database : databases) {
        try {
          record.part(database).ifPresent(part -> shown.put(database, part));
        } catch (RuntimeException notKnown) {
          unknown.put(database, '"' + notKnown.getClass().getSimpleName() + '"');
        }
        boolean wanted = written.isEmpty() || random.nextBoolean();
        if (wanted && (!unknown.containsKey(database) || random.nextInt(10) == 0)) {
          Matcher count = COUNT.matcher(shown.getOrDefault(database, ""));
          long next = count.find() ? Long.parseLong(count.group(1)) + 1 : 1;
          written.put(database, "{\"count\":" + next + ",\"by\":\"" + name + "." + run + "\"}");
        }
      }
      String decision = drawDecision();
      if (random.nextInt(200) == 0) {
        pause(random.nextInt(100));
      }
      runs.add(
          "{\"run\":" + run + ",\"at\":" + at + ",\"version\":" + record.version()
              + ",\"preview\":" + record.isPreview()
              + ",\"shown\":" + json(shown) + ",\"unknown\":" + json(unknown)
              + ",\"decision\":\"" + decision + "\",\"written\":" + json(written) + "}");
      if (decision.equals("throw")) {
        throw new Thrown(run);
      }
      Change.Parts change = Change.none();
      if (!decision.equals("nothing")) {
        for (Map.Entry<String, String> part : written.entrySet()) {
          change = change.put(part.getKey(), part.getValue());
        }
      }
      return decision.equals("invalid") ? change.put("nowhere", "1") : change;
    }

    private String drawDecision() {
      int draw = random.nextInt(100);
      if (api.equals("get") || draw < 20) {
        return "nothing";
      }
      return api.equals("lock") || draw >= 37 ? "write" : draw < 35 ? "throw" : "invalid";
    }
  }
}
