package io.fencepost.node.log;

import static java.util.stream.Collectors.toSet;

import io.fencepost.protocol.Charter;
import io.fencepost.protocol.ShardLayout;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A group's only replica cannot be rebuilt, so its node does not start without it. */
public final class SoleReplica {
  private static final String AFTER_A_RESTORE =
      " On a copy, run `fencepost nodes override-guard --yes` before any client connects, so that tokens leap.";

  private SoleReplica() {}

  public static Set<Integer> groupsOf(String node, Charter charter) {
    return Stream.concat(charter.getShardsList().stream(), Stream.of(charter.getPlacement()))
        .filter(layout -> layout.getReplicasList().equals(List.of(node)))
        .map(ShardLayout::getId)
        .collect(toSet());
  }

  public static IOException empty() {
    return new IOException(
        "It is empty, and has no other replica. Mount its disk, or put a copy of its data folder in its place."
            + AFTER_A_RESTORE);
  }

  public static IOException damaged(@Nullable String how) {
    return new IOException(
        "It is damaged (%s), and has no other replica. Only a copy of its data folder can replace it.%s"
            .formatted(how, AFTER_A_RESTORE));
  }
}
