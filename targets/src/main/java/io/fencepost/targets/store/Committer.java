package io.fencepost.targets.store;

import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.MarkRequest;
import io.fencepost.protocol.ShardMarks;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The only way by which the store changes. One thread takes the batches that are waiting and judges
 * them in order, as a group. Another syncs that group and only then answers it, while the first
 * judges the next. Groups are answered strictly in turn, so an answer that reflects an earlier
 * group leaves after that group's sync too. No entity needs a lock.
 */
final class Committer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Committer.class);
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final long MAX_GROUP_BYTES = 8 << 20;
  private static final long HEAP_BYTES_PER_WRITE = 128;

  private record Offer(
      WriteBatch batch,
      long heapBytes,
      BooleanSupplier isGone,
      Consumer<AnswerBatch> reply,
      Runnable refuse) {}

  private interface Work {
    void run() throws Exception;
  }

  private final StoreFiles files;
  private final Thread judge = new Thread(() -> haltOnFailure(this::judgeGroups), "store-judge");
  private final ExecutorService syncer =
      Executors.newSingleThreadExecutor(task -> new Thread(task, "store-sync"));
  private final Queue<Offer> waiting = new ArrayDeque<>();

  /** Held while a group is judged and handed over. Fair, or a busy store would never be stamped. */
  private final Lock turn = new ReentrantLock(true);

  private Future<?> lastSync = CompletableFuture.completedFuture(null);
  private long waitingBytes;
  private boolean closed;

  Committer(StoreFiles files) {
    this.files = files;
    judge.start();
  }

  /**
   * Returns false, and never replies, if too much is waiting already. An empty batch is a probe,
   * and goes the way of the marks.
   *
   * @param isGone whether the caller has given up. It would count the batch as pending however that
   *     ended, and offer it again, so the batch is dropped.
   */
  boolean offer(
      WriteBatch batch, BooleanSupplier isGone, Consumer<AnswerBatch> reply, Runnable refuse) {
    if (batch.getWritesCount() == 0) {
      return probe(batch, reply, refuse);
    }
    long heapBytes = batch.getSerializedSize() + HEAP_BYTES_PER_WRITE * batch.getWritesCount();
    return enqueue(new Offer(batch, heapBytes, isGone, reply, refuse));
  }

  /** Marks need no judging, and are synced between two groups. Once closed, it never replies. */
  synchronized void mark(MarkRequest request, Consumer<ShardMarks> reply, Runnable refuse) {
    if (!closed) {
      syncer.execute(() -> haltOnFailure(() -> files.mark(request).ifPresentOrElse(reply, refuse)));
    }
  }

  /** Runs it when all that was judged is synced, and nothing else is being judged. */
  <T> T betweenGroups(Supplier<T> work) {
    turn.lock();
    try {
      Futures.getUnchecked(lastSync);
      return work.get();
    } finally {
      turn.unlock();
    }
  }

  /** Finishes the groups in hand. Batches still waiting get no reply. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(judge);
    syncer.shutdown();
    Uninterruptibles.awaitTerminationUninterruptibly(syncer);
  }

  private synchronized boolean probe(
      WriteBatch batch, Consumer<AnswerBatch> reply, Runnable refuse) {
    Runnable answer = () -> reply.accept(AnswerBatch.getDefaultInstance());
    if (!closed) {
      syncer.execute(() -> (isRefused(batch) ? refuse : answer).run());
    }
    return !closed;
  }

  private synchronized boolean enqueue(Offer offer) {
    if (closed || waitingBytes + offer.heapBytes() > MAX_WAITING_BYTES) {
      return false;
    }
    waiting.add(offer);
    waitingBytes += offer.heapBytes();
    notifyAll();
    return true;
  }

  /** Empty once closed. */
  private synchronized List<Offer> takeGroup() throws InterruptedException {
    List<Offer> offers = new ArrayList<>();
    long groupBytes = 0;
    while (!closed && groupBytes < MAX_GROUP_BYTES && (offers.isEmpty() || !waiting.isEmpty())) {
      Offer offer = waiting.poll();
      if (offer == null) {
        wait();
        continue;
      }
      waitingBytes -= offer.heapBytes();
      if (!offer.isGone().getAsBoolean()) {
        offers.add(offer);
        groupBytes += offer.heapBytes();
      }
    }
    return offers;
  }

  private void judgeGroups() throws InterruptedException, ExecutionException {
    Map<String, Row> lastChanges = Map.of();
    for (List<Offer> offers = takeGroup(); !offers.isEmpty(); offers = takeGroup()) {
      // Only the last group can still be missing from the files.
      Map<String, Row> rows = files.read(entitiesOf(offers));
      rows.putAll(lastChanges);
      Group group = new Group(rows, files.historyMode());
      turn.lock();
      try {
        List<Runnable> replies = offers.stream().map(offer -> judge(offer, group)).toList();
        lastSync.get();
        lastSync = syncer.submit(() -> haltOnFailure(() -> syncAndReply(group, replies)));
      } finally {
        turn.unlock();
      }
      lastChanges = group.changed();
    }
  }

  private Runnable judge(Offer offer, Group group) {
    WriteBatch batch = offer.batch();
    if (isRefused(batch)) {
      return offer.refuse();
    }
    AnswerBatch answers = group.judge(batch);
    return () -> offer.reply().accept(answers);
  }

  private boolean isRefused(WriteBatch batch) {
    return batch.hasStamp() && !files.bears(batch.getStamp())
        || batch.hasPause() && !files.bearsPause(batch.getPause());
  }

  private void syncAndReply(Group group, List<Runnable> replies)
      throws RocksDBException, IOException {
    files.commit(group);
    replies.forEach(Runnable::run);
  }

  /** After a failed sync nobody knows what the disk holds, and a second try may falsely succeed. */
  private static void haltOnFailure(Work work) {
    try {
      work.run();
    } catch (Throwable failure) {
      try {
        log.error("The store cannot save writes, and stops. Check its disk.", failure);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private static List<String> entitiesOf(List<Offer> offers) {
    return offers.stream()
        .flatMap(offer -> offer.batch().getWritesList().stream())
        .map(Write::getEntity)
        .filter(entity -> !entity.isEmpty())
        .distinct()
        .toList();
  }
}
