package io.fencepost.node.replication;

import com.alipay.sofa.jraft.entity.RaftOutter.EntryMeta;
import com.alipay.sofa.jraft.rpc.RpcRequests.AppendEntriesRequest;
import java.util.List;

/**
 * A leader may send entries that the follower has only in its snapshot. JRaft takes that for a
 * mismatch, and the leader then goes further back, for ever. But a snapshot is committed, so the
 * leader's entries are the same, and can be left out.
 */
final class CoveredEntries {
  private CoveredEntries() {}

  /**
   * The request as if it began at the snapshot's end, which must lie after where it does begin. It
   * stays as it is if its terms show another history, as they may after an override.
   */
  static AppendEntriesRequest skip(AppendEntriesRequest request, Mark snapshot) {
    List<EntryMeta> entries = request.getEntriesList();
    long gap = snapshot.logIndex() - request.getPrevLogIndex();
    int count = (int) Math.min(gap, entries.size());
    long lastTerm = count == 0 ? request.getPrevLogTerm() : entries.get(count - 1).getTerm();
    if (count == gap ? lastTerm != snapshot.logTerm() : lastTerm > snapshot.logTerm()) {
      return request;
    }
    long bytes = entries.subList(0, count).stream().mapToLong(EntryMeta::getDataLen).sum();
    return request.toBuilder()
        .setPrevLogIndex(snapshot.logIndex())
        .setPrevLogTerm(snapshot.logTerm())
        .clearEntries()
        .addAllEntries(entries.subList(count, entries.size()))
        .setData(request.getData().substring((int) bytes))
        .build();
  }
}
