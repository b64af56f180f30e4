package io.fencepost.node.disk;

import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import org.jspecify.annotations.Nullable;

/**
 * What the node's log held of one group when it opened.
 *
 * @param damage why its data is gone, if that is because records were damaged
 */
public record Found(StoredReplica stored, Start start, @Nullable String damage) {}
