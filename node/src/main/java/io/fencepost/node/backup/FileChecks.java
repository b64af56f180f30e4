package io.fencepost.node.backup;

import io.fencepost.protocol.BackupFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;

/**
 * What a writer knows of the files in its folder. A file is read when it is first met, and whenever
 * its time of writing has changed. Rot changes no time, so all are also read again in turn. Any
 * thread may call it.
 */
final class FileChecks {
  private static final Duration FULL_TURN = Duration.ofHours(1);
  private static final long LEAST_SHARE_BYTES = 64 << 20;

  private record Check(Optional<FileTime> written, long atNanos, boolean isSound) {}

  private final BackupFolder folder;
  private final LongSupplier nanoClock;
  private final Consumer<String> flaws;
  private final Map<Path, Check> checks = new ConcurrentHashMap<>();
  private long reviewedNanos;

  FileChecks(BackupFolder folder, LongSupplier nanoClock, Consumer<String> flaws) {
    this.folder = folder;
    this.nanoClock = nanoClock;
    this.flaws = flaws;
    reviewedNanos = nanoClock.getAsLong();
  }

  /** Makes a writer in any process read that file before its next backup, if this user may. */
  static void doubt(Path file) {
    try {
      Files.setLastModifiedTime(file, FileTime.from(Instant.now()));
    } catch (IOException missingOrReadOnly) {
      // The writer comes to it in its turn.
    }
  }

  /** Reads those of the files that are due, and forgets all others. It may take long. */
  synchronized void review(Collection<BackupFile> files) {
    Map<Path, BackupFile> byPath =
        files.stream().collect(Collectors.toMap(folder::pathOf, it -> it, (one, same) -> one));
    checks.keySet().retainAll(byPath.keySet());
    long shareBytes = takeShareOf(byPath.values().stream().mapToLong(BackupFile::getBytes).sum());
    Comparator<BackupFile> oldestFirst =
        Comparator.comparingLong(it -> knownOf(it).map(Check::atNanos).orElse(Long.MIN_VALUE));
    List<BackupFile> due = new ArrayList<>();
    for (BackupFile file : byPath.values().stream().sorted(oldestFirst).toList()) {
      if (shareBytes > 0 || !isUnchanged(file)) {
        due.add(file);
        shareBytes -= file.getBytes();
      }
    }
    due.parallelStream().forEach(file -> read(file).ifPresent(flaws));
  }

  boolean isSound(BackupFile file) {
    return isUnchanged(file) ? knownOf(file).orElseThrow().isSound() : read(file).isEmpty();
  }

  /** Its digest has just been taken from it. */
  void noteSound(BackupFile file) {
    checks.put(folder.pathOf(file), new Check(writtenOf(file), nanoClock.getAsLong(), true));
  }

  private long takeShareOf(long allBytes) {
    long nowNanos = nanoClock.getAsLong();
    double share = (double) (nowNanos - reviewedNanos) / FULL_TURN.toNanos();
    reviewedNanos = nowNanos;
    return Math.max(LEAST_SHARE_BYTES, (long) (allBytes * share));
  }

  private Optional<String> read(BackupFile file) {
    Optional<FileTime> written = writtenOf(file);
    Optional<String> flaw = folder.flawOf(file);
    checks.put(folder.pathOf(file), new Check(written, nanoClock.getAsLong(), flaw.isEmpty()));
    return flaw;
  }

  private boolean isUnchanged(BackupFile file) {
    return knownOf(file).filter(check -> check.written().equals(writtenOf(file))).isPresent();
  }

  private Optional<Check> knownOf(BackupFile file) {
    return Optional.ofNullable(checks.get(folder.pathOf(file)));
  }

  private Optional<FileTime> writtenOf(BackupFile file) {
    try {
      return Optional.of(Files.getLastModifiedTime(folder.pathOf(file)));
    } catch (IOException missingOrUnreadable) {
      return Optional.empty();
    }
  }
}
