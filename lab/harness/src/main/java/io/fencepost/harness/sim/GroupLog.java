package io.fencepost.harness.sim;

import io.fencepost.core.Shard;
import io.fencepost.core.port.Log;
import io.fencepost.protocol.LogEntry;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated log under a group's nodes: a {@link LogModel}, or the {@link RealLog}. */
interface GroupLog {
  /** The group has its first nodes. */
  void start(Group group);

  /** All that is committed. */
  List<LogEntry> entries();

  default int size() {
    return entries().size();
  }

  default LogEntry get(int index) {
    return entries().get(index);
  }

  /** Hands that shard the entry, as its node would. */
  default void replay(int index, Shard shard) {
    shard.replay(get(index));
  }

  /** The last override that that node knows of, or 0. */
  default long historyOf(Node node) {
    return 0;
  }

  /** The true one. Others may go on believing that they lead. */
  @Nullable Node leader();

  boolean hasMajority(Node node);

  /** The log as that node's shard sees it. */
  Log portOf(Node node);

  /** The checks have seen a new entry, so those nodes may learn of it. */
  default void grew(List<Node> nodes) {}

  default void crashed(Node node) {}

  void elect(Node next);

  void cutOffLeader();

  void stallCommits(long micros);

  LogFaults faults(Storm storm, Group group);
}
