import io.fencepost.client.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;

/** NODES SCENE ARGUMENTS. Every client has the default options, unless a scene says otherwise. */
public class TsScenes {
  static final String WARD = "ward/3";

  public static void main(String[] arguments) throws Exception {
    Fencepost fencepost = Fencepost.connect(arguments[0]);
    for (int i = 0; i < 20; i++) {
      fencepost.update("warm-up/" + arguments[1], TsScenes::visit);
    }
    System.out.println("ready");
    Scanner orders = new Scanner(System.in);
    orders.nextLine();
    switch (arguments[1]) {
      case "stuck" -> // Its first run takes 300 ms. In the second, a service that it calls hangs.
          report(() -> fencepost.update(WARD, record -> {
            if (!record.isPreview()) {
              System.out.println("holds");
            }
            pause(record.isPreview() ? 300 : Long.parseLong(arguments[2]));
            return Change.none();
          }));
      case "ordinary" ->
          report(() -> fencepost.update(WARD, record -> {
            pause(300);
            return visit(record);
          }));
      case "beside" -> { // A quick call that locks first, beside an ordinary one of the same process.
        if (arguments[2].equals("rerun")) {
          fencepost.updateAsync(WARD, record -> {
            pause(300);
            return visit(record);
          });
        }
        pause(1000);
        Options first = Options.DEFAULTS.withLockFirst(true).withTimeout(Duration.ofSeconds(5));
        report(() -> fencepost.update(WARD, first, TsScenes::visit));
      }
      case "order" -> { // Four states of one order, half a second apart, while another client holds the lock.
        Options brief = Options.DEFAULTS.withTimeout(Duration.ofSeconds(8));
        Grant held = Fencepost.connect(arguments[0]).lock(WARD);
        List<CompletableFuture<Result>> calls = new ArrayList<>();
        for (String state : List.of("ordered", "dispensed", "given", "stopped")) {
          calls.add(fencepost.updateAsync(WARD, brief, record -> Change.put("pharmacy", '"' + state + '"')));
          pause(500);
        }
        pause(Long.parseLong(arguments[2]) - 2000);
        held.close();
        calls.forEach(call -> System.out.print(call.join().version() + " "));
        System.out.println(fencepost.get(WARD).part("pharmacy").orElseThrow());
      }
      default -> throw new IllegalArgumentException();
    }
    orders.nextLine();
    System.exit(0);
  }

  static void report(Runnable call) {
    long began = System.nanoTime();
    String end = "returned";
    try {
      call.run();
    } catch (RefusedException refusal) {
      end = refusal.code().name();
    }
    System.out.printf(Locale.ROOT, "%s %.1f%n", end, (System.nanoTime() - began) / 1e9);
  }

  static Change visit(EntityRecord record) {
    return Change.put("billing", String.valueOf(record.part("billing").map(Long::parseLong).orElse(0L) + 1));
  }

  static void pause(long millis) {
    try {
      Thread.sleep(millis);
    } catch (InterruptedException e) {
      throw new IllegalStateException(e);
    }
  }
}
