/* Overrides of the restart guard on three nodes, with the silent node returning at any moment.
 * shard.pml shows that elections and floors are sound, so here each is a single step. An election
 * also commits one write, and a log is the set of its writes with the term of its last entry. */

#include "rules.pml"

#define BIT(n)       (1 << (n))
#define HAS(set, n)  (((set) & BIT(n)) != 0)
#define MAX(a, b)    ((a) > (b) -> (a) : (b))
#define WITHIN(a, b) (((a) & ~(b)) == 0)
#define NOBODY       3

/* An override's term is a multiple of LEAP. No clock chooses it: it may be any that is unused, and
 * that is beyond what the command was shown. A charter's list is the set of those multiples. */
#define LEAP 8
#define CONFLICT(a, b) (!WITHIN(list[a], list[b]) && !WITHIN(list[b], list[a]))
#define SHUT_OUT(a, b) (WITHIN(list[b], list[a]) -> shutOut[a] : shutOut[b])
#define CALLS(a, b) (stamped[a] && stamped[b] && (!CONFLICT(a, b) || !conflicting_overrides_part) && \
                     (SHUT_OUT(a, b) != a && SHUT_OUT(a, b) != b || !silent_stay_out))
/* Node 0 may run a version that knows of no list. It calls anyone, and is called by none that has one. */
#define OLD(n)       ((n) == 0 && old)
#define HEARS(a, b)  (stamped[a] && (shutOut[a] != b || !silent_are_not_heard))
#define LINKED(a, b) (OLD(a) -> HEARS(b, a) : (OLD(b) -> stamped[a] && list[a] == 0 : CALLS(a, b) && CALLS(b, a)))
#define ASKS(a, b)   (OLD(a) -> stamped[b] : LINKED(a, b))
#define ANSWERS(n)   (n != silent)

bool old = true, stamped[3] = true, waiting[3], lost[3];
byte list[3], shutOut[3] = NOBODY;
byte term[3], logTerm[3], log[3], floorTerm[3], floorLog[3];

byte silent = NOBODY, toGoOn;             /* Of the last command. */
byte used, overrides, writes, restarts, wipes;
byte owed;                                /* Acknowledged since the last override. */
byte givenUp;                             /* Held only by its silent node. */
hidden byte laterOverrideWins, givenUpStaysOut, known, each, leap;

inline restart(n) {
  waiting[n] = true; floorTerm[n] = 0; floorLog[n] = 0;
  toGoOn = toGoOn & ~BIT(n)
}

inline empty_folder(n) {
  restart(n);
  stamped[n] = false; lost[n] = true; list[n] = 0; shutOut[n] = NOBODY;
  term[n] = 0; logTerm[n] = 0; log[n] = 0
}

inline learnFloor(n, except) {
  floorLog[n] = 0;
  for (each : 0 .. 2) {
    if
    :: each != except -> floorTerm[n] = MAX(floorTerm[n], term[each]); floorLog[n] = MAX(floorLog[n], logTerm[each])
    :: else
    fi
  }
  waiting[n] = false
}

inline follow(n, leader) {
  term[n] = term[leader]; logTerm[n] = logTerm[leader]; log[n] = log[leader]; lost[n] = false
}

proctype node(byte me, a, b) {
  do
  :: d_step { restarts < RESTARTS && !waiting[me] ->
       restarts++; printf("%d restarts\n", me); restart(me) }
  /* Before anything has happened, that stands for a cluster with no such node. */
  :: d_step { OLD(me) ->
       printf("%d is upgraded\n", me); old = false;
       if
       :: writes + overrides + restarts + wipes > 0 -> restart(me)
       :: else
       fi }
  /* A disk that is lost in the middle of an override takes along who was to be shut out.
   * The nodes differ in nothing, so only node 1 loses one. */
  :: d_step { wipes < WIPES && me == 1 ->
       wipes++; printf("%d restarts on an empty disk\n", me); empty_folder(me); givenUp = 0 }
  :: d_step { waiting[me] && ASKS(me, a) && ASKS(me, b) && !(lost[me] && (lost[a] || lost[b])) ->
       printf("%d learns its floor\n", me); learnFloor(me, NOBODY) }

  :: d_step { HAS(toGoOn, me) && (waiting[me] || logTerm[me] < floorLog[me]) &&
              (!ANSWERS(a) || LINKED(me, a)) && (!ANSWERS(b) || LINKED(me, b)) &&
              (silent == NOBODY || lost[0] + lost[1] + lost[2] < 2) ->
       toGoOn = toGoOn & ~BIT(me); learnFloor(me, silent);
       for (each : 1 .. OVERRIDES) {
         if
         :: HAS(list[me], each) -> floorTerm[me] = MAX(floorTerm[me], each * LEAP)
         :: else
         fi
       }
       term[me] = floorTerm[me];
       printf("%d goes on in term %d\n", me, term[me]) }
  od
}

proctype link(byte me, peer) {
  do
  :: d_step { writes < WRITES && LINKED(me, peer) && !waiting[me] && !waiting[peer] &&
              logTerm[me] >= MAX(logTerm[peer], MAX(floorLog[me], floorLog[peer])) ->
       term[me] = MAX(MAX(term[me], term[peer]), MAX(floorTerm[me], floorTerm[peer])) + 1;
       printf("%d leads in term %d, and commits with %d\n", me, term[me], peer);
       laterOverrideWins = WITHIN(owed, log[me]); assert(laterOverrideWins);
       givenUpStaysOut = (givenUp & log[me]) == 0; assert(givenUpStaysOut);
       logTerm[me] = term[me]; log[me] = log[me] | BIT(writes); owed = owed | BIT(writes); writes++;
       lost[me] = false; follow(peer, me);
       /* The shard has served, so the override is finished. */
       shutOut[me] = NOBODY }
  :: d_step { stamped[peer] && WITHIN(list[me], list[peer]) &&
              (!stamped[me] || list[me] != list[peer] || shutOut[me] != NOBODY && shutOut[peer] == NOBODY) ->
       printf("%d takes the charter of %d\n", me, peer);
       stamped[me] = true; list[me] = list[peer]; shutOut[me] = shutOut[peer] }
  /* The peer and the third node stand for a placement group that has a leader. */
  :: d_step { !old && CONFLICT(me, peer) && LINKED(peer, 3 - me - peer) && shutOut[peer] == NOBODY &&
              !waiting[peer] && !waiting[3 - me - peer] && logTerm[peer] >= MAX(floorLog[peer], floorLog[3 - me - peer]) ->
       printf("%d sets its shards aside\n", me); empty_folder(me) }
  od
}

/* The command, with that node silent, notes the override. It may end before all have gone on. */
proctype operator(byte away, multiple) {
  do
  :: d_step { overrides < OVERRIDES && !HAS(used, multiple) && (away == 0 || !old) &&
              (away == 0 || stamped[0]) && (away == 1 || stamped[1]) && (away == 2 || stamped[2]) &&
              (away == 2 || !CONFLICT(2, 0) || away == 0) && (away == 0 || !CONFLICT(0, 1) || away == 1) &&
              (away == 1 || !CONFLICT(1, 2) || away == 2) ->
       known = 0; leap = 0;
       for (each : 0 .. 2) {
         if
         :: each != away -> known = known | list[each]; leap = MAX(leap, term[each] / LEAP)
         :: else
         fi
       }
       if
       :: multiple > leap && (BIT(multiple) > known || !leap_beyond_listed_overrides) ->
          printf("the faults call for an override in term %d, without %d\n", multiple * LEAP, away);
          overrides++; used = used | BIT(multiple);
          silent = away; toGoOn = 7 & ~BIT(away); owed = 0;
          givenUp = (away == NOBODY -> 0 : log[away] & ~log[(away + 1) % 3] & ~log[(away + 2) % 3]);
          for (each : 0 .. 2) {
            if
            :: each != away -> list[each] = known | BIT(multiple); shutOut[each] = away
            :: else
            fi
          }
       :: else
       fi }
  od
}

init {
  byte n, m;
  atomic {
    readWithout();
    for (n : 0 .. 2) {
      run node(n, (n + 1) % 3, (n + 2) % 3); run link(n, (n + 1) % 3); run link(n, (n + 2) % 3)
    }
    for (n : 0 .. NOBODY) {
      for (m : 1 .. OVERRIDES) { run operator(n, m) }
    }
  }
}
