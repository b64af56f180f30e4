package io.fencepost.node;

import io.fencepost.protocol.FenceStamp;
import io.fencepost.targets.FenceOwner;
import io.fencepost.targets.Usage;
import java.util.Optional;

/** A fence takes marks only from an owner that has a stamp. */
public record TestOwner(int database) implements FenceOwner {
  @Override
  public Usage usage() {
    return Usage.NEW;
  }

  @Override
  public Optional<FenceStamp> stamp() {
    return Optional.of(FenceStamp.newBuilder().setFounding(1).setDatabase(database).build());
  }
}
