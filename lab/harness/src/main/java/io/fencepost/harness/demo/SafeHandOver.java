package io.fencepost.harness.demo;

import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** The same two writers, and an even slower database, through Fencepost. */
final class SafeHandOver implements Act {
  private static final String PATIENT = "patient/42";
  private static final String DOCTOR_FIRST = "[\"penicillin\",\"latex\"]";
  private static final String NURSE_FIRST = "[\"latex\",\"penicillin\"]";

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
      narrator.event("nurse", "asks for the lock, and waits");
      CompletableFuture<Long> nursesToken =
          nurse
              .lockAsync(PATIENT)
              .thenApplyAsync(
                  second -> {
                    narrator.event(
                        "nurse", "is granted token %d, with %s", second.token(), allergies(second));
                    return add(stage, "nurse", nurse, second, "latex");
                  });
      long doctorsToken = add(stage, "doctor", doctor, first, "penicillin");
      long last = Math.max(doctorsToken, nursesToken.join());

      stage.cluster().resume("pharmacy");
      Polling.until(Duration.ofSeconds(30), () -> pharmacy.get(PATIENT).getToken() == last);
      String stored = pharmacy.get(PATIENT).getValue().toStringUtf8();
      String both = last == doctorsToken ? NURSE_FIRST : DOCTOR_FIRST;
      narrator.event("pharmacy", "wakes up, and is given both updates in order");
      narrator.blankLine();
      narrator.check(stored.equals(both), "The database holds %s.", both);
    }
  }

  private static long add(
      Stage stage, String writer, Fencepost client, Grant first, String allergy) {
    return stage.prescribe(
        writer, client, PATIENT, first, grant -> Allergies.with(allergies(grant), allergy));
  }

  private static String allergies(Grant grant) {
    return grant.record().part("pharmacy").orElse(Allergies.NONE);
  }
}
