/* How a replica learns its floor. */

#define HAS_CAUGHT_UP(n) (state[n] == RUNNING && last[n] >= floorLog[n] && term[n] >= floorTerm[n])
#define IS_IDLE(n)      (last[n] > 0 && !IS_VOTER(n) && role[n] != LEADER)
#define NAMES(step)     (ask_learners -> MEMBERS(step) : VOTERS(step))

hidden byte x, y, z, told, snapshotEnd, asked, askedVoters, doubted, emptied, complete;

inline forgetRound(n) {
  round[n].heard = 0; round[n].lostDisks = 0; round[n].idle = 0;
  round[n].term = 0; round[n].log = 0; round[n].settled = 0; round[n].best = 0; round[n].suspendedAt = 0;
  for (y : 0 .. 3) { round[n].owed[y] = 0; round[n].namedAt[y] = 0; round[n].voterAt[y] = 0 }
}

inline noteNames(n, at) {
  round[n].suspendedAt = MAX(round[n].suspendedAt, (SUSPENDED(entry[at].step) -> entry[at].index : 0));
  for (y : 0 .. 3) {
    round[n].namedAt[y] = MAX(round[n].namedAt[y], (HAS(NAMES(entry[at].step), y) -> entry[at].index : 0));
    round[n].voterAt[y] = MAX(round[n].voterAt[y], (HAS(VOTERS(entry[at].step), y) -> entry[at].index : 0))
  }
}

/* An answer names the members of the snapshot, or of the tombstone, and of every entry after it. */
inline hearMembers(n, other, snapshot) {
  told = (state[other] == ABSENT -> buriedAt[other] : snapshot);
  told = (only_committed_settles -> told : MAX(told, last[other]));
  if
  :: answers_name_members || other == n || last[n] == 0 ->
     round[n].settled = (settled_ends_asking -> MAX(round[n].settled, entry[told].index) : 0);
     for (x : MAX(told, 1) .. (name_uncommitted_members -> MAX(told, last[other]) : told)) {
       if
       :: x == told || HAS(LOG(other), x) -> noteNames(n, x)
       :: else
       fi
     }
  :: else
  fi
}

#define LEAVES_OUT(n, other) (review_skips_idle_logs && IS_IDLE(other) && (HAS(idleBefore[n], other) || !idle_before_the_round))
#define HELD(n) (!lost[n] -> 0 : (recalled[n] == 0 -> ANYTHING : (recalled_log_must_exist -> recalled[n] : 0)))

/* n hears the answer of other, whose snapshot ends at that entry. */
inline hear(n, other, snapshot) {
  if
  :: answer_covers_memory -> sync(other)
  :: else
  fi;
  told = (unsynced[other] -> last[other] - 1 : last[other]);
  told = (state[other] == ABSENT && tombstone_has_a_mark -> buriedAt[other] : told);
  round[n].term = MAX(round[n].term, MAX(term[other], TERM_OF(told)));
  round[n].term = MAX(round[n].term, floorTerm[other]);
  round[n].best = MAX(round[n].best, (LEAVES_OUT(n, other) && left_out_log_ends_no_doubt -> 0 : told));
  round[n].owed[other] = (told_floor_must_exist && (told < floorLog[other] || !own_log_ends_doubt) -> floorLog[other] : 0);
  round[n].owed[other] = (state[other] != RUNNING -> NO_FLOOR + HELD(other) : round[n].owed[other]);
  for (y : 0 .. 3) { round[n].owed[y] = (round[n].owed[y] % NO_FLOOR > round[n].best -> round[n].owed[y] : round[n].owed[y] & NO_FLOOR) }
  printf("%d hears that %d has term %d and entry %d\n", n, other, term[other], told);
  told = (LEAVES_OUT(n, other) -> 0 : told);
  round[n].heard = round[n].heard | BIT(other);
  round[n].log = MAX(round[n].log, told);
  round[n].lostDisks = round[n].lostDisks & ~BIT(other) | (lost[other] -> BIT(other) : 0);
  round[n].idle = round[n].idle & ~BIT(other) | (IS_IDLE(other) -> BIT(other) : 0);
#if STEPS > 0
  hearMembers(n, other, snapshot)
#endif
}

/* Those who are named at or after the highest settled index. */
inline findAsked(n) {
  asked = (STEPS > 0 -> 0 : 7);
  askedVoters = asked;
  round[n].suspendedAt = (round[n].suspendedAt < round[n].settled -> 0 : round[n].suspendedAt);
  for (y : 0 .. 3) {
    round[n].namedAt[y] = (round[n].namedAt[y] < round[n].settled -> 0 : round[n].namedAt[y]);
    round[n].voterAt[y] = (round[n].voterAt[y] < round[n].settled -> 0 : round[n].voterAt[y]);
    asked = asked | (round[n].namedAt[y] > 0 -> BIT(y) : 0);
    askedVoters = askedVoters | (round[n].voterAt[y] > 0 -> BIT(y) : 0)
  }
}

#define NOTHING_MISSING(n) (recalled[n] > 0 && (round[n].log >= recalled[n] || !recalled_log_must_exist))
#define TOO_MANY_LOST(n) (lost[n] && !NOTHING_MISSING(n) && MAJORITY(round[n].lostDisks, askedVoters))

/* A voter is in doubt while it has no floor, or one that no log in the answers reaches. */
inline findDoubted(n) {
  doubted = 0; emptied = 0;
  for (y : 0 .. 3) {
    doubted = doubted | (round[n].owed[y] > 0 && HAS(askedVoters, y) -> BIT(y) : 0);
    emptied = emptied | (round[n].owed[y] != NO_FLOOR -> BIT(y) & doubted & round[n].lostDisks : 0)
  }
}

/* Without a tombstone, a deleted replica passes for a lost disk. The wait for that is a second line of defence,
 * so it goes together with the tombstone. */
#define MUST_WAIT(n) \
  (lost_majority_waits && (TOO_MANY_LOST(n) || COUNT(emptied) >= 2) || \
   lost_beside_doubted_waits && tombstone && emptied != 0 && emptied != doubted && (lost[n] || kept_disk_waits_too) || \
   !kept_disks_go_on && COUNT(doubted) >= 2)

/* Both survivors may be copies from the time of a suspension that has since ended. */
#define NEEDS_SUSPENDED (suspended_must_be_heard && COUNT(doubted) >= 2 || !suspension_ends_asking)

/* The first floor of a start is taken whole. A later one can only lower the log. */
inline takeFloorIfComplete(n) {
  findAsked(n);
  findDoubted(n);
  asked = asked | (round[n].suspendedAt > 0 && n != 0 && NEEDS_SUSPENDED -> 1 : 0);
  complete = (ask_all -> WITHIN(asked, round[n].heard) : MAJORITY(round[n].heard, asked)) &&
    (HAS(asked, n) || !ask_learners) && round[n].log > 0 && !MUST_WAIT(n);
  if
  :: complete ->
     if
     :: state[n] == RUNNING ->
        floorLog[n] = (review_floor && round[n].log < floorLog[n] -> round[n].log : floorLog[n])
     :: else ->
        state[n] = RUNNING; buriedAt[n] = 0;
        floorTerm[n] = MAX(floorTerm[n], round[n].term); floorLog[n] = round[n].log
     fi;
     printf("%d takes a floor of term %d and entry %d\n", n, floorTerm[n], floorLog[n]);
     idleBefore[n] = round[n].idle;
     forgetRound(n)
  :: else
  fi
}

inline findLastCommitted(entries) {
  snapshotEnd = 0;
  do
  :: ((entries) & committed) >= BIT(snapshotEnd + 1) -> snapshotEnd++
  :: else -> break
  od
}

/* A whole round in one step, among those nodes, each with a snapshot of all that is committed. */
inline askAtOnce(n, nodes) {
  forgetRound(n);
  for (z : 0 .. NODES - 1) {
    if
    :: HAS(nodes, z) -> findLastCommitted(LOG(z)); hear(n, z, snapshotEnd)
    :: else
    fi
  }
  takeFloorIfComplete(n);
  forgetRound(n)
}
