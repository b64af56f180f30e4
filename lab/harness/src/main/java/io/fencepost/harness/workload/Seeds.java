package io.fencepost.harness.workload;

import it.unimi.dsi.fastutil.HashCommon;
import java.util.SplittableRandom;

/**
 * The purposes that a workload's seed serves. Each draw has a generator of its own, so it comes out
 * the same whichever thread or process makes it, and whatever was drawn before.
 */
enum Seeds {
  ARRIVALS,
  RANK,
  SCATTER,
  HOMES,
  TARGETS,
  PAYLOAD,
  CONDUCT,
  THINK,
  DECISION,
  EVENTS,
  STAY;

  long derive(long seed, long subject) {
    return mix(mix(mix(seed) + ordinal()) + subject);
  }

  SplittableRandom random(long seed, long subject) {
    return new SplittableRandom(derive(seed, subject));
  }

  static long mix(long bits) {
    return HashCommon.murmurHash3(bits + 0x9E3779B97F4A7C15L);
  }
}
