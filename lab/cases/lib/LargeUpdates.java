import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.FencepostException;
import io.fencepost.client.Options;
import java.time.Duration;

/** Sends three updates of 4 KB, and gives each ten seconds: NODES. */
public class LargeUpdates {
  public static void main(String[] arguments) {
    try (Fencepost fencepost = Fencepost.connect(arguments[0])) {
      Options options = fencepost.options().withTimeout(Duration.ofSeconds(10));
      Change note = Change.put("records", '"' + "x".repeat(4_000) + '"');
      for (int i = 0; i < 3; i++) {
        try {
          fencepost.update("patient/" + i, options, record -> note);
          System.out.println(i + ": saved");
        } catch (FencepostException failure) {
          System.out.println(i + ": " + failure.getClass().getSimpleName());
        }
      }
    }
  }
}
