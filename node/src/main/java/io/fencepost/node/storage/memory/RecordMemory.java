package io.fencepost.node.storage.memory;

import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One budget for the index and the cache. Both take memory only as they need it. The index cannot
 * do without, so it takes from the cache, and when that is gone it exceeds the budget.
 */
public final class RecordMemory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(RecordMemory.class);

  public final Pages pages = new Pages(this::chunkForIndex);
  public final Cache cache = new Cache(this::chunkWithinBudget);

  private final long budgetBytes;
  private final BooleanSupplier machineHasMore;
  private final AtomicLong takenBytes = new AtomicLong();
  private volatile boolean closed;
  private boolean hasWarned;

  public RecordMemory(long budgetBytes, BooleanSupplier machineHasMore) {
    this.budgetBytes = budgetBytes;
    this.machineHasMore = machineHasMore;
    new Chunk().free(); // So that the library is loaded now, and not on a shard's thread.
  }

  public long takenBytes() {
    return takenBytes.get();
  }

  /** The cache is empty afterwards. The pages are freed when the last is given back. */
  @Override
  public void close() {
    closed = true;
    for (Optional<Chunk> chunk; (chunk = cache.giveUpChunk()).isPresent(); ) {
      chunk.get().free();
    }
    pages.close();
  }

  private Optional<Chunk> chunkWithinBudget() {
    if (closed || takenBytes.get() + Chunk.BYTES > budgetBytes || !machineHasMore.getAsBoolean()) {
      return Optional.empty();
    }
    return Optional.of(newChunk());
  }

  private Chunk chunkForIndex() {
    Chunk chunk = chunkWithinBudget().or(cache::giveUpChunk).orElseGet(this::newChunk);
    if (takenBytes.get() > budgetBytes + Chunk.BYTES && !hasWarned) {
      hasWarned = true;
      LOG.warn(
          "The index of records has outgrown its memory, so no record is cached, and the node takes"
              + " more than store_memory_bytes. Raise that setting, or add nodes.");
    }
    return chunk;
  }

  private Chunk newChunk() {
    takenBytes.addAndGet(Chunk.BYTES);
    return new Chunk();
  }
}
