/* Raft with joint consensus, as SOFAJRaft runs it, and what a floor forbids. */

#define MAY_VOTE(n, t, l) \
  (state[n] == RUNNING && ((t) > floorTerm[n] || !vote_above_floor_term) && ((l) >= floorLog[n] || !vote_for_floor_log))
#define MAY_FOLLOW(n, t) (state[n] == RUNNING && ((t) >= floorTerm[n] || !follow_from_floor_term))
#define MAY_CONFIRM(n, t) \
  (state[n] == RUNNING && ((t) >= floorTerm[n] || !confirm_from_floor_term) || state[n] == ABSENT && !absent_confirms_nothing)

hidden byte e, newest, commitsAgree, onlyLeaderOfTerm;

inline stepDown(n) {
  if
  :: role[n] == LEADER -> for (e : FIRST_OF(term[n]) .. last[n]) { entry[e].acks = 0 }
  :: else
  fi;
  role[n] = FOLLOWER; votes[n] = 0; unsynced[n] = false
}

inline learnTerm(n, later) {
  if
  :: later > term[n] -> stepDown(n); term[n] = later; voted[n] = false
  :: else
  fi
}

/* The leader keeps an acknowledgement, whatever becomes of the disk that gave it. */
inline acknowledge(leader, n, upTo) {
  for (e : FIRST_OF(term[leader]) .. upTo) {
    entry[e].acks = entry[e].acks | BIT(n);
    if
    :: QUORUM(entry[e].acks, entry[e].step) ->
       commitsAgree = WITHIN(committed, entry[e].log) || WITHIN(entry[e].log, committed);
       assert(commitsAgree);
       committed = committed | entry[e].log
    :: else
    fi;
    entry[e].acks = (HAS(committed, e) -> 0 : entry[e].acks)
  }
}

inline sync(n) {
  if
  :: unsynced[n] -> unsynced[n] = false; acknowledge(n, n, last[n])
  :: else
  fi
}

inline append(n, nextStep) {
  sync(n);
  newest = MAX(last[n] + 1, FIRST_OF(term[n]));
  entry[newest].log = LOG(n) | BIT(newest);
  entry[newest].index = entry[last[n]].index + 1;
  entry[newest].step = nextStep;
  last[n] = newest;
  unsynced[n] = true;
  printf("%d appends entry %d, at step %d of the moves\n", n, newest, STEP(n))
}

#define IS_VOTER(n)     (last[n] > 0 && HAS(VOTERS(STEP(n)), n))
#define NEXT_TERM(n)    ((vote_above_floor_term -> MAX(term[n], floorTerm[n]) : term[n]) + 1)
#define MAY_STAND(n)    (IS_VOTER(n) && MAY_VOTE(n, TERMS + 1, last[n]))

inline stand(n) {
  newest = NEXT_TERM(n);
  learnTerm(n, newest);
  role[n] = CANDIDATE; voted[n] = true; votes[n] = BIT(n);
  printf("%d stands in term %d\n", n, term[n])
}

/* A voter does not look at its own configuration, which may be out of date. */
#define CAN_VOTE(n, candidate) \
  (role[candidate] == CANDIDATE && HAS(VOTERS(STEP(candidate)), n) && last[candidate] >= last[n] \
   && (term[candidate] > term[n] || term[candidate] == term[n] && !voted[n]) \
   && MAY_VOTE(n, term[candidate], last[candidate]))

inline vote(n, candidate) {
  learnTerm(n, term[candidate]);
  voted[n] = true;
  printf("%d votes for %d\n", n, candidate);
  votes[candidate] = votes[candidate] | BIT(n);
  if
  :: QUORUM(votes[candidate], STEP(candidate)) ->
     onlyLeaderOfTerm = !HAS(elected, term[candidate]);
     assert(onlyLeaderOfTerm);
     elected = elected | BIT(term[candidate]);
     role[candidate] = LEADER; votes[candidate] = 0;
     append(candidate, STEP(candidate));
     sync(candidate)
  :: else
  fi
}

/* Until a configuration is committed, the leader also sends to those whom it removes. */
#define CAN_FOLLOW(n, leader) \
  (role[leader] == LEADER && term[leader] >= term[n] && MAY_FOLLOW(n, term[leader]) \
   && (HAS(MEMBERS(STEP(leader)), n) || STEP(leader) > 0 && !HAS(committed, last[leader])))

inline follow(n, leader, upTo) {
  learnTerm(n, term[leader]);
  stepDown(n);
  last[n] = (HAS(LOG(n), upTo) -> last[n] : upTo);
  printf("%d acknowledges entry %d to %d\n", n, upTo, leader);
  acknowledge(leader, n, upTo)
}
