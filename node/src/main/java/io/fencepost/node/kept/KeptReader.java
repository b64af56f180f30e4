package io.fencepost.node.kept;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.protobuf.ByteString;
import io.fencepost.node.base.HeapShare;
import io.fencepost.protocol.BlockContents;
import io.fencepost.protocol.BlockCopy;
import io.fencepost.protocol.BlockPage;
import io.fencepost.protocol.HashRange;
import io.fencepost.protocol.Limits;
import io.fencepost.protocol.ListBlocksRequest;
import io.fencepost.protocol.ReadBlocksRequest;
import io.fencepost.protocol.StoredBlock;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.function.Supplier;

/**
 * Finds and reads blocks in this node's files, on threads of its own. A file that has gone or is
 * damaged only seems to hold less. Any thread may call it.
 */
final class KeptReader {
  private static final int THREADS = 2;
  private static final int FILES_IN_PAGE = 8;
  private static final int BLOCKS_IN_PAGE = 2_000;
  private static final long ANSWER_MILLIS = 5_000;

  /** Each takes about 256 bytes. */
  private static final long REMEMBERED_BLOCKS =
      Math.min(300_000, HeapShare.KEPT_UPDATES.bytes() / 4 / 256);

  private final Path root;
  private final ExecutorService threads =
      Executors.newFixedThreadPool(
          THREADS,
          new ThreadFactoryBuilder().setNameFormat("kept-reader-%d").setDaemon(true).build());

  /** Of files that have ended. In a rewind every shard asks for the same ones. */
  private final Cache<Path, List<BlockCopy>> blocksByFile =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(Duration.ofMinutes(1))
          .maximumWeight(REMEMBERED_BLOCKS)
          .weigher((Path file, List<BlockCopy> blocks) -> blocks.size())
          .build();

  /** Each was read too late for its request. One that always takes so long would never be had. */
  private final Cache<BlockCopy, ByteString> late =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .expireAfterWrite(Duration.ofMinutes(1))
          .maximumSize(2 * THREADS)
          .build();

  KeptReader(Path root) {
    this.root = root;
  }

  CompletableFuture<BlockPage> list(ListBlocksRequest request) {
    return onThread(() -> page(request));
  }

  /** However slow the disk is, it soon answers with those that it has come to. */
  CompletableFuture<BlockContents> read(ReadBlocksRequest request) {
    Queue<ByteString> contents = new ConcurrentLinkedQueue<>();
    CompletableFuture<Boolean> ended = new CompletableFuture<>();
    CompletableFuture<Boolean> work = onThread(() -> readInto(contents, request, ended));
    return CompletableFuture.anyOf(work, ended.completeOnTimeout(true, ANSWER_MILLIS, MILLISECONDS))
        .thenApply(
            either -> {
              ended.complete(true);
              return BlockContents.newBuilder().addAllContents(List.copyOf(contents)).build();
            });
  }

  /** A cache frees its memory only when it is used. */
  void forgetOldListings() {
    blocksByFile.cleanUp();
    late.cleanUp();
  }

  void close() {
    threads.shutdown();
  }

  private <T> CompletableFuture<T> onThread(Supplier<T> work) {
    try {
      return CompletableFuture.supplyAsync(work, threads);
    } catch (RejectedExecutionException closed) {
      return CompletableFuture.failedFuture(closed);
    }
  }

  private BlockPage page(ListBlocksRequest request) {
    Path folder = KeptWriter.folderOf(root, request.getDatabase());
    List<Long> numbers;
    try {
      numbers = DatabaseFiles.numbersIn(folder);
    } catch (IOException failed) {
      throw new UncheckedIOException(failed);
    }
    BlockPage.Builder page = BlockPage.newBuilder();
    for (int i = 0, files = 0; i < numbers.size(); i++) {
      boolean hasEnded = i + 1 < numbers.size();
      if (hasEnded && numbers.get(i + 1) <= request.getFromFile()) {
        continue;
      }
      if (files++ == FILES_IN_PAGE || page.getCopiesCount() >= BLOCKS_IN_PAGE) {
        return page.setNextFile(numbers.get(i)).build();
      }
      blocksIn(folder, request.getDatabase(), numbers.get(i), hasEnded).stream()
          .filter(copy -> overlap(copy.getBlock().getRange(), request.getRange()))
          .forEach(page::addCopies);
    }
    return page.build();
  }

  private List<BlockCopy> blocksIn(Path folder, int database, long number, boolean hasEnded) {
    Path file = DatabaseFiles.pathOf(folder, number);
    try {
      return hasEnded
          ? blocksByFile.get(file, () -> Blocks.in(Files.readAllBytes(file), database, number))
          : Blocks.in(Files.readAllBytes(file), database, number);
    } catch (IOException | ExecutionException goneOrUnreadable) {
      return List.of();
    }
  }

  private static boolean overlap(HashRange one, HashRange other) {
    return one.getFrom() < other.getUntil() && other.getFrom() < one.getUntil();
  }

  private boolean readInto(
      Queue<ByteString> contents, ReadBlocksRequest request, CompletableFuture<?> ended) {
    long room = Limits.MAX_MESSAGE_BYTES;
    for (int i = 0; i < request.getCopiesCount() && !ended.isDone(); i++) {
      BlockCopy copy = request.getCopies(i);
      ByteString content = late.getIfPresent(copy);
      content = content == null ? contentOf(copy) : content;
      room -= content.size();
      if (ended.isDone()) {
        late.put(copy, content);
      } else if (room < 0 && i > 0) {
        break;
      } else {
        contents.add(content);
      }
    }
    return true;
  }

  private ByteString contentOf(BlockCopy copy) {
    int database = copy.getBlock().getDatabase();
    Path file = DatabaseFiles.pathOf(KeptWriter.folderOf(root, database), copy.getFile());
    try {
      StoredBlock stored = Blocks.read(file, copy);
      return stored.hasEntries()
          ? stored.getEntries().toByteString()
          : Pointers.follow(stored, database, LogFiles.folderIn(root)).toByteString();
    } catch (IOException goneOrUnreadable) {
      return ByteString.EMPTY;
    }
  }
}
