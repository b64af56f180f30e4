package io.fencepost.node.engine;

import com.google.common.base.Throwables;
import io.fencepost.core.Shard;
import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.base.Fatal;
import io.fencepost.raft.Contradiction;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a running node does about a replica's files that are not what was written. The state in
 * memory may have come from them, so it stops. A marker makes the next start rebuild the replica.
 */
final class Damage {
  private static final Logger LOG = LoggerFactory.getLogger(Damage.class);
  private static final String MARKER = "DAMAGED";

  private Damage() {}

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

  static boolean isMarkedIn(Path folder) {
    return Files.exists(folder.resolve(MARKER));
  }

  /** Damage that cannot be marked is found again. */
  static void markAndHalt(Path folder, DamagedDataException damage) {
    try (FileChannel names = FileChannel.open(folder)) {
      Files.writeString(
          folder.resolve(MARKER),
          "The next start rebuilds this replica.\n",
          StandardOpenOption.CREATE,
          StandardOpenOption.SYNC);
      names.force(true);
    } catch (IOException e) {
      LOG.error("Could not mark {} as damaged", folder, e);
    }
    throw Fatal.stop(
        "%s is damaged: %s. Start the node again, and it rebuilds from its peers."
            .formatted(folder, damage.getMessage()),
        damage);
  }
}
