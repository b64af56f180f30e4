package io.fencepost.harness.raft;

import com.google.protobuf.ByteString;
import io.fencepost.raft.Configuration;
import io.fencepost.raft.Entry;
import io.fencepost.raft.Goal;
import io.fencepost.raft.Members;
import io.fencepost.raft.NodeId;
import io.fencepost.raft.Position;
import io.fencepost.raft.ReplicaStatus;
import io.fencepost.raft.Snapshot;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** All that has truly happened in one history of one shard. It judges what each replica does. */
public final class History {
  static final ByteString SPLIT = ByteString.copyFromUtf8("split");

  /** A committed entry that founds a child. */
  record Split(long index, History child) {}

  /**
   * @param term the lowest in which any replica was when it replayed the entry
   */
  private record Commit(Entry entry, long term, Configuration configuration) {}

  public final int shard;
  final long id;
  final Snapshot first;
  final List<Split> splits = new ArrayList<>();

  /** The machines whose old disks have yet to catch up. They cannot tell. */
  final Set<NodeId> stale = new TreeSet<>();

  final Pledges pledges;
  Goal goal;

  /** Whether a voter's disk was lost while a majority had yet to catch up after a start. */
  boolean mayNeedOperator;

  /** The highest that any leader has committed, though nobody may have replayed it yet. */
  long decidedIndex;

  /** What the databases know to be committed. */
  Position mark = Position.NONE;

  private final Site site;
  private final List<Commit> commits = new ArrayList<>();
  private final TreeMap<Long, NodeId> leaders = new TreeMap<>();

  History(Site site, int shard, Snapshot first) {
    this.site = site;
    this.shard = shard;
    this.first = first;
    decidedIndex = first.index();
    pledges = new Pledges(site);
    id = site.timeline.anyLong();
    goal = Goal.of(first.configuration().members().seats());
  }

  Position lastCommitted() {
    return commits.isEmpty() ? first.last() : commitAt(lastIndex()).entry.position();
  }

  Configuration configuration() {
    return configurationAt(lastIndex());
  }

  /** Those whom every committed configuration has named, from that entry on. */
  Set<NodeId> namedEverSince(long index) {
    Set<NodeId> named = new TreeSet<>(configuration().members().named());
    for (long at = index; at < lastIndex(); at++) {
      named.retainAll(configurationAt(at).members().named());
    }
    return named;
  }

  /** The last committed entry that the leader of that term had, up to that index. */
  Position committedWithin(long term, long index) {
    for (long at = Math.min(index, lastIndex()); at > first.index(); at--) {
      if (commitAt(at).term <= term) {
        return commitAt(at).entry.position();
      }
    }
    return Position.NONE;
  }

  public long latestLeadersTerm() {
    return leaders.isEmpty() ? 0 : leaders.lastKey();
  }

  void elected(Host host, ReplicaStatus status) {
    NodeId earlier = leaders.put(status.term(), host.machine.id);
    Promise.ONE_LEADER_IN_A_TERM.require(
        earlier == null, "%s leads term %d, as %s did", host, status.term(), earlier);
    for (int i = commits.size() - 1; i >= 0; i--) {
      Commit commit = commits.get(i);
      if (commit.term < status.term()) {
        Promise.LEADER_IS_COMPLETE.require(
            !host.lastBeforeLeading().isBehind(commit.entry.position()),
            "%s leads term %d without the committed entry %s",
            host,
            status.term(),
            commit.entry);
        break;
      }
    }
    site.timeline.saw(RaftSighting.ELECTION);
    Members members = status.latest().members();
    if (members.isJoint()) {
      site.timeline.saw(
          members.voters().contains(host.machine.id)
              ? RaftSighting.ELECTED_IN_JOINT_CONFIGURATION
              : RaftSighting.ELECTED_WHILE_LEAVING);
    }
  }

  void replayed(Host host, Entry entry, long term) {
    if (entry.index() <= lastIndex()) {
      Entry known = commitAt(entry.index()).entry;
      Promise.COMMITS_AGREE.require(
          known.equals(entry), "%s replays %s, where %s was committed", host, entry, known);
      return;
    }
    Promise.COMMITS_AGREE.require(entry.index() == lastIndex() + 1, "%s skips to %s", host, entry);
    Configuration before = configuration();
    Members members = entry.members();
    commits.add(
        new Commit(
            entry, term, members == null ? before : new Configuration(entry.position(), members)));
    site.timeline.tell(() -> this + " commits " + entry);
    site.timeline.saw(
        term > entry.term() ? RaftSighting.COMMITTED_BY_SUCCESSOR : RaftSighting.COMMIT);
    if (members != null) {
      noteChange(before.members(), members);
    } else if (entry.command().equals(SPLIT)) {
      splits(configuration().members().voters());
    }
  }

  /** Has the last committed entry found a child on those voters, unless a move has overtaken it. */
  public boolean splits(Set<NodeId> voters) {
    Members members = configuration().members();
    return site.maySplit(this)
        && members.voters().equals(voters)
        && splits.add(new Split(lastIndex(), site.beginChild(members)));
  }

  /** If so, an override has ended it. */
  public boolean isAbandoned() {
    return site.historyOf(shard) != this;
  }

  void loaded(Host host, Snapshot snapshot) {
    long index = snapshot.index();
    Promise.COMMITS_AGREE.require(
        index == first.index()
            ? snapshot.equals(first)
            : index <= lastIndex()
                && snapshot.equals(
                    new Snapshot(commitAt(index).entry.position(), configurationAt(index))),
        "%s loads %s, which was never committed",
        host,
        snapshot);
  }

  @Override
  public String toString() {
    return "shard " + shard + " of history " + Long.toHexString(id & 0xfff);
  }

  private void noteChange(Members before, Members after) {
    if (after.isJoint()) {
      site.timeline.saw(RaftSighting.JOINT_CONFIGURATION);
    }
    if (!before.suspended().containsAll(after.suspended())) {
      site.timeline.saw(RaftSighting.SUSPENSION);
    }
    if (!Collections.disjoint(before.suspended(), after.learners())) {
      site.timeline.saw(RaftSighting.RETURN_FROM_SUSPENSION);
    }
  }

  private long lastIndex() {
    return first.index() + commits.size();
  }

  private Configuration configurationAt(long index) {
    return index == first.index() ? first.configuration() : commitAt(index).configuration;
  }

  private Commit commitAt(long index) {
    return commits.get((int) (index - first.index() - 1));
  }
}
