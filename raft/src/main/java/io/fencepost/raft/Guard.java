package io.fencepost.raft;

import static java.util.Objects.requireNonNull;

import io.fencepost.raft.Message.Answer;
import io.fencepost.raft.Message.Question;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Distrusts the disk after a start, since an old disk looks like a good one.
 *
 * <p>A {@link Survey} of the other replicas bounds what this one may have promised and forgotten.
 * Until it has one, the replica takes no part. It then takes the highest term as its own, with its
 * vote spent, and the best log as its <em>floor</em>: it helps to elect no log that is behind that.
 * Once its own log reaches the floor, it is <em>sound</em>, and the guard has nothing more to do.
 */
final class Guard {
  /** What a tick found out. */
  enum Finding {
    NOTHING,
    FLOOR,
    REMOVAL
  }

  private enum Marks {
    UNASKED,
    ASKED,
    HEARD
  }

  private static final long NOT_SOUND = Long.MAX_VALUE;

  private final Store store;
  private final Inquiry inquiry;
  private final Timer lastAnswer = new Timer();

  /** Null until it is known, and {@link Position#NONE} once it is reached. */
  private @Nullable Position floor;

  /** The highest that a database has shown to be committed. No review lowers it. */
  private Position mark = Position.NONE;

  private Marks marks = Marks.UNASKED;
  private Set<NodeId> idleBefore = Set.of();
  private Set<NodeId> lostWithEveryCopy = Set.of();
  private boolean announced;
  private boolean isReopened;
  private boolean lacksLastAnswer;
  private boolean waitedForLastAnswer;
  private long firstFloorIndex = Long.MAX_VALUE;

  /** The sync after which the disk answers for everything. */
  private long soundTicket = NOT_SOUND;

  Guard(Store store) {
    this.store = store;
    inquiry = new Inquiry(store);
  }

  /** It has promised nothing yet, or a note vouches for the disk. */
  void trust() {
    floor = Position.NONE;
    firstFloorIndex = store.last().max(store.settled().position()).index();
    soundTicket = store.storedTicket();
    note();
  }

  /** Rule distrust_every_start. */
  void distrust(Start start) {
    withdraw();
    isReopened = start == Start.REOPENED && store.state().loss() == null;
    inquiry.beginRound();
  }

  boolean isSound() {
    return Position.NONE.equals(floor);
  }

  /** Rule vote_for_floor_log: whether it may help to elect that log, which may be its own. */
  boolean accepts(Position last) {
    return floor != null && !last.isBehind(floor.max(mark).max(store.settled().position()));
  }

  /**
   * Rules guard_when_founding_again and first_founding_needs_no_guard. If an earlier start replayed
   * the split, it was committed, and so is within this start's first floor.
   */
  Founding foundChild(ReplicaState child, long splitIndex) {
    if (splitIndex > firstFloorIndex) {
      return new Founding(StoredReplica.of(child), Start.TRUSTED);
    }
    ReplicaState own = store.state();
    boolean lost = own.loss() != null || splitIndex <= own.lostThroughIndex();
    return new Founding(
        StoredReplica.of(lost ? child.withLoss(ReplicaState.Loss.UNBOUNDED) : child),
        Start.GUARDED);
  }

  void expect(List<NodeId> voters) {
    inquiry.expect(voters);
  }

  void hint(NodeId node) {
    inquiry.hint(node);
  }

  /** Rule answer_covers_memory: a leader sends its entries before it has synced them. */
  void answer(NodeId to, Question question) {
    store.sendOnceSynced(to, ownAnswer(question.round()));
  }

  void hear(NodeId from, Answer answer) {
    inquiry.hear(from, answer);
  }

  void peerRestarted(NodeId peer) {
    inquiry.forget(peer);
    stopWaitingForMarks();
  }

  /** The wait for the marks may be long, and a peer may meanwhile get its latest disk back. */
  void peerChanged(NodeId peer) {
    if (marks == Marks.ASKED && !store.host.isHeard(peer)) {
      peerRestarted(peer);
    } else {
      inquiry.askAgain(peer);
    }
  }

  private void stopWaitingForMarks() {
    marks = marks == Marks.ASKED ? Marks.UNASKED : marks;
  }

  void marked(Position committed) {
    marks = Marks.HEARD;
    mark = mark.max(committed);
    inquiry.reconsider();
  }

  /** Rule lost_until_floor. Called whenever the log has grown or the floor has fallen. */
  void noticeProgress() {
    if (floor != null && !isSound() && accepts(store.last())) {
      floor = Position.NONE;
      if (store.state().loss() != null) {
        store.save(store.state().withLoss(null));
      }
      soundTicket = store.storedTicket();
      store.onceSynced(this::note);
    }
  }

  void note() {
    note(store.syncedTicket());
  }

  void note(long syncedTicket) {
    store.host.note(new Note(store.term(), store.last(), syncedTicket >= soundTicket));
  }

  /**
   * A sound replica that has a leader asks nothing. One without goes on asking, which is how it
   * learns that it was removed.
   */
  Finding tick(long nowNanos, boolean hasLeader) {
    if (isSound() && hasLeader) {
      inquiry.finish();
      stopWaitingForLastAnswer();
      return Finding.NOTHING;
    }
    RaftSettings settings = store.settings;
    inquiry.tick(floor == null ? settings.retryNanos() : settings.reviewNanos(), nowNanos);
    // Nodes seldom start at the same moment, and with every answer two disks may be old.
    long graceNanos = settings.tolerance().lastAnswerNanos();
    if (lastAnswer.fires(lacksLastAnswer && graceNanos != Timer.NEVER, graceNanos, nowNanos)) {
      waitedForLastAnswer = true;
      inquiry.reconsider();
    }
    return inquiry.takeNews() ? consider(survey()) : Finding.NOTHING;
  }

  long nanosLeft(long nowNanos) {
    return inquiry.nanosLeft(nowNanos);
  }

  /** The answers so far, if it still needs some. */
  @Nullable Survey unfinishedSurvey() {
    return !isSound() && inquiry.isOpen() ? survey() : null;
  }

  private Survey survey() {
    return inquiry.survey(ownAnswer(0), idleBefore);
  }

  /** The lost disks for which it waits, or for which no log can reach its floor. */
  Set<NodeId> lostDisks() {
    Survey survey = unfinishedSurvey();
    Set<NodeId> lost = survey == null ? Set.of() : survey.lostBesideDoubted();
    return lost.isEmpty() && floor != null && !isSound() ? lostWithEveryCopy : lost;
  }

  boolean waitsForMarks() {
    return !isSound() && marks == Marks.ASKED;
  }

  private Finding consider(Survey survey) {
    // An answer that has yet to come may name it again, and save it from a needless copy.
    if (survey.showsRemovalOf(store.self) && inquiry.hasHeardAllAlive(survey.unheard())) {
      withdraw();
      store.bury(survey.settled());
      return Finding.REMOVAL;
    }
    lacksLastAnswer =
        !isSound() && survey.canSpareLastAnswer() && inquiry.hasHeardAllAlive(survey.unheard());
    boolean goesOn = lacksLastAnswer && waitedForLastAnswer;
    if (floor == null && survey.names(store.self) && (survey.isSufficient(true) || goesOn)) {
      if (!announced && (survey.hasManyVoters() || restarts() > 0)) {
        announce();
      } else if (!survey.needsMarks() || hasMarks()) {
        takeFloor(survey);
        return Finding.FLOOR;
      }
    } else if (floor != null
        && survey.names(store.self)
        && (survey.isSufficient(announced) || (goesOn && announced && hasMarks()))) {
      // Rule reviews_wait_too: the floor's holder may have come back on an old disk.
      if (!lowersFloor(survey) || !survey.needsMarks() || hasMarks()) {
        review(survey);
        return Finding.NOTHING;
      }
    }
    inquiry.ask(survey.toHear());
    return Finding.NOTHING;
  }

  /** If not, it has asked for them. */
  private boolean hasMarks() {
    if (marks == Marks.UNASKED) {
      marks = Marks.ASKED;
      store.host.readMarks();
    }
    return marks == Marks.HEARD;
  }

  /**
   * The round just ended has shown the highest count that an earlier start can have used. The next
   * one tells the new count to all whose answers will make the floor.
   */
  private void announce() {
    announced = true;
    ReplicaState state = store.state();
    store.save(state.withRestarts(state.restarts().with(store.self, restarts() + 1)));
    inquiry.beginRound();
  }

  /** Rules vote_above_floor_term, follow_from_floor_term and confirm_from_floor_term. */
  private void takeFloor(Survey survey) {
    long term = Math.max(survey.term(), mark.term());
    store.save(store.state().withVote(term, store.self).withSettled(survey.settled()));
    firstFloorIndex = survey.best().max(mark).index();
    setFloor(survey.best());
    endRound(survey);
  }

  /**
   * Rule review_floor. The floor may be an entry that was never committed, on a disk that was lost
   * next. Any later survey bounds what was forgotten just as well, so a lower one counts.
   */
  private void review(Survey survey) {
    if (lowersFloor(survey)) {
      setFloor(survey.best());
    }
    endRound(survey);
  }

  private boolean lowersFloor(Survey survey) {
    return survey.best().max(mark).isBehind(requireNonNull(floor));
  }

  private void setFloor(Position best) {
    floor = best.max(mark);
    ReplicaState state = store.state();
    if (state.loss() != null) {
      long lostThrough = Math.max(state.lostThroughIndex(), floor.index());
      store.save(state.withLoss(new ReplicaState.Loss(floor)).withLostThrough(lostThrough));
    }
    noticeProgress();
  }

  private void endRound(Survey survey) {
    marks = Marks.UNASKED;
    stopWaitingForLastAnswer();
    idleBefore = survey.idle();
    lostWithEveryCopy = survey.lostWithEveryElectableCopy();
    inquiry.endRound();
  }

  private void withdraw() {
    floor = null;
    marks = Marks.UNASKED;
    idleBefore = Set.of();
    announced = false;
    firstFloorIndex = Long.MAX_VALUE;
    soundTicket = NOT_SOUND;
    stopWaitingForLastAnswer();
    inquiry.stop();
    note();
  }

  private void stopWaitingForLastAnswer() {
    lacksLastAnswer = false;
    waitedForLastAnswer = false;
    lastAnswer.stop();
  }

  private long restarts() {
    return store.state().restarts().of(store.self);
  }

  private Answer ownAnswer(long round) {
    Configuration settled = store.settled();
    return new Answer(
        round,
        store.term(),
        store.last(),
        store.log.at(store.commitIndex()).max(settled.position()),
        settled,
        store.log.configurations().stream().filter(c -> c.index() > settled.index()).toList(),
        floor,
        store.state().loss(),
        store.last().index() > 0 && !store.members().isVoter(store.self),
        isReopened,
        store.host.witnesses());
  }
}
