package io.fencepost.node.disk;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.fencepost.node.health.Health;
import io.fencepost.node.health.Room;
import io.fencepost.raft.Entry;
import io.fencepost.raft.LogRecord;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Note;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaState;
import io.fencepost.raft.Snapshot;
import io.fencepost.raft.log.Disk;
import io.fencepost.raft.log.LogSettings;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** One node's log on real files of a few KiB, and the ways in which they can go wrong. */
final class LocalDisk implements AutoCloseable {
  static final LogSettings SETTINGS = new LogSettings(64 << 10, 4 << 10);
  static final long HISTORY = 9;
  private static final Members MEMBERS = Members.of(List.of(new NodeId("a")));

  final Path data;
  final Path log;
  final Path notes;
  final AtomicInteger syncs = new AtomicInteger();

  /** The change to the files that brings it to 0 fails. */
  final AtomicLong changesLeft = new AtomicLong(Long.MAX_VALUE);

  volatile Runnable beforeRead = () -> {};

  /** In each file of the log, a read of these bytes fails. */
  volatile Set<Long> badOffsets = Set.of();

  Set<Integer> soleGroups = Set.of();
  long freeBytes = 1L << 40;
  Health health;
  private @Nullable NodeDisk disk;

  LocalDisk(Path root) throws IOException {
    data = Files.createDirectories(root.resolve("data"));
    notes = Files.createDirectories(root.resolve("notes"));
    log = NodeDisk.logIn(data);
    health = newHealth();
  }

  /** With a snapshot that ends at the base. */
  static ReplicaState state(long baseIndex, long lastIndex) {
    Snapshot snapshot = Snapshot.founding(new Position(1, baseIndex), MEMBERS);
    return ReplicaState.founder(HISTORY, snapshot, true).withLastIndex(lastIndex);
  }

  /** Now and then one is too large for a slot. */
  static Entry entry(int group, long index) {
    String text = "<%d/%d>".formatted(group, index) + "x".repeat(index % 97 == 0 ? 6_000 : 200);
    return new Entry(new Position(1, index), ByteString.copyFromUtf8(text), null);
  }

  /** Ends the process before it, if there is one. */
  NodeDisk start() {
    close();
    health = newHealth();
    Notes memory = Notes.open(Optional.of(notes), 1);
    disk =
        NodeDisk.open(
            data, watched(Disk.class, new FileDisk(log)), SETTINGS, memory, soleGroups, health);
    return disk;
  }

  void store(int group, LogRecord record) {
    NodeDisk open = requireNonNull(disk);
    long ticket = open.append(group, record);
    open.wake();
    while (open.syncedTicket() < ticket) {
      assertThat(health.latch().isTripped()).as("the latch").isFalse();
      LockSupport.parkNanos(100_000);
    }
  }

  /** Stores those entries one by one, and notes that the replica is sound. */
  void storeEntries(int group, long fromIndex, long toIndex) {
    if (fromIndex == 2) {
      store(group, state(1, 1));
    }
    LongStream.rangeClosed(fromIndex, toIndex).forEach(index -> store(group, entry(group, index)));
    requireNonNull(disk).note(group, HISTORY, new Note(1, new Position(1, toIndex), true));
  }

  void reboot() throws IOException {
    close();
    MoreFiles.deleteDirectoryContents(notes, RecursiveDeleteOption.ALLOW_INSECURE);
  }

  Map<Path, ByteString> image() throws IOException {
    Map<Path, ByteString> image = new TreeMap<>();
    for (Path file : MoreFiles.listFiles(log)) {
      image.put(file, ByteString.copyFrom(Files.readAllBytes(file)));
    }
    return image;
  }

  void restore(Map<Path, ByteString> image) throws IOException {
    close();
    MoreFiles.deleteDirectoryContents(log, RecursiveDeleteOption.ALLOW_INSECURE);
    for (Map.Entry<Path, ByteString> file : image.entrySet()) {
      Files.write(file.getKey(), file.getValue().toByteArray());
    }
  }

  /** In its place, and not in a slot. */
  void damage(int group, long index) throws IOException {
    for (Path file : MoreFiles.listFiles(log)) {
      byte[] bytes = Files.readAllBytes(file);
      int at =
          new String(bytes, StandardCharsets.ISO_8859_1)
              .lastIndexOf("<%d/%d>".formatted(group, index));
      if (at >= 0) {
        bytes[at] ^= 1;
        Files.write(file, bytes);
      }
    }
  }

  void delete(String namePart) throws IOException {
    for (Path file : MoreFiles.listFiles(log)) {
      if (file.getFileName().toString().contains(namePart)) {
        Files.delete(file);
      }
    }
  }

  @Override
  public void close() {
    if (disk != null) {
      disk.close();
      disk = null;
    }
  }

  private Health newHealth() {
    return new Health("a", data.resolveSibling("probe"), () -> new Room(freeBytes, 0, false));
  }

  private <T> T watched(Class<T> type, T real) {
    return Reflection.newProxy(
        type,
        (proxy, method, arguments) -> {
          if (method.getName().matches("write|sync.*|rename|delete")
              && changesLeft.decrementAndGet() == 0) {
            throw new IOException("No space left on device");
          } else if (method.getName().equals("sync")) {
            syncs.incrementAndGet();
          } else if (method.getName().equals("read")) {
            beforeRead.run();
            long from = (long) arguments[0];
            long until = from + ((ByteBuffer) arguments[1]).remaining();
            if (badOffsets.stream().anyMatch(at -> from <= at && at < until)) {
              throw new IOException("Input/output error");
            }
          }
          try {
            Object result = method.invoke(real, arguments);
            return result instanceof Disk.File file ? watched(Disk.File.class, file) : result;
          } catch (InvocationTargetException e) {
            throw requireNonNull(e.getCause());
          }
        });
  }
}
