package io.fencepost.targets;

import io.fencepost.protocol.FenceStamp;
import io.fencepost.protocol.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** A cluster's word on one of its databases, which is new unless a test says otherwise. */
public final class Owner implements FenceOwner {
  public final List<String> alarms = new ArrayList<>();
  public final List<Witness> witnesses = new ArrayList<>();
  public Usage usage = Usage.NEW;
  public boolean predatesStamps;
  public boolean adoptsTokens;
  public boolean paused;
  public boolean isRestored;
  public boolean onlyImported;
  public int removed;
  public int heirOf;
  public Runnable beforeSayingIfResumed = () -> {};
  private final FenceStamp stamp;

  public Owner(long founding, int database) {
    stamp = FenceStamp.newBuilder().setFounding(founding).setDatabase(database).build();
  }

  @Override
  public Usage usage() {
    return usage;
  }

  @Override
  public Usage usageByUpdates() {
    return onlyImported ? Usage.NEW : usage;
  }

  @Override
  public boolean isResumed() {
    beforeSayingIfResumed.run();
    return !paused;
  }

  @Override
  public Optional<FenceStamp> stamp() {
    return Optional.of(stamp);
  }

  @Override
  public boolean predatesStamps() {
    return predatesStamps;
  }

  @Override
  public boolean isHeirOf(int database) {
    return database == heirOf;
  }

  @Override
  public boolean hasRemoved(int database) {
    return database == removed;
  }

  @Override
  public boolean adoptsTokens() {
    return adoptsTokens;
  }

  @Override
  public boolean succeeds(FenceStamp other) {
    return isRestored;
  }

  @Override
  public Optional<List<Witness>> witnesses(long afterRewind) {
    return Optional.of(witnesses);
  }

  @Override
  public void fenceIsMissing() {
    alarms.add("missing");
  }

  @Override
  public void fenceIsForeign() {
    alarms.add("foreign");
  }
}
