import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.fencepost.client.Change;
import io.fencepost.client.Deliveries;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.client.UnknownOutcomeException;
import java.io.File;
import java.io.PrintStream;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;

/** ENDPOINTS SEED RECORD URL... Sends events through shared turns and previews, and waits for delivery, until the input ends. See orders.py. */
public class Prescribers {
  static final ObjectMapper JSON = new ObjectMapper();
  static final Map<String, String> urls = new TreeMap<>();
  static final Map<String, Queue<Connection>> idle = new HashMap<>();
  static volatile boolean running = true;
  static JsonNode pads;
  static PrintStream record;

  public static void main(String[] args) throws Exception {
    Thread.setDefaultUncaughtExceptionHandler((thread, error) -> { error.printStackTrace(); Runtime.getRuntime().halt(1); });
    Random seeds = new Random(Long.parseLong(args[1]));
    pads = JSON.readTree(new File(args[2], "keys.json")).get("pads");
    record = new PrintStream(new File(args[2], "prescribers.jsonl"));
    for (String url : Arrays.copyOfRange(args, 3, args.length)) urls.put(url.substring(url.lastIndexOf('/') + 1), url);
    urls.keySet().forEach(name -> idle.put(name, new ConcurrentLinkedQueue<>()));
    List<Thread> threads = new ArrayList<>();
    try (Fencepost first = Fencepost.connect(args[0]); Fencepost second = Fencepost.connect(args[0])) {
      for (int i = 0; i < 12; i++) {
        Fencepost client = i % 2 == 0 ? first : second;
        Random random = new Random(seeds.nextLong());
        boolean waits = i < 4;
        threads.add(new Thread(() -> {
          while (running) {
            // All wake together, and most want the same entity, so that they share turns.
            java.util.concurrent.locks.LockSupport.parkNanos(200_000_000 - System.nanoTime() % 200_000_000);
            prescribe(client, "chart/" + (random.nextInt(4) == 0 ? random.nextInt(40) : System.nanoTime() / 200_000_000 % 40), random, waits);
          }
        }));
      }
      threads.forEach(Thread::start);
      System.in.readAllBytes();
      running = false;
      for (Thread thread : threads) thread.join();
    }
    record.close();
  }

  static void prescribe(Fencepost client, String entity, Random random, boolean waits) {
    String name = List.copyOf(urls.keySet()).get(random.nextInt(urls.size()));
    boolean before = waits && random.nextBoolean(), withPart = random.nextBoolean();
    int count = random.nextInt(4);
    Options options = client.options().withTimeout(Duration.ofSeconds(3)).withLease(Duration.ofSeconds(1));
    List<ObjectNode> runs = Collections.synchronizedList(new ArrayList<>());
    double start = clock();
    long version = 0;
    String out = "saved";
    try {
      version = client.update(entity, before ? options.withLockAfterDelivery(name) : options, shown -> {
        if (before) look("grant", name, entity, shown.version(), start);
        String id = "java-" + UUID.randomUUID();
        ObjectNode run = line("order", entity, 0, start).put("id", id).put("base", shown.version()).put("out", "refused");
        run.set("parts", JSON.valueToTree(withPart ? Map.of(name, true) : Map.of()));
        run.putObject("events").put("tray", 1).put(name, count);
        runs.add(run);
        Change.Parts change = Change.event("tray", type(id, 0), value(id, 0));
        for (int place = 0; place < count; place++) change = change.event(name, type(id, place), value(id, place));
        return withPart ? change.put(name, "{\"id\":\"%s\",\"n\":%d,\"pad\":\"\"}".formatted(id, count)) : change;
      }).version();
    } catch (RefusedException refused) {
      out = "refused";
    } catch (UnknownOutcomeException unknown) {
      out = "unknown";
    }
    List<ObjectNode> ended = List.copyOf(runs);
    if (!ended.isEmpty()) ended.get(ended.size() - 1).put("out", out).put("version", version); // Only the last run may be saved.
    ended.forEach(run -> record.println(run.put("t1", clock())));
    if (waits && !before && version > 0) await(client, name, entity, version);
  }

  static void await(Fencepost client, String name, String entity, long version) {
    double start = clock();
    try {
      Deliveries deliveries = client.awaitDelivery(entity, version, name);
      ObjectNode line = line("wait", entity, version, start).put("t1", clock()).put("delivered", deliveries.delivered());
      if (deliveries.delivered()) look("write", name, entity, version, start);
      line.putArray("awaited").add(name);
      ObjectNode states = line.putObject("states");
      deliveries.databases().forEach(each -> states.put(each.database(), each.state().name().toLowerCase(Locale.ROOT)));
      record.println(line);
    } catch (RefusedException | UnknownOutcomeException unanswered) {
      // It has claimed nothing.
    }
  }

  static void look(String why, String name, String entity, long version, double start) {
    ObjectNode line = line("look", entity, version, start).put("why", why).put("database", name).put("told", clock());
    String id = name.startsWith("pg") ? "value::json->>'id'" : "json_value(value, '$.id')";
    String part = name.endsWith("columns") ? "wid from patients" : id + (name.endsWith("parts") ? " from fencepost_parts" : " from latest");
    try {
      Connection connection = idle.get(name).poll();
      if (connection == null) connection = DriverManager.getConnection(urls.get(name), "fp", "");
      try (var statement = connection.createStatement(); var row = statement.executeQuery(
          "select count(*), (select %s where entity = '%s') from orders where entity = '%2$s' and token <= %d".formatted(part, entity, version))) {
        row.next();
        line.put("count", row.getLong(1)).put("part", row.getString(2));
      }
      idle.get(name).add(connection);
    } catch (SQLException down) {
      System.err.println(down);
    }
    record.println(line.put("t1", clock()));
  }

  static ObjectNode line(String kind, String entity, long version, double start) {
    return JSON.createObjectNode().put("k", kind).put("e", entity).put("version", version).put("t0", start);
  }

  static String type(String id, int place) {
    return lot(id, place) % 3 < 2 ? "order" : "refund";
  }

  static String value(String id, int place) {
    return "{\"id\":\"%s\",\"pad\":%s}".formatted(id, pads.get((int) (lot(id, place) % pads.size())).asText());
  }

  static long lot(String id, int place) {
    var crc = new java.util.zip.CRC32();
    crc.update((id + "." + place).getBytes());
    return crc.getValue();
  }

  static double clock() {
    return System.nanoTime() / 1e9;
  }
}
