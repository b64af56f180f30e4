/* Old disks beside databases that are down or paused, and so get no marks. As in marks.pml, an
 * election and a floor are single steps. Time passes in beats, at each of which the leader commits an
 * idle entry. Unlike there, no update is excused: a leader must have all that were acknowledged. */

#include "rules.pml"

#define MAX(a, b)     ((a) > (b) -> (a) : (b))
#define NOBODY        3
#define BOTH          3

#define END(inTerm, index) ((inTerm) * 8 + (index))
#define BEST          MAX(end[0], MAX(end[1], end[2]))
#define IN_DOUBT(n)   (waiting[n] || floor[n] > BEST)
#define MOST_IN_DOUBT (IN_DOUBT(0) + IN_DOUBT(1) + IN_DOUBT(2) >= 2)
#define ACCEPTS(voter, n) (!waiting[voter] && end[n] >= end[voter] && end[n] >= floor[voter])
#define MARK_READ     MAX((up & 1) * markEnd[0], (up / 2) * markEnd[1])
#define HOLDER        (end[0] == BEST -> 0 : (end[1] == BEST -> 1 : 2))
#define SILENT(n)     silent[(latest_disk_names_witnesses -> HOLDER : n)]

/* The databases that the disks show to have been getting marks. */
#define WITNESSES(n)  (silence_is_kept_apart -> BOTH & ~SILENT(n) : (SILENT(n) == BOTH -> 0 : BOTH))

/* The assumption: the best disk that is left is not from the last beat that an answering database got. */
#define LAST_SECOND(n) (end[n] == BEST && (beat[n] == beats || (failedAfter[beat[n]] & up) != 0))
#define IS_ASSUMED_AWAY (none_from_the_last_second && anyCopyWasUsed && MOST_IN_DOUBT && (LAST_SECOND(0) || LAST_SECOND(1) || LAST_SECOND(2)))

/* A truthful operator confirms the disks only if no copy was put back. */
#define MAY_BE_CONFIRMED (!anyCopyWasUsed)

bool waiting[3], saved[3];                /* `saved`: whether the log has the one update. */
byte term[3], end[3], floor[3], silent[3], beat[3];
bool copied[2], copySaved[2];
byte copyTerm[2], copyEnd[2], copySilent[2], copyBeat[2];
byte leader, entries, restarts;

byte markEnd[2], beats, upAtBeat = BOTH, failedAfter[ENTRIES + 1];
bool acknowledged, unmarked, anyCopyWasUsed, allWereSilent;
hidden byte acknowledgedIsKept, powerCutNeedsNobody;

inline commit(me, peer) {
  entries++; end[me] = END(term[me], end[me] % 8 + 1);
  term[peer] = term[me]; end[peer] = end[me]; saved[peer] = saved[me]; silent[peer] = silent[me]; beat[peer] = beat[me]
}

inline restart(me) {
  restarts++; waiting[me] = true; floor[me] = 0; leader = (leader == me -> NOBODY : leader)
}

proctype node(byte me) {
  do
  :: d_step { !copied[me] && restarts == 0 ->
       printf("%d is copied\n", me);
       copied[me] = true; copyTerm[me] = term[me]; copyEnd[me] = end[me];
       copySaved[me] = saved[me]; copySilent[me] = silent[me]; copyBeat[me] = beat[me] }
  :: d_step { restarts < RESTARTS -> printf("%d restarts\n", me); restart(me) }
  :: d_step { restarts < RESTARTS && copied[me] ->
       printf("%d restarts on its copy\n", me);
       restart(me); anyCopyWasUsed = true; term[me] = copyTerm[me]; end[me] = copyEnd[me];
       saved[me] = copySaved[me]; silent[me] = copySilent[me]; beat[me] = copyBeat[me] }
  od
}

/* `up` is the set of databases that answer. */
proctype guard(byte me, up) {
  do
  :: d_step { IN_DOUBT(me) && !IS_ASSUMED_AWAY && (!MOST_IN_DOUBT || (!waiting[me] && !reviews_wait_too) ||
                BEST >= MARK_READ && (MAY_BE_CONFIRMED || (up & WITNESSES(me)) != 0)) ->
       printf("%d takes its floor, while the databases %d answer\n", me, up);
       floor[me] = BEST; waiting[me] = false }
  :: d_step { up == BOTH && waiting[me] && !anyCopyWasUsed && !allWereSilent ->
       powerCutNeedsNobody = WITNESSES(me) != 0 && BEST >= MARK_READ; assert(powerCutNeedsNobody) }
  od
}

proctype link(byte me, peer) {
  do
  :: d_step { leader != me && ACCEPTS(me, me) && ACCEPTS(peer, me) ->
       printf("%d is elected by %d\n", me, peer);
       acknowledgedIsKept = saved[me] || !acknowledged; assert(acknowledgedIsKept);
       if
       :: entries < ENTRIES ->
          term[me] = MAX(term[0], MAX(term[1], term[2])) + 1; leader = me; unmarked = true; commit(me, peer)
       :: else
       fi }
  :: d_step { entries < ENTRIES && leader == me && !waiting[peer] && !acknowledged ->
       printf("%d saves the update with %d\n", me, peer);
       saved[me] = true; acknowledged = true; unmarked = true; commit(me, peer) }
  od
}

proctype clock(byte peer, up) {
  do
  :: d_step { entries < ENTRIES && leader != NOBODY && leader != peer && !waiting[peer] ->
       printf("%d has a beat with %d, while the databases %d answer\n", leader, peer, up);
       failedAfter[beats] = upAtBeat & ~up; upAtBeat = up; beats++; beat[leader] = beats;
       silent[leader] = (silence_is_logged -> BOTH & ~up : 0); allWereSilent = allWereSilent || up == 0;
       commit(leader, peer);
       if
       :: unmarked || idle_shards_mark ->
          markEnd[0] = (up & 1 -> end[leader] : markEnd[0]); markEnd[1] = (up & 2 -> end[leader] : markEnd[1])
       :: else
       fi;
       unmarked = false }
  od
}

init {
  byte n, up;
  atomic {
    readWithout();
    for (n : 0 .. 2) {
      run link(n, (n + 1) % 3); run link(n, (n + 2) % 3);
      for (up : 0 .. BOTH) { run guard(n, up); run clock(n, up) }
    }
    run node(0); run node(1)
  }
}
