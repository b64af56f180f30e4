package io.fencepost.core.port;

import io.fencepost.protocol.ShardImage;
import io.fencepost.protocol.Split;

/** Where the upper part of a shard goes when it splits. */
public interface Splits {
  /**
   * Replay calls it on every replica. The child is a new shard that is restored from the image, on
   * a copy of the tables as they are during this call. From its return on, a record of the other's
   * range may read as missing; only a worker of an ended reign still asks for one.
   */
  void found(Split split, ShardImage child);
}
