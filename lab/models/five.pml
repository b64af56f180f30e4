/* Five fixed voters, of whom a restarted one need not hear all. ./check sets the bounds.
 *   VOTERS     5, or 4 while one is suspended. A quorum is three in both cases
 *   VICTIMS    the set of nodes that may restart, once each, on the same disk, an old one or an empty one
 *   BAD        how many of those disks may be old or empty
 *   CANDIDATES the set of nodes that may stand
 *   POWER_CUT  the victims go down together
 *   STEPWISE   a round goes answer by answer, and not in one step
 * There are two terms. Term t begins with entry 2t - 1, and entry 2 is a write. Logs are bit masks, as in state.pml. */

#include "rules.pml"

#define BIT(n)          (1 << (n))
#define HAS(set, n)     (((set) & BIT(n)) != 0)
#define WITHIN(a, b)    (((a) & (b)) == (a))
#define MAX(a, b)       ((a) > (b) -> (a) : (b))
#define COUNT(set)      (((set) & 1) + ((set) >> 1 & 1) + ((set) >> 2 & 1) + ((set) >> 3 & 1) + ((set) >> 4 & 1))
#define QUORUM(set)     (COUNT(set) >= 3)
#define EVERYONE        (BIT(VOTERS) - 1)

mtype = { FOLLOWER, CANDIDATE, LEADER };
mtype role[VOTERS] = FOLLOWER;
byte term[VOTERS] = 1, last[VOTERS] = 1, floorLog[VOTERS];
byte promised[VOTERS];          /* A candidate's votes, or the acknowledgements of a leader's last entry. */
byte known[VOTERS];             /* The restarts that it has heard of. That is on its disk. */
byte heard[VOTERS], sound[VOTERS], emptied[VOTERS];   /* Its round so far. */
byte voted = EVERYONE, down, waiting, lost;

byte logOf[4], committed, restarted, stale, bad;      /* No node knows these. */
bool elected;                                         /* The second term has had a leader. */

hidden byte k, p, news, yeses, commitsAgree, onlyLeaderOfTerm, confirmedIsLatest;

#define TAKES_PART(n)     (!HAS(down | waiting, n))
#define MAY_FOLLOW(n, t)  (TAKES_PART(n) && (t) >= term[n])
#define MAY_ELECT(n, log) (TAKES_PART(n) && (term[n] < 2 || !HAS(voted, n)) && (log) >= MAX(last[n], floorLog[n]))

inline stepDown(n) {
  role[n] = FOLLOWER; promised[n] = 0
}

/* Every message lists the restarts that its sender knows of, and what those nodes said before is void. */
inline learnRestarts(n, from) {
  news = (messages_list_restarts -> known[from] & ~known[n] : 0);
  known[n] = known[n] | news;
  promised[n] = promised[n] & ~news; heard[n] = heard[n] & ~news; sound[n] = sound[n] & ~news
}

inline acknowledge(leader, n) {
  promised[leader] = promised[leader] | BIT(n);
  if
  :: QUORUM(promised[leader]) ->
     commitsAgree = WITHIN(committed, logOf[last[leader]]) || WITHIN(logOf[last[leader]], committed);
     assert(commitsAgree);
     committed = committed | logOf[last[leader]]
  :: else
  fi;
  promised[leader] = (HAS(committed, last[leader]) -> 0 : promised[leader])
}

inline append(n, entry) {
  printf("%d appends entry %d\n", n, entry);
  logOf[entry] = logOf[last[n]] | BIT(entry); last[n] = entry; promised[n] = BIT(n)
}

/* Ends every step. */
inline conclude() {
  yeses = 0;
  for (k : 0 .. VOTERS - 1) {
    if
    :: TAKES_PART(k) && last[k] >= floorLog[k] -> floorLog[k] = 0; lost = lost & ~BIT(k); stale = stale & ~BIT(k)
    :: else
    fi;
    yeses = yeses | (MAY_FOLLOW(k, 1) -> BIT(k) : 0)
  }
  confirmedIsLatest = !(elected && role[0] == LEADER && term[0] == 1 && QUORUM(yeses));
  assert(confirmedIsLatest)
}

inline crash(n) {
  stepDown(n); down = down | BIT(n); restarted = restarted | BIT(n)
}

inline start(n) {
  printf("%d restarts with term %d and entry %d\n", n, term[n], last[n]);
  down = down & ~BIT(n); waiting = waiting | BIT(n); known[n] = known[n] | BIT(n)
}

inline goBack(n, entry) {
  bad++; last[n] = entry; term[n] = (entry + 1) / 2; voted = voted & ~BIT(n); known[n] = 0
}

inline hear(n, other) {
  printf("%d hears that %d has term %d and entry %d\n", n, other, term[other], last[other]);
  learnRestarts(other, n); learnRestarts(n, other);
  heard[n] = heard[n] | BIT(other);
  sound[n] = sound[n] | (TAKES_PART(other) -> BIT(other) : 0);
  emptied[n] = emptied[n] & ~BIT(other) | lost & waiting & BIT(other);
  term[n] = MAX(term[n], term[other]);
  floorLog[n] = MAX(floorLog[n], MAX(last[other], floorLog[other]))
}

/* Every quorum has a replica that answered and has forgotten nothing. That assumes nothing of the other disks. */
#define VOUCHED_FOR(sure) (COUNT(EVERYONE & ~(sure)) < (every_quorum_has_a_sound_one -> 3 : 4))
#define ALL_BUT_ONE(silent, empty) \
  (COUNT(silent) <= (only_one_is_left_out -> 1 : 2) && ((empty) == 0 || !all_but_one_kept_their_disks))
#define SUFFICES(silent, sure, empty) (VOUCHED_FOR(sure) || ALL_BUT_ONE(silent, empty))

/* The assumption: two disks may be old at once, but only one when a round does without a node and has no voucher. */
#define IS_ASSUMED(silent, sure) ((silent) == 0 || VOUCHED_FOR(sure) || COUNT(stale) <= 1 || !one_old_disk_among_four)

inline takeFloor(n) {
  printf("%d takes a floor of term %d and entry %d\n", n, term[n], floorLog[n]);
  waiting = waiting & ~BIT(n); voted = voted | BIT(n); heard[n] = 0; sound[n] = 0; emptied[n] = 0
}

#define SURE(silent) (EVERYONE & ~waiting & ~(silent))
#define ROUND_WITHOUT(silent) \
  :: d_step { HAS(waiting & ~(silent), me) && WITHIN(down, silent) && WITHIN(silent, EVERYONE) && \
              SUFFICES(silent, SURE(silent), lost & waiting & ~(silent)) && IS_ASSUMED(silent, SURE(silent)) -> \
       for (p : 0 .. VOTERS - 1) { if :: p != me && !HAS(silent, p) -> hear(me, p) :: else fi } \
       takeFloor(me); conclude() }

proctype node(byte me) {
  do
  :: d_step { term[me] < 2 && last[me] > 0 && MAY_ELECT(me, last[me]) && HAS(CANDIDATES, me) ->
       printf("%d stands in term 2\n", me);
       term[me] = 2; role[me] = CANDIDATE; voted = voted | BIT(me); promised[me] = BIT(me); conclude() }
  :: d_step { role[me] == LEADER && last[me] == 1 -> append(me, 2) }
#ifndef POWER_CUT
  :: d_step { HAS(VICTIMS & ~restarted, me) -> crash(me) }
#endif
  :: d_step { HAS(down, me) -> start(me) }
  :: d_step { HAS(down, me) && bad < BAD -> goBack(me, 0); lost = lost | BIT(me); start(me) }
  :: d_step { HAS(down, me) && bad < BAD && COUNT(stale) < 2 -> goBack(me, 1); stale = stale | BIT(me); start(me) }
#ifdef STEPWISE
#define UNHEARD (EVERYONE & ~heard[me] & ~BIT(me))
  :: d_step { HAS(waiting, me) && SUFFICES(UNHEARD, sound[me], emptied[me] | lost & BIT(me)) && IS_ASSUMED(UNHEARD, sound[me]) ->
       takeFloor(me); conclude() }
#else
  ROUND_WITHOUT(0) ROUND_WITHOUT(1) ROUND_WITHOUT(2) ROUND_WITHOUT(4) ROUND_WITHOUT(8) ROUND_WITHOUT(16)
  ROUND_WITHOUT(3) ROUND_WITHOUT(5) ROUND_WITHOUT(6) ROUND_WITHOUT(9) ROUND_WITHOUT(10)
  ROUND_WITHOUT(12) ROUND_WITHOUT(17) ROUND_WITHOUT(18) ROUND_WITHOUT(20) ROUND_WITHOUT(24)
#endif
  od
}

proctype link(byte me, peer) {
  do
  :: d_step { role[peer] == CANDIDATE && MAY_ELECT(me, last[peer]) ->
       printf("%d votes for %d\n", me, peer);
       stepDown(me); term[me] = 2; voted = voted | BIT(me);
       learnRestarts(me, peer); learnRestarts(peer, me); promised[peer] = promised[peer] | BIT(me);
       if
       :: QUORUM(promised[peer]) ->
          onlyLeaderOfTerm = !elected;
          assert(onlyLeaderOfTerm);
          elected = true; role[peer] = LEADER; append(peer, 3)
       :: else
       fi;
       conclude() }
  :: d_step { role[peer] == LEADER && last[peer] > 0 && MAY_FOLLOW(me, term[peer]) ->
       printf("%d acknowledges entry %d to %d\n", me, last[peer], peer);
       voted = (term[peer] > term[me] -> voted & ~BIT(me) : voted);
       stepDown(me); term[me] = term[peer]; last[me] = last[peer];
       learnRestarts(me, peer); learnRestarts(peer, me); acknowledge(peer, me); conclude() }
#ifdef STEPWISE
  :: d_step { HAS(waiting, me) && !HAS(down, peer) -> hear(me, peer) }
#endif
  od
}

init {
  byte one, another;
  atomic {
    readWithout();
    logOf[1] = BIT(1); committed = BIT(1); role[0] = LEADER;
    for (one : 0 .. VOTERS - 1) {
      run node(one);
      for (another : 0 .. VOTERS - 1) {
        if
        :: another != one -> run link(one, another)
        :: else
        fi
      }
    }
  }
#ifdef POWER_CUT
  d_step {
    for (p : 0 .. VOTERS - 1) { if :: HAS(VICTIMS, p) -> crash(p) :: else fi }
    skip
  }
#endif
}
