/* The founding of a child shard by a split record in its parent's log, and the child's elections.
 * shard.pml shows that the parent's floor holds every committed entry, and that the guard is enough
 * for the child once it runs. This is about when it must run. */

#include "rules.pml"

#define BIT(n)      (1 << (n))
#define HAS(set, n) (((set) & BIT(n)) != 0)
#define MAX(a, b)   ((a) > (b) -> (a) : (b))
#define MAJORITY(set) ((set) == 3 || (set) >= 5)
#define OTHERS(n)   (7 & ~BIT(n))

mtype = { ABSENT, WAITING, RUNNING };
mtype child[3] = ABSENT;
byte term[3], floorTerm[3], heard[3], votes[3];
bool voted[3];

byte holders;                   /* Whose parent log has the split record. */
bool isCommitted;
bool withinParentFloor[3];      /* The split record is at or below the floor that the parent took at this start. */
bool hasReplayed[3];            /* Since this start. */
byte isEarly;                   /* Who started an empty replica, in place of founding one. */

bool neverHeld[3];              /* Its notes say that it has never had a floor in the child. */

byte restarts, elected;
hidden byte onlyLeaderOfTerm, canRecover;

inline forgetChild(n) {
  term[n] = 0; voted[n] = false; votes[n] = 0; floorTerm[n] = 0; heard[n] = 0
}

inline takeFloor(n) {
  child[n] = RUNNING; neverHeld[n] = neverHeld[n] && !note_lists_each_floor
}

inline open(n, isGuarded) {
  if
  :: isGuarded && !(neverHeld[n] && never_held_needs_no_guard) -> child[n] = WAITING
  :: else -> takeFloor(n)
  fi
}

/* The parent's own guard, in one step. */
inline restart(n) {
  restarts++;
  withinParentFloor[n] = holders != 0; hasReplayed[n] = false;
  votes[n] = 0; floorTerm[n] = 0; heard[n] = 0;
  if
  :: child[n] != ABSENT -> open(n, true)
  :: else
  fi
}

proctype node(byte me) {
  do
  :: d_step { !HAS(holders, me) && holders != 0 ->
       holders = holders | BIT(me); isCommitted = isCommitted || MAJORITY(holders) }
  :: d_step { isCommitted && HAS(holders, me) && !hasReplayed[me] ->
       hasReplayed[me] = true;
       if
       :: child[me] == ABSENT || !never_found_over_a_replica ->
          printf("%d founds the child\n", me);
          forgetChild(me);
          open(me, (withinParentFloor[me] && guard_when_founding_again || !first_founding_needs_no_guard))
       :: else
       fi }
  /* It hears that the child exists before it has replayed the split, and so starts an empty replica. */
  :: d_step { child[me] == ABSENT && child[(me + 1) % 3] != ABSENT ->
       printf("%d starts an empty replica\n", me); open(me, true); isEarly = isEarly | BIT(me) }
  :: d_step { child[me] == RUNNING && MAX(term[me], floorTerm[me]) < TERMS ->
       term[me] = MAX(term[me], floorTerm[me]) + 1; voted[me] = true; votes[me] = BIT(me);
       printf("%d stands in term %d\n", me, term[me]) }
  :: d_step { restarts < RESTARTS -> printf("%d restarts\n", me); restart(me) }
  /* A confirmed charter lists the child before any log has the split, so a later list leaves it out. */
  :: d_step { !neverHeld[me] && (holders == 0 || !list_begins_above_all_shards) ->
       printf("%d begins its list of groups\n", me); neverHeld[me] = true }
  :: d_step { me == 0 && holders == 0 && !isCommitted -> printf("0 proposes the split\n"); holders = 1 }
  :: d_step { restarts < RESTARTS && neverHeld[me] -> printf("%d reboots\n", me); neverHeld[me] = false; restart(me) }
  /* Only node 0's disk goes back. The nodes differ in nothing else that matters by then. */
  :: d_step { restarts < RESTARTS && me == 0 ->
       printf("%d restarts on a disk from before the split\n", me);
       holders = holders & ~BIT(me); forgetChild(me); child[me] = ABSENT; restart(me) }
  od
}

proctype link(byte me, peer) {
  do
  :: d_step { child[me] == WAITING && !HAS(heard[me], peer) ->
       floorTerm[me] = MAX(MAX(floorTerm[me], term[me]), term[peer]);
       heard[me] = heard[me] | BIT(peer);
       if
       :: heard[me] == OTHERS(me) -> takeFloor(me)
       :: else
       fi }
  :: d_step { child[me] == RUNNING && votes[peer] != 0 && term[peer] > floorTerm[me] &&
       (term[peer] > term[me] || term[peer] == term[me] && !voted[me]) ->
       printf("%d votes for %d\n", me, peer);
       term[me] = term[peer]; voted[me] = true; votes[me] = 0; votes[peer] = 0;
       onlyLeaderOfTerm = !HAS(elected, term[peer]);
       assert(onlyLeaderOfTerm);
       elected = elected | BIT(term[peer]) }
  od
}

init {
  atomic {
    readWithout();
    run node(0); run node(1); run node(2);
    run link(0, 1); run link(0, 2); run link(1, 0); run link(1, 2); run link(2, 0); run link(2, 1)
  }
  if
  /* Two nodes that founded the child, and never restarted, need no word from a third, which may be down. */
  :: d_step { CHECKS_RECOVERY && restarts == 0 && hasReplayed[0] && hasReplayed[1] && (isEarly & 3) == 0 ->
       canRecover = child[0] == RUNNING && child[1] == RUNNING;
       assert(canRecover) }
  /* Nor does one whose machine has kept running since before the split. */
  :: d_step { CHECKS_RECOVERY && neverHeld[1] -> canRecover = child[1] != WAITING; assert(canRecover) }
  fi
}
