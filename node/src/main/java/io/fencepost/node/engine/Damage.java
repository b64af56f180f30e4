package io.fencepost.node.engine;

import com.google.common.base.Throwables;
import io.fencepost.core.Shard;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.raft.Contradiction;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Why a running replica is closed, and opened anew as at a start.
 *
 * @param condemns whether its log or snapshot is known to be damaged. Otherwise the opening tells.
 */
record Damage(Throwable cause, boolean condemns) {
  private static final String MARKER = "DAMAGED";

  static Optional<DamagedDataException> in(Throwable thrown) {
    // Only an override makes terms leap. After any other contradiction this copy may be the true
    // one.
    if (thrown instanceof Contradiction found && found.termsAhead() >= Shard.FORGOTTEN_TERMS / 2) {
      return Optional.of(
          new DamagedDataException("it holds entries that an override gave up", thrown));
    }
    return Throwables.getCausalChain(thrown).stream()
        .filter(DamagedDataException.class::isInstance)
        .map(DamagedDataException.class::cast)
        .findFirst();
  }

  /** Earlier versions stopped at damage, and left a marker for the next start. */
  static boolean isMarkedIn(Path folder) {
    return Files.exists(folder.resolve(MARKER));
  }
}
