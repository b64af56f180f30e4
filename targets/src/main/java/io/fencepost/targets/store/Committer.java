package io.fencepost.targets.store;

import com.google.common.util.concurrent.Uninterruptibles;
import io.fencepost.protocol.AnswerBatch;
import io.fencepost.protocol.Write;
import io.fencepost.protocol.WriteBatch;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The one thread that changes the store. It takes the batches that are waiting, judges them in
 * order, syncs once, and only then answers. That is all there is to atomicity here: no locks for
 * entities, and no unsynced state that another batch could be answered from.
 */
final class Committer implements AutoCloseable {
  private static final Logger log = LoggerFactory.getLogger(Committer.class);
  private static final long MAX_WAITING_BYTES = 64 << 20;
  private static final long MAX_GROUP_BYTES = 8 << 20;
  private static final long HEAP_BYTES_PER_WRITE = 128;

  private record Offer(WriteBatch batch, long heapBytes, Consumer<AnswerBatch> reply) {}

  private final StoreFiles files;
  private final Thread thread = new Thread(this::run, "store-commit");
  private final Queue<Offer> waiting = new ArrayDeque<>();
  private long waitingBytes;
  private boolean closed;

  Committer(StoreFiles files) {
    this.files = files;
    thread.start();
  }

  /** Returns false, and never replies, if too much is waiting already. */
  boolean offer(WriteBatch batch, Consumer<AnswerBatch> reply) {
    long heapBytes = batch.getSerializedSize() + HEAP_BYTES_PER_WRITE * batch.getWritesCount();
    return enqueue(new Offer(batch, heapBytes, reply));
  }

  /** Finishes the group in hand. Batches still waiting get no reply. */
  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    Uninterruptibles.joinUninterruptibly(thread);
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
    while (waiting.isEmpty() && !closed) {
      wait();
    }
    List<Offer> offers = new ArrayList<>();
    long groupBytes = 0;
    while (!closed && !waiting.isEmpty() && groupBytes < MAX_GROUP_BYTES) {
      Offer offer = waiting.remove();
      offers.add(offer);
      groupBytes += offer.heapBytes();
    }
    waitingBytes -= groupBytes;
    return offers;
  }

  private void run() {
    try {
      for (List<Offer> offers = takeGroup(); !offers.isEmpty(); offers = takeGroup()) {
        commit(offers);
      }
    } catch (Throwable failure) {
      // After a failed sync nobody knows what the disk holds, and a second try may falsely succeed.
      try {
        log.error("The store cannot save writes, and stops. Check its disk.", failure);
      } finally {
        Runtime.getRuntime().halt(1);
      }
    }
  }

  private void commit(List<Offer> offers) throws RocksDBException {
    Group group = new Group(files.read(entitiesOf(offers)), files.historyMode());
    List<AnswerBatch> answers = new ArrayList<>();
    for (Offer offer : offers) {
      answers.add(group.judge(offer.batch()));
    }
    files.commit(group);
    for (int i = 0; i < offers.size(); i++) {
      offers.get(i).reply().accept(answers.get(i));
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
