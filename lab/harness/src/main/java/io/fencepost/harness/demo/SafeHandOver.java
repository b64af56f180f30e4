package io.fencepost.harness.demo;

import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The same two writers, and an even slower database, through Fencepost. */
final class SafeHandOver implements Act {
  private static final String PATIENT = "patient/42";
  private static final String BOTH = "[\"penicillin\",\"latex\"]";

  @Override
  public String title() {
    return "With Fencepost: both updates survive";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        The same two again, and this time the database is frozen outright. The lock passes on
        only once the update is synced on a majority of nodes, and it comes with the latest
        record, so nobody has to read a database that lags.
        """);
    try (Fencepost doctor = stage.connect();
        Fencepost nurse = stage.connect();
        StoreClient pharmacy = stage.store("pharmacy")) {
      stage.cluster().pause("pharmacy");
      Grant first = doctor.lock(PATIENT);
      narrator.event("doctor", "is granted token %d, with %s", first.token(), allergies(first));
      CompletableFuture<Grant> waiting = nurse.lockAsync(PATIENT);
      narrator.event("nurse", "asks for the lock, and waits");
      add(stage, "doctor", first, "penicillin");

      Grant second = waiting.join();
      narrator.event("nurse", "is granted token %d, with %s", second.token(), allergies(second));
      add(stage, "nurse", second, "latex");

      stage.cluster().resume("pharmacy");
      Polling.until(
          Duration.ofSeconds(30), () -> pharmacy.get(PATIENT).getToken() == second.token());
      String stored = pharmacy.get(PATIENT).getValue().toStringUtf8();
      narrator.event("pharmacy", "wakes up, and is given both updates in order");
      narrator.blankLine();
      narrator.check(stored.equals(BOTH), "The database holds %s.", BOTH);
    }
  }

  private static void add(Stage stage, String writer, Grant grant, String allergy) {
    String allergies = Allergies.with(allergies(grant), allergy);
    stage.audit().commit(PATIENT, grant, Map.of("pharmacy", allergies)).join();
    stage.narrator().event(writer, "commits %s: saved", allergies);
  }

  private static String allergies(Grant grant) {
    return grant.record().part("pharmacy").orElse(Allergies.NONE);
  }
}
