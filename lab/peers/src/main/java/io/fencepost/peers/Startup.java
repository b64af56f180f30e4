package io.fencepost.peers;

import io.fencepost.harness.cluster.Polling;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;

/** Waits for servers, which an operator may be starting by hand on other machines. */
public final class Startup {
  private static final Duration LIMIT = Duration.ofMinutes(3);

  private Startup() {}

  public static <T> T await(String what, Supplier<Optional<T>> attempt) {
    return Polling.first(LIMIT, attempt)
        .orElseThrow(
            () ->
                new IllegalStateException(
                    "waited %d minutes in vain for %s; the servers' logs may say why"
                        .formatted(LIMIT.toMinutes(), what)));
  }
}
