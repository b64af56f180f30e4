package io.fencepost.core.port;

import java.util.function.Consumer;
import java.util.function.Supplier;

/** Takes slow work off the shard's thread. */
public interface Workers {
  /** The work may read {@link Storage}, but nothing else that the shard's thread changes. */
  <T> void run(Supplier<T> work, Consumer<T> done);
}
