import io.fencepost.client.Change;
import io.fencepost.client.EntityRecord;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Patch;
import io.fencepost.client.RefusedException;
import io.fencepost.client.UnknownOutcomeException;
import java.io.BufferedOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Callers of one Java client, who print a JSON line for each call until their input ends.
 *
 * <p>An update counts and signs its parts just as a patch does, so both are recorded as patches.
 * Arguments: addresses, databases, seed, callers, milliseconds of rest between calls.
 */
public final class JavaLoad {
  private static final Pattern COUNT = Pattern.compile("\"count\":\\s*(\\d+)");
  private static final PrintStream OUT =
      new PrintStream(new BufferedOutputStream(System.out), false, StandardCharsets.UTF_8);
  private static volatile boolean ended;

  private final Fencepost fencepost;
  private final List<String> databases;
  private final Random random;

  private JavaLoad(Fencepost fencepost, String databases, long seed) {
    this.fencepost = fencepost;
    this.databases = new ArrayList<>(List.of(databases.split(",")));
    this.random = new Random(seed);
  }

  public static void main(String[] arguments) throws Exception {
    try (Fencepost fencepost = Fencepost.connect(arguments[0])) {
      List<Thread> threads = new ArrayList<>();
      for (int n = 0; n < Integer.parseInt(arguments[3]); n++) {
        long seed = Long.parseLong(arguments[2]) * 1000 + n;
        JavaLoad caller = new JavaLoad(fencepost, arguments[1], seed);
        String name = "java." + n;
        Thread thread = new Thread(() -> caller.run(name, Long.parseLong(arguments[4])));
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
    }
    OUT.flush();
  }

  private void run(String name, long restMillis) {
    for (int calls = 0; !ended; calls++) {
      String entity = drawEntity();
      String write = name + "." + calls;
      Collections.shuffle(databases, random);
      List<String> targets = databases.subList(0, 1 + random.nextInt(databases.size()));
      Map<String, String> named = new HashMap<>();
      targets.forEach(database -> named.put(database, "[]"));
      String request =
          "\"kind\":\"patch\",\"write\":\"" + write + "\",\"body\":{\"parts\":" + json(named) + "}";
      switch (random.nextInt(4)) {
        case 0 -> call(entity, "\"kind\":\"read\"", () -> shown(fencepost.get(entity)));
        case 1 -> call(entity, request, () -> patch(entity, write, targets));
        default -> call(entity, request, () -> update(entity, write, targets));
      }
      rest(restMillis);
    }
  }

  /** A few entities get a third of the calls, so that callers share grants. */
  private String drawEntity() {
    return switch (random.nextInt(3)) {
      case 0 -> "hot/" + random.nextInt(4);
      case 1 -> "warm \u00e9%/" + random.nextInt(2000);
      default -> "cold/" + random.nextInt(1_000_000);
    };
  }

  private String patch(String entity, String write, List<String> targets) {
    Patch patch = Patch.create().returningParts();
    for (String database : targets) {
      patch = patch.increment(database, "/count", 1).add(database, "/by", '"' + write + '"');
    }
    return shown(fencepost.patch(entity, patch));
  }

  private String update(String entity, String write, List<String> targets) {
    Map<String, String> parts = new HashMap<>();
    long version =
        fencepost.update(entity, record -> change(record, write, targets, parts)).version();
    return answer(version, parts);
  }

  private static Change change(
      EntityRecord record, String write, List<String> targets, Map<String, String> parts) {
    Change.Parts change = Change.none();
    for (String database : targets) {
      Matcher count = COUNT.matcher(record.part(database).orElse(""));
      long next = count.find() ? Long.parseLong(count.group(1)) + 1 : 1;
      parts.put(database, "{\"count\":" + next + ",\"by\":\"" + write + "\"}");
      change = change.put(database, parts.get(database));
    }
    return change;
  }

  /** The statuses are the record's: -1 wrote nothing, and 0 is unknown. */
  private static void call(String entity, String request, Supplier<String> call) {
    long sent = System.nanoTime();
    String result;
    try {
      result = "200,\"answer\":" + call.get();
    } catch (RefusedException refused) {
      result = "-1,\"answer\":{\"refused\":\"" + refused.code() + "\"}";
    } catch (UnknownOutcomeException unknown) {
      result = "0,\"answer\":{}";
    }
    OUT.println(
        "{\"entity\":\"%s\",%s,\"sent\":%d,\"got\":%d,\"status\":%s}"
            .formatted(entity, request, sent, System.nanoTime(), result));
  }

  private static String shown(EntityRecord record) {
    return answer(record.version(), record.parts());
  }

  private static String answer(long version, Map<String, String> parts) {
    return "{\"version\":" + version + ",\"parts\":" + json(parts) + "}";
  }

  private static String json(Map<String, String> values) {
    return values.entrySet().stream()
        .map(entry -> '"' + entry.getKey() + "\":" + entry.getValue())
        .collect(Collectors.joining(",", "{", "}"));
  }

  private static void rest(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException interrupted) {
      throw new IllegalStateException(interrupted);
    }
  }
}
