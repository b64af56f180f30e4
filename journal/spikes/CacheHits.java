import io.fencepost.harness.workload.Arrivals;
import io.fencepost.harness.workload.Draws;
import io.fencepost.harness.workload.Workload;
import io.fencepost.harness.workload.WriteIds;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Counts, on a workload's own draws, how often a client would know an entity's latest version if it
 * remembered its last writes. See journal/one-exchange.md.
 *
 * <p>Run it as {@code java -cp '.build/BUILD/*' CacheHits.java WORKLOAD REMEMBERED...}.
 */
final class CacheHits {
  public static void main(String[] arguments) throws Exception {
    Workload workload = Workload.read(Path.of(arguments[0]));
    for (int i = 1; i < arguments.length; i++) {
      count(workload, Integer.parseInt(arguments[i]));
    }
  }

  private static void count(Workload workload, int remembered) {
    Draws draws = new Draws(workload);
    int[] versions = new int[draws.entities()];
    Cache[] caches = new Cache[workload.clients()];
    Arrays.setAll(caches, client -> new Cache(remembered));
    long updates = 0;
    long latest = 0;
    long stale = 0;
    for (Arrivals next = new Arrivals(workload, 0); next.advance(); updates++) {
      int rank = draws.rank(WriteIds.of(0, next.sequence()));
      int entity = draws.entity(workload.traffic().get(0).keys(), rank, next.dueSeconds());
      Integer known = caches[next.client()].put(entity, ++versions[entity]);
      if (known != null && known + 1 == versions[entity]) {
        latest++;
      } else if (known != null) {
        stale++;
      }
    }
    System.out.printf(
        "%s, %d remembered: of %d updates, %.3f%% know the latest version and %.2f%% a stale one%n",
        workload.name(), remembered, updates, 100.0 * latest / updates, 100.0 * stale / updates);
  }

  private static final class Cache extends LinkedHashMap<Integer, Integer> {
    private final int most;

    Cache(int most) {
      super(16, 0.75f, true);
      this.most = most;
    }

    @Override
    protected boolean removeEldestEntry(Map.Entry<Integer, Integer> eldest) {
      return size() > most;
    }
  }
}
