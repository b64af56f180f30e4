package io.fencepost.targets.store;

import com.google.common.collect.AbstractIterator;
import com.google.protobuf.InvalidProtocolBufferException;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.RocksIterator;

/** Reads on from a key, as of the moment it was made. For one thread. */
final class Cursor<T> extends AbstractIterator<T> implements AutoCloseable {
  /** Turns one stored key and value into the items that it holds. */
  interface Decoder<T> {
    List<T> decode(byte[] key, byte[] value) throws InvalidProtocolBufferException;
  }

  private final RocksIterator stored;
  private final Decoder<T> decoder;
  private Iterator<T> decoded = Collections.emptyIterator();

  Cursor(RocksIterator stored, byte[] firstKey, Decoder<T> decoder) {
    this.stored = stored;
    this.decoder = decoder;
    stored.seek(firstKey);
  }

  @Override
  protected @Nullable T computeNext() {
    try {
      while (!decoded.hasNext()) {
        if (!stored.isValid()) {
          stored.status();
          return endOfData();
        }
        decoded = decoder.decode(stored.key(), stored.value()).iterator();
        stored.next();
      }
      return decoded.next();
    } catch (RocksDBException | InvalidProtocolBufferException e) {
      throw new IllegalStateException("Cannot read the store's files: " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    stored.close();
  }
}
