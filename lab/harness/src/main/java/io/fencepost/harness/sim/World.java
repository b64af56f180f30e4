package io.fencepost.harness.sim;

import io.fencepost.harness.timeline.Timeline;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The timeline of one run, and what it has reached. */
final class World extends Timeline {
  final Tally tally = new Tally();

  World(long seed, @Nullable Consumer<String> trace) {
    super(seed, trace);
  }

  @Override
  public void saw(Enum<?> sighting) {
    tally.add(sighting);
  }
}
