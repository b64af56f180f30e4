package io.fencepost.node.log;

/**
 * Which engine replicates the logs.
 *
 * <p>Our own engine runs any number of shards on a fixed number of threads, with one sync on an
 * update's way. It is off because it has not yet passed the gate of journal/engine-acceptance.md.
 * Until then, turn it on only to test it, with {@code FENCEPOST_ENGINE=own}.
 */
public final class EngineChoice {
  private EngineChoice() {}

  /** The property is for tests whose nodes run in their own process. */
  public static boolean isOwn() {
    return "own".equals(System.getProperty("fencepost.engine", System.getenv("FENCEPOST_ENGINE")));
  }
}
