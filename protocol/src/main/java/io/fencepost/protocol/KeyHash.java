package io.fencepost.protocol;

import java.nio.charset.StandardCharsets;
import java.util.zip.CRC32C;

/** Places a key in the hash space that shards divide. Every client must compute the same. */
public final class KeyHash {
  /** One more than the highest hash. */
  public static final long SPACE = 1L << 32;

  private KeyHash() {}

  public static long of(String entity) {
    CRC32C crc = new CRC32C();
    crc.update(entity.getBytes(StandardCharsets.UTF_8));
    return crc.getValue();
  }

  public static boolean contains(HashRange range, long hash) {
    return range.getFrom() <= hash && hash < range.getUntil();
  }

  /** The shard that owns the entity. */
  public static ShardLayout shardOf(Charter charter, String entity) {
    long hash = of(entity);
    for (ShardLayout shard : charter.getShardsList()) {
      if (contains(shard.getRange(), hash)) {
        return shard;
      }
    }
    throw new IllegalArgumentException("No shard owns hash " + hash);
  }
}
