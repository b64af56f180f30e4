package io.fencepost.node.replication;

import io.fencepost.protocol.ReplicaMark;

/** How far a replica has come: its term, and the last entry of its log. */
record Mark(long term, long logTerm, long logIndex) {
  static final Mark ORIGIN = new Mark(0, 0, 0);

  static Mark of(ReplicaMark mark) {
    return new Mark(mark.getTerm(), mark.getLogTerm(), mark.getLogIndex());
  }

  ReplicaMark.Builder toMessage(Disk disk) {
    return ReplicaMark.newBuilder()
        .setTerm(term)
        .setLogTerm(logTerm)
        .setLogIndex(logIndex)
        .setFounder(disk == Disk.NEW)
        .setLostDisk(disk == Disk.LOST);
  }

  /** Raft's order of logs: the later term is the better, and then the longer. */
  boolean logIsBehind(Mark other) {
    return logTerm != other.logTerm ? logTerm < other.logTerm : logIndex < other.logIndex;
  }

  /** The higher term with the better log. */
  Mark merge(Mark other) {
    Mark better = logIsBehind(other) ? other : this;
    return new Mark(Math.max(term, other.term), better.logTerm, better.logIndex);
  }
}
