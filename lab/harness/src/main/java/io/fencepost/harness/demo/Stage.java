package io.fencepost.harness.demo;

import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.Options;
import io.fencepost.client.RefusedException;
import io.fencepost.harness.audit.Audit;
import io.fencepost.harness.audit.Writers;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.protocol.Code;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.function.Function;
import java.util.stream.IntStream;

/** What every act shares. */
record Stage(LocalCluster cluster, Audit audit, Narrator narrator) {
  /** The databases that are written through Fencepost. */
  static final List<String> DATABASES = List.of("records", "pharmacy", "billing");

  /** The database of the first act, which is written without Fencepost. */
  static final String UNPROTECTED_DATABASE = "legacy";

  static final List<String> PATIENTS =
      IntStream.range(1_000, 1_500).mapToObj(number -> "patient/" + number).toList();

  private static final Options PATIENT_CALLS = Options.DEFAULTS.withTimeout(Duration.ofMinutes(2));
  private static final int WARD_WRITERS = 16;

  /** One more application server. */
  Fencepost connect() {
    return Fencepost.builder(cluster.endpoints()).options(PATIENT_CALLS).connect();
  }

  StoreClient store(String database) {
    return new StoreClient(cluster.process(database).address());
  }

  /**
   * Commits a new value for the pharmacy, and returns the token that it was saved under. If an
   * election has voided the grant, it locks again and redoes the change, as any application must.
   */
  long prescribe(
      String writer, Fencepost client, String entity, Grant first, Function<Grant, String> change) {
    for (Grant grant = first; ; grant = client.lock(entity)) {
      String value = change.apply(grant);
      narrator.event(writer, "commits %s", value);
      try {
        audit.commit(entity, grant, Map.of("pharmacy", value)).join();
        return grant.token();
      } catch (CompletionException failure) {
        if (!(failure.getCause() instanceof RefusedException refused
            && refused.code() == Code.FENCED)) {
          throw failure;
        }
        narrator.event(writer, "has lost the lock meanwhile, and takes it again");
      }
    }
  }

  /** Everyday traffic: updates to many patients, each for all the databases. */
  Writers startWards(Fencepost client) {
    return new Writers(audit, PATIENTS, DATABASES).add(WARD_WRITERS, client);
  }
}
