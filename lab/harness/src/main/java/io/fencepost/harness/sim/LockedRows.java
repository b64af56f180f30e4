package io.fencepost.harness.sim;

import io.fencepost.protocol.Answer;
import io.fencepost.protocol.ParkedChain;
import io.fencepost.protocol.Write;
import java.util.HashSet;
import java.util.Set;

/**
 * The rows of one database that cannot be written for now, though nothing is wrong with the data.
 */
final class LockedRows {
  private final World world;
  private final String database;
  private final Set<String> locked = new HashSet<>();
  private final Set<String> everFailed = new HashSet<>();

  /** A real target often needs several calls to tell which write it is that fails. */
  private double verdictChance = 0.7;

  LockedRows(World world, String database) {
    this.world = world;
    this.database = database;
  }

  void lock(String entity) {
    world.tell(() -> entity + " is locked in " + database);
    locked.add(entity);
  }

  void free(String entity) {
    world.tell(() -> entity + " is free in " + database);
    locked.remove(entity);
  }

  /** Returns whether any was locked. */
  boolean freeAll() {
    boolean any = !locked.isEmpty();
    locked.clear();
    return any;
  }

  void setVerdictChance(double chance) {
    verdictChance = chance;
  }

  /** A write without data does not touch the row. */
  boolean block(Write write) {
    return write.getKind() == Write.Kind.UPDATE && locked.contains(write.getEntity());
  }

  Answer.Verdict verdictOn(Write blocked) {
    if (!world.chance(verdictChance)) {
      return Answer.Verdict.VERDICT_UNSPECIFIED;
    }
    everFailed.add(blocked.getToken() + " " + blocked.getEntity());
    return Answer.Verdict.FAILED;
  }

  boolean gaveCauseFor(ParkedChain chain) {
    return everFailed.contains(chain.getToken() + " " + chain.getEntity());
  }
}
