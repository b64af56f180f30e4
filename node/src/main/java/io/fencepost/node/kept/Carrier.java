package io.fencepost.node.kept;

import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.util.Comparator.comparingLong;
import static java.util.stream.Collectors.toMap;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.InvalidProtocolBufferException;
import io.fencepost.core.port.KeptUpdates.Listed;
import io.fencepost.core.port.KeptUpdates.Listing;
import io.fencepost.core.state.ReplicaView;
import io.fencepost.node.health.Room;
import io.fencepost.node.storage.SnapshotImage;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.CarriedBlock;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.KeptEntries;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.QueueImage;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.ShardImage;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Takes a shard's pinned updates wherever a snapshot of it goes: to a new replica, into a backup
 * and out of it. A snapshot has none of them, and its new holder may soon be the only one.
 */
public final class Carrier {
  private static final Logger LOG = LoggerFactory.getLogger(Carrier.class);

  /** Beside the files of a backup's snapshot. Older backups have none. */
  private static final String FILE = "kept-updates";

  private static final int FULL_PAGE_BYTES = 1 << 20;
  private static final long RETRY_MILLIS = 1_000;

  /** A silent peer must not hold up a backup. */
  private record OwnNode(KeptFiles files) implements KeptSources.Nodes {
    @Override
    public List<String> names() {
      return List.of("this node");
    }

    @Override
    public CompletableFuture<BlockPage> list(String node, ListBlocksRequest request) {
      return files.list(request);
    }

    @Override
    public CompletableFuture<BlockContents> read(String node, ReadBlocksRequest request) {
      return files.read(request);
    }
  }

  private final KeptFiles files;
  private final Supplier<Room> room;
  private final ExecutorService thread =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.MINUTES,
          new LinkedBlockingQueue<>(),
          new ThreadFactoryBuilder().setNameFormat("kept-carrier").setDaemon(true).build(),
          new ThreadPoolExecutor.DiscardPolicy());

  Carrier(KeptFiles files, Supplier<Room> room) {
    this.files = files;
    this.room = room;
  }

  /** Adds them to a backup's snapshot, newest first, for that long at most. */
  public void saveInto(Path snapshot, Duration patience) {
    long deadlineNanos = System.nanoTime() + patience.toNanos();
    KeptSources own = new KeptSources(new OwnNode(files));
    long roomBytes = room.get().spareBytes() + room.get().reserveBytes() / 8;
    try (OutputStream out =
        new BufferedOutputStream(Files.newOutputStream(snapshot.resolve(FILE), CREATE_NEW))) {
      ShardImage image = SnapshotImage.in(snapshot);
      Map<Integer, Long> trimmed =
          image.getQueuesList().stream()
              .collect(toMap(it -> it.getDatabase().getId(), QueueImage::getTrimmed));
      Queue<Listed> blocks =
          newestFirst(by(deadlineNanos, list(own, image.getRange(), trimmed)), trimmed);
      while (!blocks.isEmpty() && roomBytes > 0) {
        for (CarriedBlock block : by(deadlineNanos, readPage(own, blocks))) {
          block.writeDelimitedTo(out);
          roomBytes -= block.getSerializedSize();
        }
      }
      if (!blocks.isEmpty()) {
        LOG.warn("A backup gets only the newest of a shard's kept updates, for want of room");
      }
    } catch (TimeoutException slow) {
      LOG.warn("A backup gets only the newest of a shard's kept updates, for want of time");
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
  }

  /** Keeps those that came with a snapshot, if it is a backup's. It waits for the disk. */
  public void takeFrom(Path snapshot) {
    Path file = snapshot.resolve(FILE);
    if (files.keepsAny() && Files.exists(file)) {
      try (InputStream in = new BufferedInputStream(Files.newInputStream(file))) {
        for (CarriedBlock next; (next = CarriedBlock.parseDelimitedFrom(in)) != null; ) {
          files.whenRoom().join();
          files.keepCarried(next.getBlock(), next.getEntries());
        }
      } catch (InvalidProtocolBufferException damaged) {
        LOG.warn("The kept updates in {} are damaged", file);
      } catch (IOException failed) {
        throw new UncheckedIOException(failed);
      }
    }
  }

  /** For a replica that has just loaded another's snapshot. It does not wait. */
  public void fetchFromPeers(ReplicaView view) {
    if (files.keepsAny()) {
      thread.execute(
          () -> {
            try {
              fetch(files.sources().get(), view);
            } catch (InterruptedException closed) {
              Thread.currentThread().interrupt();
            } catch (ExecutionException bug) {
              throw new IllegalStateException(bug);
            }
          });
    }
  }

  CompletableFuture<Void> whenIdle() {
    return CompletableFuture.runAsync(() -> {}, thread);
  }

  void close() {
    thread.shutdownNow();
  }

  private void fetch(KeptSources all, ReplicaView view)
      throws InterruptedException, ExecutionException {
    List<Listing> listings = list(all, view.range(), view.trimmed()).get();
    while (listings.stream().anyMatch(it -> lacksEveryPeer(it, all.nodes().names()))) {
      Thread.sleep(RETRY_MILLIS);
      listings = list(all, view.range(), view.trimmed()).get();
    }
    String self = all.nodes().names().get(0);
    Queue<Listed> blocks = newestFirst(listings, view.trimmed());
    blocks.removeIf(it -> it.places().stream().anyMatch(place -> place.node().equals(self)));
    while (!blocks.isEmpty()) {
      for (CarriedBlock block : readPage(all, blocks).get()) {
        files.keepCarried(block.getBlock(), block.getEntries());
      }
      // So it never holds up replay.
      files.whenWritten().get();
    }
  }

  private static boolean lacksEveryPeer(Listing listing, List<String> nodes) {
    return nodes.size() > 1 && listing.silent().containsAll(nodes.subList(1, nodes.size()));
  }

  private static CompletableFuture<List<Listing>> list(
      KeptSources sources, HashRange range, Map<Integer, Long> trimmed) {
    ListBlocksRequest.Builder request =
        ListBlocksRequest.newBuilder().setRange(range).setOnlyPinned(true);
    List<CompletableFuture<Listing>> listings =
        trimmed.entrySet().stream()
            .filter(it -> it.getValue() > 0)
            .map(it -> sources.list(request.setDatabase(it.getKey()).build()))
            .toList();
    return CompletableFuture.allOf(listings.toArray(CompletableFuture[]::new))
        .thenApply(all -> listings.stream().map(CompletableFuture::join).toList());
  }

  /** The snapshot's holder gives later numbers to blocks of its own. */
  private static Queue<Listed> newestFirst(List<Listing> listings, Map<Integer, Long> trimmed) {
    return new ArrayDeque<>(
        listings.stream()
            .flatMap(listing -> listing.blocks().stream())
            .filter(
                it -> it.block().getFirst() < trimmed.getOrDefault(it.block().getDatabase(), 0L))
            .sorted(
                comparingLong((Listed it) -> it.block().getConfirmedMs())
                    .thenComparingLong(it -> it.block().getFirst())
                    .reversed())
            .toList());
  }

  /** Takes some blocks off the queue, and gives those that can be read. */
  private static CompletableFuture<List<CarriedBlock>> readPage(
      KeptSources sources, Queue<Listed> blocks) {
    List<Listed> page = new ArrayList<>();
    for (long bytes = 0; !blocks.isEmpty() && bytes < FULL_PAGE_BYTES; ) {
      bytes += blocks.element().block().getBytes();
      page.add(blocks.remove());
    }
    return sources.read(page).thenApply(contents -> carried(page, contents));
  }

  private static List<CarriedBlock> carried(List<Listed> page, List<KeptEntries> contents) {
    List<CarriedBlock> carried = new ArrayList<>();
    for (int i = 0; i < page.size(); i++) {
      if (contents.get(i).getEntriesCount() > 0) {
        carried.add(
            CarriedBlock.newBuilder()
                .setBlock(page.get(i).block())
                .setEntries(contents.get(i))
                .build());
      }
    }
    return carried;
  }

  private static <T> T by(long deadlineNanos, CompletableFuture<T> work) throws TimeoutException {
    try {
      return work.get(deadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (InterruptedException interrupted) {
      Thread.currentThread().interrupt();
      throw new IllegalStateException("It is stopping.", interrupted);
    } catch (ExecutionException bug) {
      throw new IllegalStateException(bug);
    }
  }
}
