package io.fencepost.harness.demo;

import com.google.protobuf.ByteString;
import io.fencepost.protocol.Write;
import io.fencepost.targets.store.StoreClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;

/** Today's bug, committed against a real store: the lock is released before the write lands. */
final class LostUpdate implements Act {
  private static final String PATIENT = "patient/42";

  private final Lock lock = new ReentrantLock();

  @Override
  public String title() {
    return "Without Fencepost: an update is lost";
  }

  @Override
  public void play(Stage stage, Narrator narrator) {
    narrator.explain(
        """
        A doctor and a nurse each add an allergy to the same patient. Both take a lock, but
        each releases it while the write is still on its way to a slow database.
        """);
    try (StoreClient store = stage.store(Stage.UNPROTECTED_DATABASE)) {
      CompletableFuture<Void> networkClears = new CompletableFuture<>();
      CompletableFuture<Void> first = add(store, narrator, "doctor", "penicillin", networkClears);
      CompletableFuture<Void> second = add(store, narrator, "nurse", "latex", first);
      networkClears.complete(null);
      second.join();

      String allergies = read(store);
      narrator.blankLine();
      if (allergies.contains("penicillin")) {
        narrator.check(false, "The doctor's update is lost, as it is today.");
      } else {
        narrator.alarm(
            "The database holds %s. The penicillin allergy is gone, and nobody saw an error.",
            allergies);
      }
    }
  }

  /** Returns the write, which lands only after {@code delay} has completed. */
  private CompletableFuture<Void> add(
      StoreClient store,
      Narrator narrator,
      String writer,
      String allergy,
      CompletableFuture<Void> delay) {
    lock.lock();
    try {
      String before = read(store);
      String after = Allergies.with(before, allergy);
      narrator.event(writer, "takes the lock and reads %s", before);
      narrator.event(writer, "sends %s, and releases the lock", after);
      return delay.thenRunAsync(
          () -> {
            overwrite(store, after);
            narrator.event("database", "the %s's write lands: %s", writer, read(store));
          });
    } finally {
      lock.unlock();
    }
  }

  private static String read(StoreClient store) {
    ByteString value = store.get(PATIENT).getValue();
    return value.isEmpty() ? Allergies.NONE : value.toStringUtf8();
  }

  /** Taking whatever token comes next makes the store a plain one, where the last write wins. */
  private static void overwrite(StoreClient store, String value) {
    long current = store.get(PATIENT).getToken();
    Write write =
        Write.newBuilder()
            .setEntity(PATIENT)
            .setPrevious(current)
            .setToken(current + 1)
            .setValue(ByteString.copyFromUtf8(value))
            .build();
    store.apply(List.of(write)).join();
  }
}
