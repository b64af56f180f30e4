/* One shard: what may happen to it, and what must hold. ./check sets the bounds.
 *   TERMS, WRITES, RESTARTS   how many of each; the first term has begun already
 *   STEPS                     0 for fixed members, 3 for a move, 6 for a move there and back
 *   DROP                      with STEPS=5: the leaving voter goes first, though it may be well and come back
 *   SUSPEND                   with STEPS=5: node 0 is suspended, and returns. With DROP=1 and STEPS=6: it is replaced
 *   COPIES                    nodes 1 and 2 may come back old together, if node 0 has returned and has all that they had
 *   LEAVING                   begin with the joint configuration committed, and review floors answer by answer
 *   NOTES                     a machine may keep running while its node restarts, and so keep the replica's note
 *   VICTIMS                   the set of nodes that may restart */

#include "rules.pml"
#include "state.pml"
#include "raft.pml"
#include "guard.pml"

byte restarts;
byte stale;                     /* The nodes on an old disk that have not caught up. They cannot tell. */
byte harmed;                    /* The joiner, until it has caught up after a bad disk, even if it drops its replica. */
bool overlapped;                /* A voter's disk was lost, and not rebuilt, while another voter had yet to catch up after a start. */
bool over;

hidden byte k, m, yeses, able, served, voters, confirmedIsLatest, canRecover;

#define STAYS(n, step)  (HAS(NEW(step), n) || !leaving_leader_serves_nothing)
#define SERVES(n)       (role[n] == LEADER && HAS(committed, FIRST_OF(term[n])) && STAYS(n, STEP(n)))

#define CONFIRMS(set, n) \
  (!confirm_with_old_voters_too -> MAJORITY(set, NEW(STEP(n))) : \
  (!confirm_with_new_voters_too -> MAJORITY(set, OLD(entry[FIRST_OF(term[n])].step)) : \
  (!confirm_with_voters_only -> MAJORITY(set, MEMBERS(STEP(n))) : QUORUM(set, STEP(n)))))

/* No leader can be confirmed once a later one has been elected. */
inline checkConfirmation(n) {
  if
  :: SERVES(n) && elected >= BIT(term[n] + 1) ->
     yeses = 0;
     for (m : 0 .. NODES - 1) { yeses = yeses | (term[m] <= term[n] && MAY_CONFIRM(m, term[n]) -> BIT(m) : 0) }
     confirmedIsLatest = !CONFIRMS(yeses, n);
     assert(confirmedIsLatest)
  :: else
  fi
}

/* Ends every step. A floor that the disk has passed for good is dropped, only to save states. */
inline conclude() {
  for (k : 0 .. NODES - 1) {
    lost[k] = lost[k] && (lost_until_floor || last[k] == 0);
    if
    :: (floorTerm[k] | floorLog[k]) > 0 && HAS_CAUGHT_UP(k) ->
       lost[k] = false; recalled[k] = 0; idleBefore[k] = 0; stale = stale & ~BIT(k); harmed = harmed & ~BIT(k);
       floorLog[k] = (HAS(LOG(k) & committed, floorLog[k]) -> 0 : floorLog[k]);
       floorTerm[k] = (term[k] > floorTerm[k] -> 0 : floorTerm[k]);
       forgetRound(k)
    :: else
    fi;
    checkConfirmation(k)
  }
  skip                          /* Spin wants no loop at the end of a d_step. */
}

inline crash(n) {
  last[n] = (unsynced[n] && !HAS(committed, last[n]) -> last[n] - 1 : last[n]);
  stepDown(n);
  state[n] = WAITING; floorTerm[n] = 0; floorLog[n] = 0; recalled[n] = 0; idleBefore[n] = 0;
  forgetRound(n)
}

inline erase(n) {
  term[n] = 0; voted[n] = false; last[n] = 0; lost[n] = true
}

#ifdef COPIES
#define KNOWS_ALL         (STEP(0) == STEPS && last[0] >= MAX(last[1], last[2]))
#define MAY_RESTART(n)    (restarts < RESTARTS && HAS(VICTIMS, n) && KNOWS_ALL && (restarts == 0 || state[3 - (n)] == WAITING && round[3 - (n)].heard == BIT(3 - (n))))
#define OTHER_IS_STALE(n) false
#define TERMS_FOR_NOW     (restarts == RESTARTS -> TERMS : 1)
#else
#define MAY_RESTART(n)    (restarts < RESTARTS && HAS(VICTIMS, n))
#define OTHER_IS_STALE(n) ((stale & ~BIT(n)) != 0)
#define TERMS_FOR_NOW     TERMS
#endif

#define VOTERS_AT(n) (last[n] > 0 -> VOTERS(STEP(n)) : 0)

/* Only that excuses a wait for an operator. A learner that is still empty does not. */
inline noteOverlap() {
  findLastCommitted(committed);
  voters = VOTERS(entry[snapshotEnd].step) | VOTERS_AT(0) | VOTERS_AT(1) | VOTERS_AT(2) | VOTERS_AT(3);
  doubted = 0; emptied = 0;
  for (k : 0 .. NODES - 1) {
    if
    :: HAS(voters, k) && !HAS_CAUGHT_UP(k) && (state[k] != ABSENT || HAS(harmed, k)) ->
       doubted = doubted | BIT(k); emptied = emptied | (lost[k] -> BIT(k) : 0)
    :: else
    fi
  }
  overlapped = overlapped || emptied != 0 && COUNT(doubted) >= 2
}

inline restart(n) {
  restarts++;
  harmed = harmed | (n == JOINER(0) && restarts < RESTARTS -> BIT(n) : 0);
  printf("%d restarts with term %d and entry %d\n", n, term[n], last[n]);
  findLastCommitted(LOG(n));
  hear(n, n, snapshotEnd);
  state[n] = (distrust_every_start || lost[n] -> WAITING : RUNNING);
  noteOverlap();
  conclude()
}

#define IS_JOINT(step)     (OLD(step) != NEW(step))
#define JOINER_IS_READY(n) (STEP(JOINER(STEP(n))) == STEP(n) && !lost[JOINER(STEP(n))])

/* One step at a time, each after the last is committed, and after the leader's own first entry. */
inline changeMembers(n) {
  findLastCommitted(LOG(n));
  if
  :: snapshotEnd >= FIRST_OF(term[n]) && entry[snapshotEnd].step == STEP(n) &&
     (!PROMOTES(STEP(n)) || JOINER_IS_READY(n)) && (IS_JOINT(STEP(n)) || STAYS(n, STEP(n) + 1)) ->
     append(n, STEP(n) + (STEP(n) == 0 && !learner_first -> 2 : 1)); sync(n)
  :: else
  fi
}

/* Neither that entry names n, nor any at or after its index in n's own log. */
inline deleteIfRemoved(n, proof) {
  able = proof > 0 && !HAS(LISTED(entry[proof].step), n);
  for (x : 1 .. last[n]) {
    able = able && !(HAS(LOG(n), x) && entry[x].index >= entry[proof].index && HAS(LISTED(entry[x].step), n))
  }
  if
  :: able ->
     printf("%d deletes its replica\n", n);
     crash(n); erase(n);
     state[n] = ABSENT; stale = stale & ~BIT(n); buriedAt[n] = (tombstone -> proof : 0)
  :: else
  fi
}

/* SOFAJRaft refuses a pre-vote to a candidate that is no voter in the replica's own log. */
#define PRE_VOTES(n, candidate) (pre_vote_for_strangers || last[n] > 0 && HAS(VOTERS(STEP(n)), candidate))

/* Whatever has happened, if the members now answer, someone can be elected. A node whose removal is
 * committed may be gone for good. Only a lost disk that overlapped may need an operator. */
inline checkRecovery() {
  printf("the faults end\n");
#ifdef SUSPEND
  noteOverlap();                /* A node may have restarted as a learner, and be a voter by now. */
#endif
  findLastCommitted(committed);
  able = (HAS_LEFT(entry[snapshotEnd].step) -> STAYING : 15);
#ifdef SUSPEND
  able = able | (COUNT(doubted) >= 2 -> 1 : 0);
#endif
  served = (HAS_LEFT(entry[snapshotEnd].step) -> MEMBERS(entry[snapshotEnd].step) : 0);
  for (k : 0 .. NODES - 1) { stepDown(k) }
  for (m : 1 .. 2) {
    for (k : 0 .. NODES - 1) {
      if
      :: HAS(able, k) && (state[k] != RUNNING || last[k] < floorLog[k]) -> askAtOnce(k, able)
      :: else
      fi
    }
  }
  canRecover = overlapped;
  for (k : 0 .. NODES - 1) {
    yeses = 0;
    for (m : 0 .. NODES - 1) {
      yeses = yeses | (PRE_VOTES(m, k) && last[k] >= last[m] && MAY_VOTE(m, TERMS + 1, last[k]) -> BIT(m) : 0)
    }
    canRecover = canRecover || HAS(able, k) && MAY_STAND(k) && QUORUM(yeses & able, STEP(k))
  }
  for (k : 0 .. NODES - 1) {
    canRecover = canRecover && (overlapped || state[k] != WAITING || !HAS(served, k))
  }
  assert(canRecover)
}

#define IS_NAMED(n) (HAS(MEMBERS(STEP(0)) * (last[0] > 0) | MEMBERS(STEP(1)) | MEMBERS(STEP(2)), n))

proctype node(byte me) {
  byte choice;
  do
  :: d_step { !over && role[me] != LEADER && NEXT_TERM(me) <= TERMS_FOR_NOW && MAY_STAND(me) -> stand(me); conclude() }
  :: d_step { !over && SERVES(me) && writes < WRITES && term[me] < TERMS -> writes++; append(me, STEP(me)); conclude() }
  :: d_step { !over && unsynced[me] -> sync(me); conclude() }
#ifdef LEAVING
  :: d_step { !over && role[me] == LEADER && !IS_VOTER(me) -> stepDown(me); conclude() }
  :: d_step { !over && state[me] == RUNNING && last[me] < floorLog[me] && round[me].heard == 0 ->
       findLastCommitted(LOG(me)); hear(me, me, snapshotEnd); conclude() }
#else
  :: d_step { !over && state[me] == RUNNING && last[me] < floorLog[me] -> askAtOnce(me, 15); conclude() }
#endif
#ifdef SUSPEND
  :: d_step { !over && MAY_RESTART(me) && state[me] != ABSENT -> crash(me); restart(me) }
#endif
#if STEPS > 0
  :: d_step { !over && state[me] == ABSENT && IS_NAMED(me) -> askAtOnce(me, 15); conclude() }
  :: d_step { !over && role[me] == LEADER && STEP(me) < STEPS -> changeMembers(me); conclude() }
#else
  /* A restart on the same disk, on a half-rebuilt one that has noted its floor, and on a damaged one whose vote and log can be read. */
  :: d_step { !over && MAY_RESTART(me) -> crash(me); restart(me) }
  :: d_step { !over && MAY_RESTART(me) && lost[me] && state[me] == RUNNING ->
       choice = MAX(floorLog[me], last[me]); m = floorTerm[me];
       crash(me); recalled[me] = choice; floorTerm[me] = m; choice = 0; restart(me) }
  :: d_step { !over && MAY_RESTART(me) && !lost[me] ->
       crash(me); recalled[me] = last[me]; floorTerm[me] = term[me]; erase(me); restart(me) }
#endif
#ifdef NOTES
  /* The disk holds what the note says, so the replica goes on with its floor, as after a pause. */
  :: d_step { !over && MAY_RESTART(me) && state[me] == RUNNING && !lost[me] ->
       restarts++; choice = floorLog[me]; m = floorTerm[me]; crash(me);
       printf("%d restarts, and its note vouches for term %d and entry %d\n", me, term[me], last[me]);
       state[me] = RUNNING;
       floorLog[me] = (note_keeps_the_floor -> choice : 0); floorTerm[me] = (note_keeps_the_floor -> m : 0);
       choice = 0; conclude() }
  /* The disk is behind the note, and counts as a lost one that recalls it. Any number may be old in this way. */
  :: atomic { !over && MAY_RESTART(me) && state[me] == RUNNING && last[me] > 0 ->
       select (choice : 1 .. last[me]);
       d_step {
         if
         :: entry[choice].index > 0 ->
            able = floorLog[me]; m = MAX(floorTerm[me], term[me]); crash(me);
            printf("%d finds its disk behind its note\n", me);
            lost[me] = note_shows_old_disk; floorTerm[me] = (lost[me] -> m : 0);
            recalled[me] = (lost[me] -> MAX(last[me], able) : 0);
            last[me] = choice; term[me] = TERM_OF(choice); voted[me] = false;
            restart(me)
         :: else
         fi;
         choice = 0
       } }
#endif
  /* A disk may be emptied at any time, but come back old only while no other is old. */
  :: d_step { !over && MAY_RESTART(me) && state[me] != ABSENT -> crash(me); erase(me); restart(me) }
  :: atomic { !over && MAY_RESTART(me) && !(one_old_disk_at_most && OTHER_IS_STALE(me)) && last[me] + buriedAt[me] > 0 ->
       select (choice : 1 .. MAX(last[me], buriedAt[me]));
       d_step {
         if
         :: entry[choice].index > 0 ->
            crash(me);
            last[me] = choice; term[me] = TERM_OF(choice); voted[me] = false; buriedAt[me] = 0; lost[me] = false;
            stale = stale | BIT(me);
            restart(me)
         :: else
         fi;
         choice = 0
       } }
  od
}

#define WANTS_ANSWER(n, other) \
  (HAS(round[n].heard, n) && (!HAS(round[n].heard, other) || HAS(round[n].lostDisks, other) && !lost[other] || \
   round[n].owed[other] >= NO_FLOOR && state[other] == RUNNING))
#define HAS_NEWS(leader, n) \
  (last[n] != last[leader] || !HAS(committed, last[n]) && !HAS(entry[last[n]].acks, n) || term[n] < term[leader])

/* What a node does on a message from a peer. Any message may be lost, or put off for any time. */
proctype link(byte me, peer) {
  do
  :: d_step { !over && CAN_VOTE(me, peer) -> vote(me, peer); conclude() }
  :: d_step { !over && CAN_FOLLOW(me, peer) && HAS_NEWS(peer, me) -> follow(me, peer, last[peer]); conclude() }
  :: d_step { !over && WANTS_ANSWER(me, peer) -> hear(me, peer, (last[peer] > 0)); takeFloorIfComplete(me); conclude() }
#if STEPS > 0
  :: d_step { !over && WANTS_ANSWER(me, peer) && STEP(peer) > 0 ->
       findLastCommitted(LOG(peer)); hear(me, peer, snapshotEnd); takeFloorIfComplete(me); conclude() }
  :: d_step { !over && state[me] != ABSENT && last[peer] > 0 && !HAS(MEMBERS(STEP(peer)), me) ->
       findLastCommitted(LOG(peer));
       snapshotEnd = (delete_only_when_settled -> snapshotEnd : last[peer]);
       deleteIfRemoved(me, snapshotEnd); conclude() }
#else
  /* The peer's address leads to the third node. */
  :: d_step { !over && !only_the_recipient_answers && WANTS_ANSWER(me, peer) ->
       printf("%d asks %d, and another answers\n", me, peer);
       hear(me, 3 - me - peer, (last[3 - me - peer] > 0)); round[me].heard = round[me].heard | BIT(peer);
       takeFloorIfComplete(me); conclude() }
  /* Half a catch-up. */
  :: d_step { !over && last[me] == 0 && CAN_FOLLOW(me, peer) -> follow(me, peer, 1); conclude() }
#endif
  od
}

init {
  byte one, another;
  atomic {
    readWithout();
    d_step {
      entry[1].log = BIT(1); entry[1].index = 1; committed = BIT(1); elected = BIT(1);
      for (k : 0 .. 2) { term[k] = 1; voted[k] = true; last[k] = 1 }
#ifdef LEAVING
      entry[1].step = 2; term[3] = 1; last[3] = 1
#else
      role[1] = LEADER; state[3] = ABSENT; lost[3] = true
#endif
    }
#ifdef LEAVING
    if
    :: printf("0 leads, and is being removed\n"); role[0] = LEADER
    :: printf("3 alone has entry 2, the final configuration, whose author crashed before storing it\n");
       entry[2].log = BIT(1) | BIT(2); entry[2].index = 2; entry[2].step = 3; last[3] = 2
    fi;
#endif
    for (one : 0 .. NODES - 1) {
      run node(one);
      for (another : 0 .. NODES - 1) {
        if
        :: another != one -> run link(one, another)
        :: else
        fi
      }
    }
  }
  d_step { CHECKS_RECOVERY -> checkRecovery(); over = true }
}
