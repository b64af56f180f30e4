package io.fencepost.node.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Doubt;
import io.fencepost.raft.Glance;
import io.fencepost.raft.Position;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongConsumer;

/** A state that is the list of its log's entries. */
final class Words implements LogListener {
  static final String FILE = "words";

  final List<String> replayed = new CopyOnWriteArrayList<>();
  final AtomicInteger saves = new AtomicInteger();
  final AtomicInteger checks = new AtomicInteger();
  final AtomicInteger askedForMarks = new AtomicInteger();
  final AtomicInteger askedForRoom = new AtomicInteger();

  @SuppressWarnings("NullAway.Init") // The engine sets it before all else.
  volatile ReplicatedLog log;

  volatile CompletableFuture<Void> room = CompletableFuture.completedFuture(null);
  volatile LongConsumer onEntry = index -> {};
  volatile Runnable check = () -> {};
  volatile Runnable whenAskedForRoom = () -> {};
  volatile Position mark = Position.NONE;
  volatile ByteString witnesses = ByteString.EMPTY;
  volatile List<ByteString> heardWitnesses = List.of();
  volatile boolean diskIsFull;
  volatile boolean readyToLead;
  volatile long ledTerm;
  volatile long recalledTerm;
  volatile boolean removed;

  @Override
  public void opened(ReplicatedLog opened) {
    log = opened;
  }

  @Override
  public void committed(long index, ByteBuffer entry) {
    onEntry.accept(index);
    replayed.add(UTF_8.decode(entry).toString());
  }

  @Override
  public CompletableFuture<Void> roomForEntry() {
    return room;
  }

  @Override
  public void beganLeading(long term) {
    ledTerm = term;
  }

  @Override
  public void stoppedLeading() {
    ledTerm = 0;
  }

  @Override
  public CompletableFuture<Void> saveSnapshot(Path folder) {
    try {
      Files.write(folder.resolve(FILE), replayed);
      saves.incrementAndGet();
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public CompletableFuture<Void> loadSnapshot(Path folder) {
    try {
      List<String> saved = Files.readAllLines(folder.resolve(FILE));
      replayed.clear();
      replayed.addAll(saved);
      return CompletableFuture.completedFuture(null);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(e);
    }
  }

  @Override
  public void checkSnapshot(Path folder) {
    checks.incrementAndGet();
    check.run();
  }

  /** So the lead stays wherever an election puts it. */
  @Override
  public boolean isReadyToLead() {
    return readyToLead;
  }

  @Override
  public boolean databasesAllow(Doubt doubt) {
    heardWitnesses = doubt.witnesses();
    return reachesMark(doubt.best());
  }

  @Override
  public ByteString witnesses() {
    return witnesses;
  }

  private boolean reachesMark(Position end) {
    askedForMarks.incrementAndGet();
    return !end.isBehind(mark);
  }

  @Override
  public Glance glanceAt(Position end, boolean isBest, long backSinceNanos) {
    return reachesMark(end) ? Glance.PASSES : Glance.FAILS;
  }

  @Override
  public void recallClock(long term, long wallAheadMillis) {
    recalledTerm = term;
  }

  @Override
  public Position furthestMark() {
    return mark;
  }

  @Override
  public boolean hasRoomForLog() {
    whenAskedForRoom.run();
    askedForRoom.incrementAndGet();
    return !diskIsFull;
  }

  @Override
  public void removed() {
    removed = true;
  }
}
