package io.fencepost.harness.fault;

import io.fencepost.harness.cluster.ClusterProcess;
import io.fencepost.harness.cluster.LocalCluster;
import io.fencepost.harness.fault.ControlFile.Dial;
import io.fencepost.targets.rocks.NoteFolder;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.function.Supplier;

/**
 * One node or store with its disk and clocks, and what can be done to it. Faults may overlap, from
 * any threads: the process runs only while no fault holds it down, and is frozen while any pauses
 * it.
 */
public final class Machine {
  /** Changes a data folder while its process is down. */
  @FunctionalInterface
  public interface Tampering {
    void apply(Path data) throws IOException;
  }

  /**
   * A process ended although nobody stopped it.
   *
   * @param explained whether it ended in the way that some fault lets it
   */
  public record Halt(String process, int exitCode, boolean explained, String logTail) {
    @Override
    public String toString() {
      return "%s ended with exit code %d".formatted(process, exitCode);
    }
  }

  private final String name;
  private final Path data;
  private final Path log;
  private final Supplier<LocalCluster> cluster;
  private final ControlFile control;
  private final VolatileDisk disk;
  private final List<Front> fronts;
  private final List<Halt> halts = new ArrayList<>();
  private final List<Excuse> excuses = new ArrayList<>();
  private final Set<Excuse> excusesSinceStart = EnumSet.noneOf(Excuse.class);
  private int holds;
  private int pauses;
  private long logBytesAtStart;

  Machine(
      ClusterProcess process,
      Supplier<LocalCluster> cluster,
      ControlFile control,
      VolatileDisk disk,
      List<Front> fronts) {
    this.name = process.name();
    this.data = process.data();
    this.log = process.log();
    this.cluster = cluster;
    this.control = control;
    this.disk = disk;
    this.fronts = fronts;
  }

  public String name() {
    return name;
  }

  public synchronized Undo kill() {
    Undo release = holdDown();
    cluster.get().kill(name);
    closeFronts();
    return release;
  }

  /** Kills the process, and ends the memory in which a node keeps its notes. */
  public synchronized Undo reboot() throws IOException {
    Undo release = kill();
    for (String place : List.of(NoteFolder.place(), NoteFolder.USUAL_PLACE)) {
      NoteFolder.forget(place, data);
    }
    return release;
  }

  /** SIGTERM. Other faults can strike while it shuts down. */
  public Undo stop() {
    Undo release = holdDown();
    cluster.get().stop(name);
    closeFronts();
    return release;
  }

  public synchronized Undo pause() {
    pauses++;
    cluster.get().pause(name);
    return this::resume;
  }

  /**
   * Needs {@link Rigging#DISK}.
   *
   * @param keptShare how much of what was not synced happens to have reached the disk
   */
  public synchronized Undo losePower(double keptShare, Random random) throws IOException {
    Undo release = reboot();
    disk.losePower(keptShare, random);
    return release;
  }

  public Undo wipe() throws IOException {
    return tamper(Folders::delete);
  }

  /** Kills the process and changes its data. */
  public synchronized Undo tamper(Tampering tampering) throws IOException {
    Undo release = kill();
    tampering.apply(data);
    disk.settle();
    return release;
  }

  /** Copies the data as of one moment, and returns what rolls it back to that. */
  public Tampering copyData(Path folder) throws IOException {
    FolderCopy copy = new FolderCopy(data, folder);
    copy.refresh();
    copy.refresh();
    synchronized (this) {
      Undo resume = pause();
      try {
        copy.refresh();
      } finally {
        resume.run();
      }
    }
    return unused -> copy.replaceSource();
  }

  /** No file can grow, and no space is reported free. Needs {@link Rigging#DISK}. */
  public Undo fillDisk() {
    return turn(Dial.DISK_FULL, 1);
  }

  /**
   * At most that much is reported free, however much is written. The amounts of overlapping calls
   * add up. Needs {@link Rigging#DISK}.
   */
  public Undo leaveFree(long bytes) {
    return turn(Dial.FREE_BYTES, Math.max(1, bytes));
  }

  /**
   * Writes to a path that matches find no room, without a warning from the free space. Needs {@link
   * Rigging#DISK}.
   */
  public Undo refuseWritesTo(String glob) {
    control.setFullPattern(glob);
    return turn(Dial.WRITES_REFUSED, 1);
  }

  /** Every write and sync blocks until this is undone. Needs {@link Rigging#DISK}. */
  public Undo hangDisk() {
    return Undo.all(List.of(turn(Dial.WRITES_HANG, 1), hangSyncs()));
  }

  /** Every sync blocks until this is undone, but writes return. Needs {@link Rigging#DISK}. */
  public Undo hangSyncs() {
    return turn(Dial.SYNCS_HANG, 1);
  }

  /** Needs {@link Rigging#DISK}. */
  public Undo failSyncs() {
    return turn(Dial.SYNCS_FAIL, 1);
  }

  /** Needs {@link Rigging#DISK}. */
  public Undo slowSyncs(int delayMillis) {
    return turn(Dial.SYNC_DELAY_MILLIS, delayMillis);
  }

  /**
   * Kills the process at its n-th write or sync from now on a path that matches. Needs {@link
   * Rigging#DISK}.
   */
  public synchronized Undo crashAt(String glob, int count) {
    Undo excuse = excuseHalts(Excuse.CRASH);
    control.setCrashPattern(glob);
    control.set(Dial.CRASH_COUNTDOWN, count);
    return Undo.all(List.of(() -> control.set(Dial.CRASH_COUNTDOWN, 0), excuse));
  }

  /** Needs any rigging. */
  public Undo shiftWallClock(Duration shift) {
    return turn(Dial.WALL_OFFSET_NANOS, shift.toNanos());
  }

  /** Its monotonic clock soon runs at true speed. The delay keeps it from ever going back. */
  public synchronized void rightClock() {
    if (control.get(Dial.CLOCK_RIGHTED_NANOS) == 0) {
      control.set(Dial.CLOCK_RIGHTED_NANOS, System.nanoTime() + Duration.ofSeconds(2).toNanos());
    }
  }

  /** Lets the process halt, in any of its runs from now until this is undone. */
  public synchronized Undo excuseHalts(Excuse excuse) {
    excuses.add(excuse);
    excusesSinceStart.add(excuse);
    return () -> withdraw(excuse);
  }

  /** Does what a service manager would. Returns whether it had halted. */
  public synchronized boolean restartIfHalted() throws IOException {
    boolean halted = noticeHalt();
    if (halted) {
      launch();
    }
    return halted;
  }

  public synchronized List<Halt> halts() {
    return List.copyOf(halts);
  }

  /** Also notices a halt that nobody has looked for yet. */
  synchronized Optional<Halt> firstHalt() {
    if (halts.isEmpty()) {
      noticeHalt();
    }
    return halts.stream().findFirst();
  }

  synchronized Undo holdDown() {
    noticeHalt();
    holds++;
    return this::release;
  }

  void openFronts() {
    fronts.forEach(Front::openOnceProcessListens);
  }

  void closeFronts() {
    fronts.forEach(Front::close);
  }

  private boolean noticeHalt() {
    if (holds > 0 || cluster.get().isAlive(name)) {
      return false;
    }
    int exitCode = cluster.get().exitCode(name).orElse(-1);
    boolean explained =
        excusesSinceStart.stream().anyMatch(excuse -> excuse.covers(exitCode, logSinceStart()));
    halts.add(new Halt(name, exitCode, explained, cluster.get().logTail(name)));
    return true;
  }

  private String logSinceStart() {
    try (InputStream in = Files.newInputStream(log)) {
      in.skipNBytes(logBytesAtStart);
      return new String(in.readAllBytes(), StandardCharsets.UTF_8);
    } catch (IOException unreadable) {
      return "";
    }
  }

  private synchronized void release() throws IOException {
    if (--holds == 0) {
      launch();
    }
  }

  private void launch() throws IOException {
    closeFronts();
    disk.mend();
    excusesSinceStart.retainAll(excuses);
    logBytesAtStart = log.toFile().length();
    cluster.get().launch(name);
    if (pauses > 0) {
      cluster.get().pause(name);
    }
  }

  private synchronized void resume() {
    if (--pauses == 0) {
      cluster.get().resume(name);
    }
  }

  private synchronized void withdraw(Excuse excuse) {
    excuses.remove(excuse);
  }

  private Undo turn(Dial dial, long amount) {
    control.add(dial, amount);
    return () -> control.add(dial, -amount);
  }
}
