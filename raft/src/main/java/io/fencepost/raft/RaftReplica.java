package io.fencepost.raft;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.ImmutableSortedSet;
import com.google.protobuf.ByteString;
import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Append;
import io.fencepost.raft.Message.Check;
import io.fencepost.raft.Message.Checked;
import io.fencepost.raft.Message.Offer;
import io.fencepost.raft.Message.PreVote;
import io.fencepost.raft.Message.PreVoted;
import io.fencepost.raft.Message.Question;
import io.fencepost.raft.Message.Rejected;
import io.fencepost.raft.Message.Stopping;
import io.fencepost.raft.Message.TakeOver;
import io.fencepost.raft.Message.VoteRequest;
import io.fencepost.raft.Message.Voted;
import io.fencepost.raft.Message.WantsLead;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One replica's consensus. Messages, time and finished writes go in, and messages, writes and
 * committed entries come out through its {@link RaftHost}.
 *
 * <p>One thread makes all calls. After any number of inputs it ends the turn with {@link #replay}
 * and {@link #tick}. A replica whose shard is idle sends nothing and asks for no further tick: the
 * node watches its peers for all shards at once, and reports with {@link #peerChanged} and {@link
 * #peerLeads}. An exception means that an invariant is broken, and the replica must not be used
 * again.
 *
 * <p>This class changes the {@link Role}. What each role does is in {@link Guard}, {@link
 * Election}, {@link Follower} and {@link Leader}.
 */
public final class RaftReplica {
  /** A group in this term is new, so none of its replicas has been away. */
  static final long FOUNDING_TERM = 1;

  /** Says whether the leader took it. */
  private interface Request {
    boolean apply(Leader leader);
  }

  private final Store store;
  private final Guard guard;
  private final Comeback comeback;
  private final Election election;
  private final Follower follower;
  private final Replay replay;
  private final Patience patience;
  private final Absences absences;
  private Role role = Role.RECOVERING;

  /** Another node, while this one follows it. */
  private @Nullable NodeId followed;

  private @Nullable Leader leader;
  private boolean hadLeader;

  /**
   * @param stored what the node's log holds, or is about to hold
   */
  public RaftReplica(
      NodeId self, StoredReplica stored, Start start, RaftSettings settings, RaftHost host) {
    store = new Store(self, stored, settings, host);
    patience = new Patience(store);
    guard = new Guard(store);
    comeback = new Comeback(store);
    election = new Election(store, guard, comeback, patience);
    follower = new Follower(store, guard);
    replay = new Replay(store);
    absences = new Absences(store);
    store.save(stored.state());
    if (stored.isTombstoneOf(self)) {
      role = Role.REMOVED;
      guard.note();
    } else if (start == Start.TRUSTED && stored.state().loss() == null) {
      guard.trust();
      role = Role.FOLLOWER;
    } else {
      guard.distrust(start);
    }
    if (role != Role.FOLLOWER || store.term() > FOUNDING_TERM) {
      comeback.begin();
    }
  }

  // The state machine's side.

  /**
   * Appends the command, if this replica leads in that term, and says whether it did. The entry
   * comes back through replay, unless the reign ends first. So does a refusal end it.
   */
  public boolean propose(long term, ByteString command) {
    checkArgument(!command.isEmpty(), "a command cannot be empty");
    return lead(term, it -> it.propose(command));
  }

  /**
   * Calls back once a quorum has accepted this leader in a round begun after this call, unless the
   * reign ends first. Returns false if it has ended already.
   */
  public boolean confirm(long term, Runnable confirmed) {
    return lead(term, it -> it.confirm(confirmed));
  }

  private boolean lead(long term, Request request) {
    Leader present = leader;
    if (present == null || term != store.term() || !present.isServing()) {
      return false;
    } else if (comeback.lasts()) {
      comeback.hold(() -> request.apply(present));
      return true;
    }
    return request.apply(present);
  }

  /** Hands committed entries to the host, and returns whether more could follow at once. */
  public boolean replay(int maxEntries) {
    boolean more = replay.run(maxEntries);
    if (leader != null) {
      leader.replayed();
    }
    return more;
  }

  /** Describes the state machine's present state, which must not be older than the snapshot. */
  public Snapshot replayed() {
    checkState(replay.index() >= Math.max(1, store.snapshotIndex()), "nothing has been replayed");
    return new Snapshot(store.log.at(replay.index()), store.configurationAt(replay.index()));
  }

  /**
   * The files of what {@link #replayed} described are synced, so the log may let go of its entries.
   * A leader keeps those since the previous snapshot that a follower still needs.
   *
   * @param cutIndex the last entry that may go. Later ones stay for a peer that is away. To cut
   *     more of them, call it again with the same snapshot.
   */
  public void snapshotSaved(Snapshot snapshot, long cutIndex) {
    if (snapshot.index() >= store.snapshotIndex() && snapshot.index() <= replay.index()) {
      long needed = leader == null ? Long.MAX_VALUE : leader.lowestAlive(Progress::matchIndex);
      long mostIndex = Math.max(store.snapshotIndex(), Math.min(needed, snapshot.index()));
      store.compact(snapshot, Math.max(store.log.base().index(), Math.min(cutIndex, mostIndex)));
    }
  }

  /**
   * How to open the child shard that a committed entry of this log founds, whether the entry was
   * replayed or passed by a snapshot. It is only for a node that is among the child's first voters,
   * and has neither a replica nor a tombstone of it (rule never_found_over_a_replica).
   *
   * @param child from {@link ReplicaState#founder}
   */
  public Founding foundChild(ReplicaState child, long splitIndex) {
    return guard.foundChild(child, splitIndex);
  }

  // The node's side.

  public void step(Envelope envelope) {
    NodeId from = envelope.from();
    Message message = envelope.message();
    // Rule only_the_recipient_answers.
    if (!envelope.to().equals(store.self) || envelope.history() != store.state().history()) {
      return;
    }
    learn(envelope.restarts());
    if (message instanceof Message.Promise
        && envelope.restarts().of(from) < store.state().restarts().of(from)) {
      return;
    }
    if (message.callsForReplica() && !takesPart()) {
      hint(from);
    }
    if (message instanceof Question question) {
      missesLeader(from);
      guard.answer(from, question);
    } else if (message instanceof Answer answer) {
      guard.hear(from, answer);
      comeback.hear(from, answer.last());
    } else if (takesPart()) {
      // Rule absent_confirms_nothing: nor does it vote or acknowledge.
      stepInTerm(from, (Message.InTerm) message);
    }
  }

  /** Sends what is due, and returns in how long it must be called again, or the highest long. */
  public long tick(long nowNanos) {
    patience.tick(nowNanos, hadLeader);
    if (role != Role.REMOVED) {
      tickGuard(nowNanos);
    }
    tickComeback(nowNanos);
    tickElection(nowNanos);
    absences.tick(nowNanos, leader != null);
    if (leader != null && !leader.tick(nowNanos)) {
      become(Role.FOLLOWER);
      return 0;
    }
    hadLeader = hasLeader();
    long needed = leader == null ? Long.MAX_VALUE : leader.lowestAlive(Progress::nextIndex);
    long wanted = replay.wantedIndex();
    store.entries.release(Math.min(needed, wanted), wanted, store.syncedTicket());
    long nanos = Math.min(guard.nanosLeft(nowNanos), election.nanosLeft(nowNanos));
    nanos = Math.min(nanos, comeback.nanosLeft(nowNanos));
    return leader == null ? nanos : Math.min(nanos, leader.nanosLeft(nowNanos));
  }

  /** Whether it has stored something for which {@link #synced} has yet to be called. */
  public boolean awaitsSync() {
    return store.awaitsSync();
  }

  /** All records up to that ticket are durable. */
  public void synced(long ticket) {
    guard.note(ticket);
    store.synced(ticket);
    if (leader != null) {
      leader.commit();
    }
  }

  /** Ends a {@link RaftHost#read}. */
  public void entriesRead(long fromIndex, List<Entry> entries) {
    store.entries.wereRead(fromIndex, entries);
  }

  /** Ends a {@link RaftHost#fetch}, with null if it failed. */
  public void fetchEnded(@Nullable Snapshot snapshot) {
    follower.fetchEnded(role == Role.FOLLOWER ? snapshot : null);
  }

  /** To be called when {@link RaftHost#isAlive} changes, and for each new connection. */
  public void peerChanged(NodeId peer) {
    guard.peerChanged(peer);
    comeback.peerChanged();
    absences.peerChanged();
    if (leader != null) {
      leader.nudge(peer);
    } else if (peer.equals(followed) && !store.host.isAlive(peer)) {
      loseLeader();
    }
  }

  /** For this node's digest to that peer. */
  public Lead leadOf(NodeId peer) {
    return leader != null && leader.sendsTo(peer)
        ? new Lead(store.term(), store.log.at(store.commitIndex()))
        : Lead.NONE;
  }

  /** Takes what that peer's digest says of this shard and history. */
  public void peerLeads(NodeId peer, Lead lead) {
    if (!peer.equals(followed)) {
      return;
    }
    if (lead.term() != store.term()) {
      loseLeader();
    } else if (store.log.holds(lead.committed())) {
      store.commitTo(lead.committed().index());
    }
  }

  /** That node may know the members. A removed replica looks whether it is wanted again. */
  public void hint(NodeId node) {
    if (role == Role.REMOVED && !store.awaitsSync()) {
      recover();
    }
    guard.hint(node);
  }

  /** A peer has proved that this process has forgotten something, as after a machine's revert. */
  public void wentBack() {
    if (role != Role.REMOVED) {
      recover();
    }
  }

  /**
   * Ends a {@link RaftHost#readMarks}, and takes later answers too.
   *
   * @param committed the latest entry that a database has a mark of, or {@link Position#NONE}
   */
  public void marked(Position committed) {
    guard.marked(committed);
    if (takesPart() && store.last().isBehind(committed)) {
      observe(committed.term());
      become(Role.FOLLOWER);
    }
  }

  // The operator's and placement's side.

  /** A leader works towards it until its term ends. Other replicas ignore it. */
  public void seek(Goal goal) {
    if (leader != null) {
      leader.seek(goal);
    }
  }

  /**
   * Has the leader suspend a silent voter at once, for whom this replica's next start would wait,
   * and waits for one that is on its way back. Call it again and again before an orderly stop,
   * until it says that no more can be done.
   */
  public boolean prepareToStop() {
    if (!takesPart() || !absences.holdUpRestart()) {
      return true;
    } else if (followed != null) {
      store.send(followed, new Stopping(store.term()));
    } else {
      absences.hurry();
    }
    return false;
  }

  /** A leader hands over to that voter, if that catches up in time. */
  public void transferTo(NodeId voter) {
    if (leader != null) {
      leader.handOverTo(voter);
    }
  }

  /**
   * A leader steps down without finishing what it has begun, and tells that voter to stand. It is
   * for one that is too slow to {@link #transferTo} anyone.
   */
  public void abdicate(NodeId heir) {
    if (leader != null && leader.sendsTo(heir)) {
      store.send(heir, new TakeOver(store.term()));
      become(Role.FOLLOWER);
    }
  }

  /** A follower asks for that, once. Its leader ignores it during a move or a copy. */
  public void askForLead() {
    if (followed != null) {
      store.send(followed, new WantsLead(store.term()));
    }
  }

  /**
   * Takes the charter's voters, first before any tick. When a leader is lost, they stand in that
   * order, so that its shards spread as planned.
   */
  public void lineUp(List<NodeId> succession) {
    election.lineUp(succession);
    guard.expect(succession);
  }

  /** While it stands aside, it lets the others stand first. It still accepts a transfer. */
  public void standAside(boolean aside) {
    election.standAside(aside);
  }

  /** Stands at once, with no pre-vote, as a new shard's chosen leader does. */
  public void stand() {
    if (takesPart() && !hasLeader() && election.mayStand()) {
      become(Role.CANDIDATE);
      election.beginVote();
    }
  }

  /** Lowers {@link RaftSettings#cacheBytes} from the next tick on, while the node is short. */
  public void limitCache(long bytes) {
    store.entries.limit(bytes);
  }

  public long cachedBytes() {
    return store.entries.cachedBytes();
  }

  /** For each node that it sends the log to. Empty unless it leads. */
  public Map<NodeId, Acknowledged> followers() {
    return leader == null ? Map.of() : leader.acknowledged();
  }

  /** Null unless the guard waits for {@link #marked}. */
  public @Nullable Doubt doubt() {
    Survey survey = guard.waitsForMarks() ? guard.unfinishedSurvey() : null;
    return survey == null ? null : survey.doubt();
  }

  /** What a start would find, once all is synced. */
  public StoredReplica stored() {
    return store.log.with(store.state());
  }

  public Role role() {
    return role;
  }

  public ReplicaStatus status() {
    Survey survey = guard.unfinishedSurvey();
    return new ReplicaStatus(
        role,
        store.term(),
        leader != null ? store.self : followed,
        store.last(),
        store.commitIndex(),
        replay.index(),
        store.latest(),
        store.settled(),
        guard.isSound(),
        survey == null ? Set.of() : ImmutableSortedSet.copyOf(survey.unheard()),
        guard.lostDisks(),
        guard.waitsForMarks());
  }

  private void stepInTerm(NodeId from, Message.InTerm message) {
    if (message instanceof PreVote request) {
      missesLeader(from);
      if (!hasLeader()) {
        observe(request.term());
      }
      election.answer(from, request, hasLeader());
      return;
    }
    observe(message.term());
    if (message.term() < store.term()) {
      if (message instanceof Message.Replication || message instanceof Check) {
        store.send(from, new Rejected(store.term(), -1, Position.NONE));
      }
    } else if (message instanceof Message.Replication || message instanceof Check) {
      obey(from, message);
    } else if (message instanceof VoteRequest request) {
      election.answer(from, request);
    } else if (message instanceof PreVoted reply) {
      if (role == Role.PRE_CANDIDATE && reply.granted()) {
        election.count(from);
      }
    } else if (message instanceof Voted reply) {
      if (role == Role.CANDIDATE && reply.granted()) {
        election.count(from);
      }
    } else if (message instanceof TakeOver) {
      loseLeader();
      stand();
    } else if (leader != null) {
      leader.take(from, message);
    }
  }

  private void obey(NodeId from, Message message) {
    checkState(
        leader == null && (followed == null || followed.equals(from)),
        "term %s has a second leader, %s",
        store.term(),
        from);
    become(Role.FOLLOWER);
    followed = store.host.isAlive(from) ? from : null;
    if (message instanceof Append append) {
      follower.take(from, append);
    } else if (message instanceof Offer offer) {
      follower.take(from, offer);
    } else if (message instanceof Check check) {
      store.send(from, new Checked(store.term(), check.round()));
    }
  }

  private void tickGuard(long nowNanos) {
    switch (guard.tick(nowNanos, hasLeader())) {
      case FLOOR -> become(Role.FOLLOWER);
      case REMOVAL -> {
        become(Role.REMOVED);
        replay.forget();
        store.onceSynced(store.host::removed);
      }
      case NOTHING -> {}
    }
  }

  private void tickComeback(long nowNanos) {
    if (!takesPart()) {
      comeback.rest();
    } else if (!comeback.tick(nowNanos, hasLeader()) && leader != null) {
      become(Role.FOLLOWER);
    }
  }

  private void tickElection(long nowNanos) {
    if (role == Role.CANDIDATE && election.isWon()) {
      become(Role.LEADER);
      leader = new Leader(store, replay, patience, absences);
    }
    if (election.isDue(nowNanos, hasLeader(), role == Role.CANDIDATE)
        && !(role == Role.PRE_CANDIDATE && election.isWon())) {
      if (role == Role.CANDIDATE) {
        patience.failed(nowNanos);
      }
      become(Role.PRE_CANDIDATE);
      election.beginPreVote();
    }
    if (role == Role.PRE_CANDIDATE && election.isWon()) {
      become(Role.CANDIDATE);
      election.beginVote();
    }
    election.repeatPreVote(role == Role.PRE_CANDIDATE, nowNanos);
  }

  private void learn(Restarts heard) {
    for (Map.Entry<NodeId, Long> count : heard.counts().entrySet()) {
      NodeId node = count.getKey();
      Restarts known = store.state().restarts();
      if (count.getValue() <= known.of(node)) {
        continue;
      }
      store.save(store.state().withRestarts(known.with(node, count.getValue())));
      if (node.equals(store.self)) {
        // Too few may know of that count for the next start to pass it, so it announces another.
        wentBack();
      } else {
        guard.peerRestarted(node);
        election.forget(node);
        if (leader != null) {
          leader.peerRestarted(node);
        }
      }
    }
  }

  /** That peer has said something that no leader says, nor a follower that is up to date. */
  private void missesLeader(NodeId peer) {
    if (leader != null) {
      leader.nudge(peer);
    } else if (peer.equals(followed)) {
      loseLeader();
    }
  }

  private void observe(long term) {
    if (term > store.term()) {
      become(Role.FOLLOWER);
      store.save(store.state().withVote(term, null));
    }
  }

  private void loseLeader() {
    election.leaderIsGone(followed);
    followed = null;
  }

  private void recover() {
    become(Role.RECOVERING);
    guard.distrust(Start.GUARDED);
    comeback.begin();
  }

  private void become(Role next) {
    boolean served = leader != null && leader.isServing();
    role = next;
    leader = null;
    followed = null;
    comeback.dropHeld();
    if (served) {
      store.host.stoppedLeading();
    }
  }

  private boolean takesPart() {
    return role != Role.RECOVERING && role != Role.REMOVED;
  }

  private boolean hasLeader() {
    return leader != null || followed != null;
  }
}
