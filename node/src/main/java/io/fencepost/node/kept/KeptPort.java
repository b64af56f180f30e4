package io.fencepost.node.kept;

import io.fencepost.core.port.KeptUpdates;
import io.fencepost.protocol.KeptBlock;
import io.fencepost.protocol.KeptEntries;
import java.util.function.Supplier;

/** Gives one shard this node's files to write to. */
public record KeptPort(KeptFiles files) implements KeptUpdates {
  @Override
  public boolean hasRoom() {
    return files.hasRoom();
  }

  @Override
  public void keep(KeptBlock block, long bytes, Supplier<KeptEntries> entries) {
    files.keep(block, bytes, entries);
  }
}
