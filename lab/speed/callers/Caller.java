import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** Updates through the Java client, which parses no part. lab/speed/interfaces runs it. */
final class Caller {
  private static final int KEYS = 16;

  public static void main(String[] arguments) throws Exception {
    String first = Files.readString(Path.of(System.getenv("PART")));
    try (Fencepost fencepost = Fencepost.connect(System.getenv("NODES"))) {
      for (int round = 0; round < 2; round++) {
        List<Long> waits = new ArrayList<>();
        long until = System.nanoTime() + (long) (1e9 * Double.parseDouble(arguments[0]));
        for (long began; (began = System.nanoTime()) < until; ) {
          fencepost.update(
              System.getenv("KEYS") + "-" + waits.size() % KEYS,
              record -> Change.put("records", record.part("records").orElse(first)));
          waits.add((System.nanoTime() - began) / 1_000);
        }
        System.out.println(waits);
      }
      System.in.read();
    }
  }
}
