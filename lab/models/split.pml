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

byte holders = 1;               /* Whose parent log has the split record. Node 0 has proposed it. */
bool isCommitted;
bool withinParentFloor[3];      /* The split record is at or below the floor that the parent took at this start. */
bool hasReplayed[3];            /* Since this start. */
byte isEarly;                   /* Who started an empty replica, in place of founding one. */

byte restarts, elected;
hidden byte onlyLeaderOfTerm, canRecover;

inline forgetChild(n) {
  term[n] = 0; voted[n] = false; votes[n] = 0; floorTerm[n] = 0; heard[n] = 0
}

/* The parent's own guard, in one step. */
inline restart(n) {
  restarts++;
  withinParentFloor[n] = holders != 0; hasReplayed[n] = false;
  votes[n] = 0; floorTerm[n] = 0; heard[n] = 0;
  child[n] = (child[n] == ABSENT -> ABSENT : WAITING)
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
          child[me] = (withinParentFloor[me] && guard_when_founding_again || !first_founding_needs_no_guard -> WAITING : RUNNING)
       :: else
       fi }
  /* It hears that the child exists before it has replayed the split, and so starts an empty replica. */
  :: d_step { child[me] == ABSENT && child[(me + 1) % 3] != ABSENT ->
       printf("%d starts an empty replica\n", me); child[me] = WAITING; isEarly = isEarly | BIT(me) }
  :: d_step { child[me] == RUNNING && MAX(term[me], floorTerm[me]) < TERMS ->
       term[me] = MAX(term[me], floorTerm[me]) + 1; voted[me] = true; votes[me] = BIT(me);
       printf("%d stands in term %d\n", me, term[me]) }
  :: d_step { restarts < RESTARTS -> printf("%d restarts\n", me); restart(me) }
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
       child[me] = (heard[me] == OTHERS(me) -> RUNNING : WAITING) }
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
  /* Two nodes that founded the child, and never restarted, need no word from a third, which may be down. */
  d_step { CHECKS_RECOVERY && restarts == 0 && hasReplayed[0] && hasReplayed[1] && (isEarly & 3) == 0 ->
    canRecover = child[0] == RUNNING && child[1] == RUNNING;
    assert(canRecover) }
}
