package io.fencepost.node.disk;

import io.fencepost.raft.Start;
import io.fencepost.raft.StoredReplica;
import org.jspecify.annotations.Nullable;

/**
 * What the node's log held of one group when it opened, or when that replica was closed.
 *
 * @param damage why its data is of no use, if that is known
 */
public record Found(StoredReplica stored, Start start, @Nullable String damage) {}
