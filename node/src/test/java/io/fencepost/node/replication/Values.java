package io.fencepost.node.replication;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.fencepost.node.base.DamagedDataException;
import io.fencepost.node.log.LogListener;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;

/** The smallest state: the first line of each entry, in order. */
final class Values implements LogListener {
  static final String FILE = "values";
  static final String TABLE = "000001.sst";
  static final String TOO_DEEP = "an entry that earlier versions could not parse";
  private static final int TABLE_BYTES = 3_500_000;

  final List<String> values = new CopyOnWriteArrayList<>();
  final AtomicInteger saves = new AtomicInteger();
  final AtomicInteger loads = new AtomicInteger();

  /** How often it has stopped leading. */
  final AtomicInteger stops = new AtomicInteger();

  /** 0 while it does not lead. */
  volatile long term;

  volatile boolean readyToLead = true;
  volatile boolean roomForLog = true;
  volatile boolean databasesAllow = true;
  volatile long markedIndex;
  volatile boolean sawLoss;
  volatile boolean removed;
  volatile BiConsumer<Long, String> onValue = (index, value) -> {};

  @Override
  public void committed(long index, ByteBuffer entry) {
    String value = UTF_8.decode(entry).toString().lines().findFirst().orElse("");
    values.add(value);
    onValue.accept(index, value);
  }

  @Override
  public boolean stoppedEarlierVersions(byte[] entry) {
    return new String(entry, UTF_8).equals(TOO_DEEP);
  }

  @Override
  public void removed() {
    removed = true;
  }

  @Override
  public boolean databasesAllow(long logTerm, long logIndex) {
    return databasesAllow;
  }

  @Override
  public boolean databasesAllowVote(Position log, boolean bestOfTwo, long backSinceNanos) {
    if (bestOfTwo && log.index() < markedIndex) {
      sawLoss = true;
    }
    return log.index() >= markedIndex;
  }

  @Override
  public boolean isReadyToLead() {
    return readyToLead;
  }

  @Override
  public boolean hasRoomForLog() {
    return roomForLog;
  }

  @Override
  public void beganLeading(long newTerm) {
    term = newTerm;
  }

  @Override
  public void stoppedLeading() {
    term = 0;
    stops.incrementAndGet();
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path folder) {
    try {
      Files.write(folder.resolve(FILE), values);
      Files.writeString(folder.resolve(TABLE), table());
      saves.incrementAndGet();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> loadSnapshot(Path folder) {
    try {
      values.clear();
      checkSnapshot(folder);
      values.addAll(Files.readAllLines(folder.resolve(FILE)));
      loads.incrementAndGet();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public void checkSnapshot(Path folder) {
    try {
      if (!Files.readString(folder.resolve(TABLE)).equals(table())) {
        throw new DamagedDataException("the table differs");
      }
    } catch (NoSuchFileException deletedMeanwhile) {
      // A file that is missing from a snapshot in use is found by the snapshot's list of files.
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Several chunks of a transfer long. */
  private static String table() {
    return "0123456".repeat(TABLE_BYTES / 7);
  }
}
