package io.fencepost.node.backup;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.io.MoreFiles;
import com.google.common.primitives.Longs;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.fencepost.node.fitness.SpareTime;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.node.transport.Parts;
import io.fencepost.protocol.BackupFile;
import io.fencepost.protocol.LentShard;
import io.fencepost.protocol.ReadLentFileRequest;
import io.fencepost.protocol.ShardCopy;
import io.fencepost.protocol.ShardImage;
import io.fencepost.targets.rocks.PrivateFolders;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntConsumer;

/**
 * The snapshots that this node has made for backups. Each is a folder of hard links, apart from the
 * log's own snapshots, so a slow reader holds no log back. Any thread but a loop may call it.
 */
public final class Loans implements AutoCloseable {
  private static final int MOST = 32;

  /** A loan keeps files that its shard has since dropped, and its reader may have died. */
  private static final Duration LONGEST_IDLE = Duration.ofMinutes(1);

  private static final long LOOK_SECONDS = 10;

  private final Path root;
  private final String node;
  private final Map<Long, Long> usedNanos = new ConcurrentHashMap<>();
  private final Semaphore places = new Semaphore(MOST);
  private final IntConsumer pace;
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          new ThreadFactoryBuilder().setNameFormat("backup-loans").setDaemon(true).build());

  Loans(Path root, String node, SpareTime spareTime) {
    pace = spareTime.newPace();
    this.root = root;
    this.node = node;
    Backups.tryToDelete(root);
  }

  /**
   * @param saving fills an empty folder with a snapshot, and is done with it when it ends
   * @throws IllegalStateException if a later try may do better
   */
  public LentShard lend(Consumer<Path> saving) throws IOException {
    checkState(places.tryAcquire(), "It has lent %s shards to backups already.", MOST);
    long loan = ThreadLocalRandom.current().nextLong();
    try {
      PrivateFolders.create(root);
      saving.accept(Files.createDirectories(folderOf(loan)));
      LentShard lent = describe(loan);
      usedNanos.put(loan, System.nanoTime());
      endOnceIdle(loan);
      return lent;
    } catch (IOException | RuntimeException failed) {
      end(loan);
      throw failed;
    }
  }

  public ByteString read(ReadLentFileRequest request) throws IOException {
    checkArgument(
        Parts.isPlain(request.getName()) && request.getOffset() >= 0,
        "That is no part of a snapshot.");
    renew(request.getLoan());
    ByteBuffer part;
    try (FileChannel file =
        FileChannel.open(folderOf(request.getLoan()).resolve(request.getName()))) {
      long left = file.size() - request.getOffset();
      part =
          Parts.read(file, request.getOffset(), (int) Longs.constrainToRange(left, 0, Parts.BYTES));
    }
    // Once its loan has ended, a file may be used again for other data.
    renew(request.getLoan());
    pace.accept(part.remaining());
    io.fencepost.raft.Probe.add("lent", part.remaining());
    return UnsafeByteOperations.unsafeWrap(part);
  }

  public void giveBack(long loan) {
    if (usedNanos.remove(loan) != null) {
      end(loan);
    }
  }

  @Override
  public void close() {
    timer.shutdownNow();
    usedNanos.keySet().forEach(this::giveBack);
  }

  private void renew(long loan) {
    checkState(
        usedNanos.replace(loan, System.nanoTime()) != null, "Its copy of the shard is gone.");
  }

  private void endOnceIdle(long loan) {
    Long used = usedNanos.get(loan);
    if (used == null || System.nanoTime() - used > LONGEST_IDLE.toNanos()) {
      giveBack(loan);
    } else {
      timer.schedule(() -> endOnceIdle(loan), LOOK_SECONDS, TimeUnit.SECONDS);
    }
  }

  private void end(long loan) {
    Backups.tryToDelete(folderOf(loan));
    places.release();
  }

  private LentShard describe(long loan) throws IOException {
    ShardImage image = SnapshotImage.in(folderOf(loan));
    LentShard.Builder lent =
        LentShard.newBuilder().setLoan(loan).setDatabasesVersion(image.getDatabasesVersion());
    ShardCopy.Builder copy = lent.getCopyBuilder().setRange(image.getRange());
    for (Path file : MoreFiles.listFiles(folderOf(loan))) {
      BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
      String name = file.getFileName().toString();
      BackupFile.Builder listed = copy.addFilesBuilder().setName(name).setBytes(found.size());
      if (name.endsWith(".sst") || name.endsWith(".blob")) {
        listed.setOrigin(node + " " + found.fileKey() + " " + found.lastModifiedTime());
      } else {
        // The small files are written anew for each snapshot, and hold no checksum of their own.
        listed.setOrigin(node + " " + loan).setSha256(BackupFolder.sha256Of(file));
      }
    }
    return lent.build();
  }

  private Path folderOf(long loan) {
    return root.resolve(Long.toHexString(loan));
  }
}
