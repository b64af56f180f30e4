import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.client.*;
import java.io.*;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32;

/** NAME INDEX ENDPOINTS RECORD SEED. One application server: it records every call, and takes orders on standard input. */
public class JavaLoad {
  enum Kind { WRITE, MAYBE, NONE, THROW, UNKNOWN_DATABASE }

  static class Thrown extends RuntimeException {}

  static final int THIN = Integer.parseInt(System.getenv().getOrDefault("PROMISES_THIN", "1"));
  static final ObjectMapper JSON = new ObjectMapper();
  static final Options USUAL = Options.DEFAULTS.withTimeout(Duration.ofSeconds(6));
  static final AtomicLong CALLS = new AtomicLong();
  static final Set<ObjectNode> OPEN = Collections.synchronizedSet(Collections.newSetFromMap(new IdentityHashMap<>()));
  static final Set<Thread> THREADS = ConcurrentHashMap.newKeySet();
  static String name;
  static Fencepost fencepost;
  static OutputStream record;
  static List<String> hot, watch, pads, databases;
  static volatile boolean running = true;
  static volatile long boostUntil;

  public static void main(String[] args) throws Exception {
    name = args[0];
    int index = Integer.parseInt(args[1]);
    JsonNode keys = JSON.readTree(new File(args[3], "keys.json"));
    hot = list(keys.get("hot"));
    watch = list(keys.get("watch"));
    pads = list(keys.get("pads"));
    databases = list(keys.get("databases"));
    record = new FileOutputStream(new File(args[3], "client-" + name + ".jsonl"), true);
    fencepost = Fencepost.connect(args[2]);
    Random seeds = new Random(Long.parseLong(args[4]));
    for (int i = 0; i < 12; i++) {
      loop(seeds, 160, JavaLoad::anything);
    }
    for (int i = 0; i < 2; i++) {
      loop(seeds, 16, random -> {
        if (boosted() || random.nextInt(15) == 0) update(watch.get(index), Kind.WRITE, USUAL, random, 0, false);
      });
    }
    for (int i = 0; i < 16; i++) {
      String key = watch.get((index + 1 + i % 2) % watch.size());
      Kind kind = i / 2 % 2 == 0 ? Kind.NONE : Kind.THROW;
      if (i < 8) {
        loop(seeds, 20, random -> {
          if (boosted() || random.nextInt(40) == 0) update(key, kind, USUAL, random, random.nextInt(2), false);
        });
      } else { // These call the moment that the process thaws, while it may still hold a grant that has ended.
        loop(seeds, 1, random -> {
          double asleep = clock();
          sleep(50);
          if (clock() > asleep + 0.4) update(key, kind, USUAL, random, 0, false);
        });
      }
    }
    for (int i = 0; i < 2; i++) { // These lock first, among callers that work ahead.
      loop(seeds, 160, random -> update(hot.get(random.nextInt(3)), Kind.values()[random.nextInt(4)], USUAL.withLockFirst(true), random, 0, false));
    }
    loop(seeds, 400, random -> commitNothing(hot.get(random.nextInt(3)), random));
    BufferedReader orders = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8));
    for (String line; (line = orders.readLine()) != null; ) {
      JsonNode order = JSON.readTree(line);
      Random random = new Random(seeds.nextLong());
      switch (order.get("do").asText()) {
        case "boost" -> boostUntil = System.nanoTime() + (long) (order.get("seconds").asDouble() * 1e9);
        case "aim" -> daemon(() -> aim(order, random));
        case "flood" -> daemon(() -> flood(order));
        default -> throw new IllegalArgumentException(line);
      }
    }
    running = false;
    // A caller that has just seen "running" may yet begin a call, so its thread must end first.
    for (int i = 0; i < 400 && !(THREADS.isEmpty() && OPEN.isEmpty()); i++) sleep(100);
    for (ObjectNode call : OPEN.toArray(new ObjectNode[0])) end(call.put("out", "hung"));
    System.exit(0);
  }

  static void anything(Random random) {
    double where = random.nextDouble();
    String key = where < 0.35 ? hot.get((int) (hot.size() * Math.pow(random.nextDouble(), 2)))
        : where < 0.85 ? "warm/" + (int) Math.pow(2000, random.nextDouble()) : "cold/" + random.nextInt(100_000);
    Options options = random.nextInt(10) == 0 ? USUAL.withTimeout(Duration.ofMillis(2 + random.nextInt(random.nextBoolean() ? 10 : 400))) : USUAL;
    int lot = random.nextInt(100), think = random.nextInt(8) == 0 ? random.nextInt(15) : 0;
    boolean async = random.nextInt(4) == 0;
    if (lot < 28) update(key, Kind.WRITE, options, random, think, async);
    else if (lot < 36) update(key, Kind.MAYBE, options, random, think, async);
    else if (lot < 44) update(key, Kind.NONE, options, random, think, async);
    else if (lot < 49) update(key, Kind.THROW, options, random, think, async);
    else if (lot < 51) update(key, Kind.UNKNOWN_DATABASE, options, random, think, async);
    else if (lot < 53) interrupted(key, random);
    else if (lot < 62) lockAndCommit(key, options, random);
    else if (lot < 78) patch(key, options, random);
    else get(key, options).join();
  }

  static void update(String key, Kind kind, Options options, Random random, int think, boolean async) {
    startUpdate(key, kind, options, random, think, async, false).join();
  }

  static void interrupted(String key, Random random) {
    Random own = new Random(random.nextLong());
    Thread caller = daemon(() -> startUpdate(key, Kind.WRITE, USUAL, own, 0, false, true));
    java.util.concurrent.locks.LockSupport.parkNanos(random.nextInt(6_000_000));
    caller.interrupt();
  }

  /** Each run of the function has an id of its own, and is recorded before it returns. */
  static CompletableFuture<Void> startUpdate(String key, Kind kind, Options options, Random random, int think, boolean async, boolean interrupted) {
    String id = newId();
    Map<String, Boolean> targets = targets(random);
    if (kind == Kind.UNKNOWN_DATABASE) targets.put("nowhere", true);
    AtomicInteger runs = new AtomicInteger(), inside = new AtomicInteger();
    AtomicBoolean overlapped = new AtomicBoolean();
    Map<Integer, Long> previews = new ConcurrentHashMap<>();
    AtomicReference<ObjectNode> last = new AtomicReference<>(JSON.createObjectNode());
    Function<EntityRecord, Change> function = shown -> {
      if (inside.incrementAndGet() > 1) overlapped.set(true);
      try {
        String run = id + "." + runs.incrementAndGet();
        if (shown.isPreview()) previews.put(runs.get(), shown.version());
        ObjectNode seen = view(JSON.createObjectNode(), shown);
        boolean writes = kind == Kind.WRITE || kind == Kind.UNKNOWN_DATABASE || kind == Kind.MAYBE && count(shown, "ledger") % 2 == 0;
        last.set(writes ? seen.put("id", run) : seen);
        sleep(think);
        if (kind == Kind.THROW) throw new Thrown();
        return writes ? change(key, run, shown, targets, JSON.createObjectNode().put("call", id)) : Change.none();
      } finally {
        inside.decrementAndGet();
      }
    };
    ObjectNode call = begin("update", key, options).put("call", id).put("interrupted", interrupted);
    CompletableFuture<Result> future = async ? fencepost.updateAsync(key, options, function) : now(() -> fencepost.update(key, options, function));
    return future.handle((result, error) -> {
      call.setAll(last.get());
      call.put("overlapped", overlapped.get()).put("runs", runs.get()).put("lock_first", options.lockFirst()).set("previews", JSON.valueToTree(previews));
      if (error == null) call.put("out", call.has("id") ? "saved" : "none").put("version", result.version());
      end(error == null ? call : failed(call, error));
      return null;
    });
  }

  static void lockAndCommit(String key, Options options, Random random) {
    boolean stalls = random.nextInt(12) == 0;
    if (stalls) options = USUAL.withLease(Duration.ofMillis(100)).withAutoRenew(false);
    ObjectNode lock = begin("lock", key, options);
    Grant grant;
    try {
      grant = fencepost.lock(key, options);
    } catch (RuntimeException error) {
      end(failed(lock, error));
      return;
    }
    end(view(lock, grant.record()).put("out", "seen").put("token", grant.token()));
    try (grant) {
      if (random.nextInt(10) == 0) return;
      if (stalls) sleep(80 + random.nextInt(random.nextBoolean() ? 40 : 600));
      String id = newId();
      Change change = change(key, id, grant.record(), targets(random), JSON.createObjectNode().put("token", grant.token()));
      ObjectNode commit = begin("commit", key, options).put("id", id);
      try {
        commit.put("version", grant.commit(change).version()).put("out", "saved");
      } catch (RuntimeException error) {
        failed(commit, error);
      }
      end(commit);
    }
  }

  /** An empty commit that passes is recorded as a look at the grant's record, made at the time of the commit. */
  static void commitNothing(String key, Random random) {
    Options options = USUAL.withLease(Duration.ofMillis(20)).withAutoRenew(false);
    try (Grant grant = fencepost.lock(key, options)) {
      sleep(random.nextInt(200));
      ObjectNode call = begin("empty commit", key, options);
      try {
        grant.commit(Change.none());
        view(call, grant.record()).put("out", "seen");
      } catch (RuntimeException error) {
        failed(call, error);
      }
      end(call);
    } catch (RefusedException refusal) {
      // The other callers' locks are judged.
    }
  }

  static void patch(String key, Options options, Random random) {
    int lot = random.nextInt(20);
    ObjectNode terms = JSON.createObjectNode();
    if (lot < 3) {
      Long version = get(key, options).join();
      if (version != null) terms.put("if", version);
    } else if (lot == 3) {
      terms.put("never", "test");
    }
    startPatch(key, options, targets(random).keySet(), terms, random.nextInt(4) == 0).join();
  }

  static CompletableFuture<Void> startPatch(String key, Options options, Collection<String> targets, ObjectNode write, boolean keyed) {
    String id = newId();
    Patch patch = Patch.create().returningParts();
    for (String database : targets) patch = patch.add(database, "/id", '"' + id + '"').increment(database, "/n", 1);
    if (write.has("if")) patch = patch.ifVersion(write.get("if").asLong());
    if (write.has("never")) patch = patch.test("ledger", "/n", "-1");
    if (keyed) patch = patch.idempotencyKey(id);
    write.set("patch", JSON.valueToTree(targets));
    log(write.put("k", "write").put("id", id).put("e", key).put("t", clock()));
    ObjectNode call = begin("patch", key, options).put("id", id);
    return fencepost.patchAsync(key, options, patch).handle((result, error) -> {
      // A repeat leaves out the parts that were deleted since. The judge decides whether it may.
      if (error == null) call.put("out", "saved").put("version", result.version()).put("changed", fingerprint(result, targets.stream().filter(name -> result.part(name).isPresent()).toList()));
      end(error == null ? call : failed(call, error));
      return null;
    });
  }

  static CompletableFuture<Long> get(String key, Options options) {
    ObjectNode call = begin("get", key, options);
    return fencepost.getAsync(key, options).handle((result, error) -> {
      end(error == null ? view(call, result).put("out", "seen") : failed(call, error));
      return error == null ? result.version() : null;
    });
  }

  /** Looks at the keys 100 times a second, and waits for no answer. */
  static void aim(JsonNode order, Random random) {
    List<String> keys = list(order.get("keys"));
    Options options = USUAL.withTimeout(Duration.ofSeconds(3));
    for (int i = 0; i < order.get("seconds").asDouble() * 100 && running; i++) {
      String key = keys.get(random.nextInt(keys.size()));
      int lot = random.nextInt(4);
      if (lot < 2) get(key, options);
      else startUpdate(key, lot == 2 ? Kind.NONE : Kind.THROW, options, random, 0, true, false);
      sleep(10);
    }
  }

  static void flood(JsonNode order) {
    List<String> keys = list(order.get("keys")), targets = list(order.get("databases"));
    Semaphore room = new Semaphore(200);
    for (int i = 0; i < order.get("count").asInt() && running; i++) {
      room.acquireUninterruptibly();
      startPatch(keys.get(i % keys.size()), USUAL, targets, JSON.createObjectNode(), false).whenComplete((none, error) -> room.release());
    }
    room.acquireUninterruptibly(200);
    System.out.println("flooded");
  }

  /** The ledger and up to three more. False deletes the part. */
  static Map<String, Boolean> targets(Random random) {
    Map<String, Boolean> targets = new TreeMap<>(Map.of("ledger", true));
    for (int i = random.nextInt(4); i > 0; i--) targets.put(databases.get(random.nextInt(databases.size())), random.nextInt(15) > 0);
    return targets;
  }

  static Change change(String key, String id, EntityRecord shown, Map<String, Boolean> targets, ObjectNode write) {
    Change.Parts change = Change.none();
    ObjectNode puts = write.putObject("put");
    for (var target : targets.entrySet()) {
      String database = target.getKey();
      if (target.getValue()) {
        long n = count(shown, database) + 1;
        puts.put(database, n);
        change = change.put(database, "{\"id\":\"" + id + "\",\"n\":" + n + ",\"pad\":" + pads.get((int) (crc(id) % pads.size())) + "}");
      } else {
        puts.putNull(database);
        change = change.delete(database);
      }
    }
    log(write.put("k", "write").put("id", id).put("e", key).put("t", clock()).put("base", shown.version()));
    return change;
  }

  static long count(EntityRecord shown, String database) {
    return shown.part(database).map(part -> parse(part).path("n").asLong()).orElse(0L);
  }

  static ObjectNode view(ObjectNode call, EntityRecord shown) {
    if (!shown.unknownParts().isEmpty()) call.set("unknown", JSON.valueToTree(shown.unknownParts()));
    return call.put("v", shown.version()).put("f", fingerprint(shown, shown.knownParts().keySet()));
  }

  static long fingerprint(EntityRecord shown, Collection<String> names) {
    StringBuilder text = new StringBuilder();
    for (String database : new TreeSet<>(names)) {
      JsonNode part = parse(shown.part(database).orElse("{}"));
      text.append(database + "=" + part.path("id").asText() + "," + part.path("n").asText() + "," + crc(part.path("pad").asText()) + ";");
    }
    return crc(text.toString());
  }

  static ObjectNode begin(String kind, String key, Options options) {
    ObjectNode call = JSON.createObjectNode().put("k", kind).put("e", key).put("c", name).put("timeout", options.timeout().toMillis() / 1e3);
    OPEN.add(call);
    return call.put("t0", clock());
  }

  static ObjectNode failed(ObjectNode call, Throwable error) {
    if (error instanceof CompletionException) error = error.getCause();
    if (error instanceof Thrown) return call.put("out", "threw");
    if (error instanceof RefusedException refusal) return call.put("out", "refused").put("code", refusal.code().name());
    return error instanceof UnknownOutcomeException ? call.put("out", "unknown") : call.put("out", "crashed").put("code", error.toString());
  }

  static void end(ObjectNode call) {
    log(call.put("t1", clock()));
    OPEN.remove(call);
  }

  static void log(ObjectNode line) {
    byte[] bytes = (line + "\n").getBytes(StandardCharsets.UTF_8);
    try {
      synchronized (JSON) {
        record.write(bytes);
      }
    } catch (IOException error) {
      error.printStackTrace();
      Runtime.getRuntime().halt(3);
    }
  }

  /** On Linux this is the monotonic clock that Python reads too. */
  static double clock() {
    return System.nanoTime() / 1e9;
  }

  static boolean boosted() {
    return System.nanoTime() < boostUntil;
  }

  static String newId() {
    return name + "-" + CALLS.incrementAndGet();
  }

  static long crc(String text) {
    CRC32 sum = new CRC32();
    sum.update(text.getBytes(StandardCharsets.UTF_8));
    return sum.getValue();
  }

  static JsonNode parse(String text) {
    try {
      return JSON.readTree(text);
    } catch (IOException error) {
      return JSON.createObjectNode().put("id", "not JSON");
    }
  }

  static List<String> list(JsonNode array) {
    List<String> list = new ArrayList<>();
    array.forEach(item -> list.add(item.asText()));
    return list;
  }

  static <T> CompletableFuture<T> now(Supplier<T> call) {
    try {
      return CompletableFuture.completedFuture(call.get());
    } catch (RuntimeException error) {
      return CompletableFuture.failedFuture(error);
    }
  }

  static void loop(Random seeds, int pause, java.util.function.Consumer<Random> step) {
    Random random = new Random(seeds.nextLong());
    daemon(() -> {
      for (sleep(random.nextInt(pause * THIN)); running; sleep(random.nextInt(pause * THIN))) step.accept(random);
    });
  }

  static Thread daemon(Runnable work) {
    Thread thread = new Thread(() -> {
      try {
        work.run();
      } finally {
        THREADS.remove(Thread.currentThread());
      }
    });
    THREADS.add(thread);
    thread.setDaemon(true);
    thread.start();
    return thread;
  }

  static void sleep(long millis) {
    try {
      if (millis > 0) Thread.sleep(millis);
    } catch (InterruptedException interruption) {
      Thread.currentThread().interrupt();
    }
  }
}
