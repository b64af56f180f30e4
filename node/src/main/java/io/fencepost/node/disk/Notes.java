package io.fencepost.node.disk;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import com.google.common.primitives.Longs;
import io.fencepost.node.transport.Echoes;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a node keeps in memory that outlives its process, and not its machine's next boot: a note
 * for each replica, and its {@link Echoes} (journal/evidence-outside-the-disks.md). Any thread may
 * call.
 *
 * <p>The node's own note begins with an epoch. Only a replica's note of that epoch vouches for a
 * disk, so one write withdraws them all, even those of replicas that are not open.
 */
public final class Notes implements Echoes.Memory {
  private static final Logger LOG = LoggerFactory.getLogger(Notes.class);
  private static final Path BOOT_ID = Path.of("/proc/sys/kernel/random/boot_id");

  /** Raise it when a number changes its meaning. The upgrade is then like a reboot. */
  private static final int FORMAT = 1;

  static final String OWN = "node";
  static final int OWN_NUMBERS = 1 + Echoes.MOST_NUMBERS;

  private final @Nullable Path folder;
  private final long owner;
  private final NoteFile own;

  /** The first and the last of some epochs that only failures of the disk have ended. */
  private final NoteFile failures;

  private final long epochAtStart;
  private final long epochBeforeFailures;
  private boolean hasGoneBack;
  private long epoch;
  private long[] echoes;

  private Notes(@Nullable Path folder, long owner, boolean mayVouch) {
    this.folder = folder;
    this.owner = owner;
    own = file(OWN, OWN_NUMBERS);
    long[] numbers = own.read().orElseGet(() -> new long[] {new SecureRandom().nextLong()});
    epochAtStart = epoch = mayVouch ? numbers[0] : numbers[0] + 1;
    echoes = Arrays.copyOfRange(numbers, 1, numbers.length);
    failures = file("failures", 2);
    epochBeforeFailures =
        failures
            .read()
            .filter(it -> it.length == 2 && it[1] == epochAtStart)
            .map(it -> it[0])
            .orElse(epochAtStart);
    write();
  }

  /**
   * @param node differs for each node of each founding of a cluster. Another's notes are not read.
   */
  public static Notes open(Optional<Path> folder, long node) {
    if (folder.isPresent()) {
      try {
        String boot = FORMAT + " " + node + " " + Files.readString(BOOT_ID);
        long owner = Hashing.sha256().hashString(boot, UTF_8).asLong();
        return new Notes(folder.get(), owner, StrayNotes.gatherIn(folder.get(), owner));
      } catch (IOException | UncheckedIOException e) {
        LOG.warn("This node keeps no notes ({}), so each start waits for all peers", e.toString());
      }
    }
    return new Notes(null, 0, false);
  }

  /** Only a note that names it may vouch at this start, and new notes must name it. */
  public long epoch() {
    return epochAtStart;
  }

  /** Whether that epoch has ended, and for no other reason than failures of the disk. */
  boolean hasOnlyFailedSince(long earlier) {
    return Long.compareUnsigned(earlier - epochBeforeFailures, epochAtStart - epochBeforeFailures)
        < 0;
  }

  /** The next start is guarded, but the notes can still show that the log is no old copy. */
  synchronized void diskFailed() {
    if (!hasGoneBack) {
      epoch = epochAtStart + 1;
      write();
      failures.write(epochBeforeFailures, epoch);
    }
  }

  /** The notes themselves may hold less than was promised. */
  @Override
  public synchronized void vouchForNothing() {
    hasGoneBack = true;
    failures.write();
    epoch = epochAtStart + 1;
    write();
  }

  @Override
  public synchronized long[] echoes() {
    return echoes.clone();
  }

  @Override
  public synchronized void keepEchoes(long[] numbers) {
    echoes = numbers;
    write();
  }

  private void write() {
    own.write(Longs.concat(new long[] {epoch}, echoes));
  }

  public NoteFile file(String name, int mostNumbers) {
    return new NoteFile(folder == null ? null : folder.resolve(name), owner, mostNumbers);
  }
}
