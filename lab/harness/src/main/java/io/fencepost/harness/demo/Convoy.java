package io.fencepost.harness.demo;

import io.fencepost.client.Fencepost;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.Polling;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;

/** Ever more writers want one and the same entity. */
final class Convoy implements Act {
  private static final String ENTITY = "stock/flu-vaccine";
  private static final String DATABASE = "pharmacy";
  private static final int SERVERS = 10;
  private static final List<Integer> CROWDS = List.of(10, 500, 5_000);
  private static final Duration EACH_CROWD = Duration.ofSeconds(3);

  @Override
  public String title() {
    return "A convoy on one record";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        Writers on %d servers all count doses of the same vaccine. An ordinary lock admits one
        for each disk sync, however many wait. Fencepost runs a server's waiting writers back to
        back and syncs them together, each with a token of its own.
        """,
        SERVERS);
    List<Fencepost> servers = Stream.generate(stage::connect).limit(SERVERS).toList();
    try {
      servers.forEach(server -> server.get(ENTITY));
      long saved = 0;
      for (int crowd : CROWDS) {
        saved += runCrowd(stage, servers, crowd);
      }
      narrator.blankLine();
      narrator.check(
          Writers.count(servers.get(0).get(ENTITY), DATABASE) == saved,
          "The count stands at %,d, which is exactly how many updates were saved.",
          saved);
    } finally {
      servers.forEach(Fencepost::close);
    }
  }

  private static long runCrowd(Stage stage, List<Fencepost> servers, int crowd) {
    long startNanos = System.nanoTime();
    Writers writers = new Writers(stage.audit(), List.of(ENTITY), List.of(DATABASE));
    try (writers) {
      servers.forEach(server -> writers.add(crowd / SERVERS, server));
      Polling.sleep(EACH_CROWD);
    }
    stage
        .narrator()
        .event(
            "convoy",
            "%,5d writers: %,7.0f updates a second, longest wait %,5d ms",
            crowd,
            writers.saved() * 1e9 / (System.nanoTime() - startNanos),
            writers.longestWait().toMillis());
    return writers.saved();
  }
}
