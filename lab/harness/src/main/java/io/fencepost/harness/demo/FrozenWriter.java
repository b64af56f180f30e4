package io.fencepost.harness.demo;

import com.google.protobuf.ByteString;
import io.fencepost.client.Change;
import io.fencepost.client.Fencepost;
import io.fencepost.client.Grant;
import io.fencepost.client.RefusedException;
import io.fencepost.harness.cluster.Polling;
import io.fencepost.protocol.Answer;
import io.fencepost.protocol.Code;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.StoreClient;
import java.time.Duration;
import java.util.List;
import java.util.Locale;

/** A writer stops dead while it holds the lock, and wakes up believing that it still does. */
final class FrozenWriter implements Act {
  private static final String PATIENT = "patient/7";
  private static final String OLD_DOSE = "{\"dose_mg\":50}";
  private static final String NEW_DOSE = "{\"dose_mg\":5}";
  private static final Duration FREEZE = Duration.ofSeconds(8);

  @Override
  public String title() {
    return "A frozen writer is fenced";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        A server takes the lock and then does nothing at all for %d s, as in a long garbage
        collection. When it wakes up, it tries to write a dose that is no longer right.
        """,
        FREEZE.toSeconds());
    try (Fencepost serverA = stage.connect();
        Fencepost serverB = stage.connect();
        StoreClient pharmacy = stage.store("pharmacy")) {
      Grant stale = serverA.lock(PATIENT, serverA.options().withAutoRenew(false));
      long frozenNanos = System.nanoTime();
      narrator.event("server A", "is granted token %d, and freezes", stale.token());

      Grant fresh = serverB.lock(PATIENT);
      Duration waited = Duration.ofNanos(System.nanoTime() - frozenNanos);
      narrator.event(
          "server B",
          "is granted token %d after %.1f s, when A's lease has run out",
          fresh.token(),
          waited.toMillis() / 1e3);
      long saved = stage.prescribe("server B", serverB, PATIENT, fresh, grant -> NEW_DOSE);

      Polling.until(FREEZE, () -> System.nanoTime() - frozenNanos >= FREEZE.toNanos());
      boolean fenced = isFenced(stale, narrator);
      Polling.until(Duration.ofSeconds(30), () -> pharmacy.get(PATIENT).getToken() == saved);
      Answer.Verdict verdict = writeDirectly(pharmacy, stale);
      narrator.event(
          "server A",
          "goes straight to the database with token %d: %s",
          stale.token(),
          verdict.name().toLowerCase(Locale.ROOT));

      narrator.blankLine();
      narrator.check(
          fenced && verdict == Answer.Verdict.STALE,
          "Fencepost and the database both refused the old token.");
    }
  }

  private static boolean isFenced(Grant stale, Narrator narrator) {
    try {
      stale.commit(Change.put("pharmacy", OLD_DOSE));
      narrator.event("server A", "wakes up and commits %s: saved", OLD_DOSE);
      return false;
    } catch (RefusedException refused) {
      narrator.event("server A", "wakes up and commits %s: %s", OLD_DOSE, refused.code());
      return refused.code() == Code.FENCED;
    }
  }

  private static Answer.Verdict writeDirectly(StoreClient store, Grant grant) {
    Write write =
        Write.newBuilder()
            .setEntity(PATIENT)
            .setToken(grant.token())
            .setPrevious(grant.record().version())
            .setValue(ByteString.copyFromUtf8(OLD_DOSE))
            .build();
    return store.apply(List.of(write)).join().get(0).getVerdict();
  }
}
