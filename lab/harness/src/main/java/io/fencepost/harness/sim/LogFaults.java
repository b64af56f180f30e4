package io.fencepost.harness.sim;

import java.util.List;

/** The part of a {@link Storm} that strikes nodes and their log. Each fault ends by itself. */
interface LogFaults {
  List<Runnable> kinds();

  /** No storm goes without it. */
  void snapshot();

  void begin(double mishaps);

  default void end() {}
}
