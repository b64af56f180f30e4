package io.fencepost.node.storage;

import com.google.common.primitives.Longs;
import io.fencepost.node.storage.memory.Machine;

/**
 * How a node's stores divide their memory.
 *
 * @param bytes all that they may take outside the heap
 */
record StoreMemory(long bytes, long heapBytes) {
  private static final long MIB = 1 << 20;

  /** A setting of 0 takes the default. */
  static StoreMemory of(long settingBytes, Machine machine) {
    long heapBytes = Runtime.getRuntime().maxMemory();
    return settingBytes > 0
        ? new StoreMemory(settingBytes, heapBytes)
        : byDefault(machine.totalBytes(), heapBytes);
  }

  /** It follows the heap, because whoever puts several nodes on a machine makes that smaller. */
  static StoreMemory byDefault(long machineBytes, long heapBytes) {
    long bytes = Math.min(2 * heapBytes, (machineBytes - heapBytes) / 4);
    return new StoreMemory(Math.max(32 * MIB, bytes), heapBytes);
  }

  /** The only share that lies in the heap. */
  long memtableBytes() {
    return Longs.constrainToRange(heapBytes / 16, 24 * MIB, 96 * MIB);
  }

  long writeBufferBytes() {
    return Math.min(bytes / 4, 256 * MIB);
  }

  /** For the index and the cache. */
  long recordBytes() {
    return bytes - writeBufferBytes() - blockCacheBytes();
  }

  long blockCacheBytes() {
    return Math.min(bytes / 16, 128 * MIB);
  }
}
